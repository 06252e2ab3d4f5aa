# The windows from a wipe of the base until two minutes after it reached nobody

**How it showed.** In two records of an independent check, 523 owed windows were never reported, though the nodes held their readings.

**Found by.** The audit of `fc189c9`.

**Cause.** After a wipe the queries were submitted as new ones, which owe nothing of the past.

**Fix.** The emulator notes each query's last reported window as the wipe strikes, as an operator's client knows it, and gives that back with the catalog. Each text goes on from the next window, also one
that has been replaced or paused. Deadlines run from 120 s after the return. A query that was dropped by then owes nothing more. `meshjoin verify` and the outside checker demand all this.

**Test.** `tests/stories/test_base_disk.py::test_after_a_wipe_every_window_is_reported_once_with_all_its_rows`, and the three after it. The judges: `tests/verify/test_outages.py`, `tests/outside/test_terms.py`

**Cost.** The skipped windows are fetched from the logs, which takes air. For 120 s after the return, a window that lacks a source may wait longer for its first report.

**Independent check.** A query that was paused before a wipe gave up its unreported windows if it was dropped just after the return, or had been resumed and paused again. The copy now notes who was paused as the wipe ended (`test_it_does_so_though_it_is_dropped_just_after_the_return`). Judging by the name's newest text was tried first, and let a second wipe bring back what had gone with the first. Random changes among stacked wipes, rollbacks and full disks broke nothing else.
