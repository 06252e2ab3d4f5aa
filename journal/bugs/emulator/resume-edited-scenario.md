# Rows that had been published changed when a run was resumed with an edited scenario

**How it showed.** A threshold in `tables/` and a catchment in `nodes.csv` were edited between Ctrl-C and `--resume`.
Complete reports then gave other rows.

**Found by.** The audit of `fc189c9`.

**Cause.** Rows are worked out again from the stored readings and the scenario. The fingerprint in `resume.log` listed chosen
parts of the scenario, and left out static columns, lookup tables, types, the origin and more.

**Fix.** The fingerprint covers the whole scenario, and names the few things that it leaves out: the folder, the name, the
seed and `may_refuse`.
`run.json` keeps it too, for a finished run whose reports are sent to an MQTT broker later.

**Test.** `tests/emulator/processes/test_run_log.py::test_nor_with_its_own_scenario_once_that_has_been_edited`

**Cost.** A run that an earlier version stopped cannot be resumed by this one.

**Independent check.** `verify` and `report` still took an edited scenario, and called a sound run inexact. `simulate` now notes the fingerprint too, and both refuse another (`tests/cli/test_run.py::test_a_run_is_not_judged_by_a_scenario_that_has_since_been_edited`). A later version that adds a field to the scenario will refuse older runs likewise, until `fingerprint` is taken out of their `run.json`.
