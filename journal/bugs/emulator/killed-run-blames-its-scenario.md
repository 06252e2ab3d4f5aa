# `report` and `trace` said that the scenario of a killed run had moved

**How it showed.** A run was stopped, resumed and killed. Both commands then said "its scenario has moved: give it with --scenario", though it had not.

**Found by.** An independent check.

**Cause.** They took `outages.csv` as the sign that a run has ended, and the first stop had left one. But resuming writes `run.json` afresh, and that names the scenario only at the next end.

**Fix.** The sign is `ended_ms` in `run.json`, which is written last. Both now say that the run has not ended, as they do after a first kill.

**Test.** `tests/emulator/test_run_folder.py::test_a_run_that_was_resumed_and_then_killed_is_not_taken_for_one_that_has_ended`

**Cost.** None.

**Tried and failed.** Nothing.
