# A wipe still took windows from a client that was cut off, frozen, slower than another, or yet to read

**How it showed.** The only client's link was down from 410 s to 660 s, and the base was wiped at 620 s: seven windows never reached it. Frozen instead, it got their reports, and 404 for their rows.
A client that had asked only for `/status` or `/latest` lost every window so far. So did a client behind another, and the last windows of a query that was dropped by the wipe's end.

**Found by.** Two independent testers, attacking [the first fix](wipe-takes-unread-reports.md).

**Cause.** A report counted as read once it had been written to any client's socket, and a query that nobody had asked for counted as wanted by nobody.

**Fix.** Nothing that was sent counts as proof. Once any request has borne a token, a wipe brings back every recent window (`emulator/readers.py`), and a dropped query goes on to its end.
The cursors only add to that, for older windows that a reader surely lacks.

**Test.** `tests/stories/test_wiped_readers.py`, `tests/serve/test_cursors.py`. `tests/outside` now excuses no window for a wipe.

**Cost.** Clients get windows twice, and one whose source has since gone or lost its log [comes again as incomplete](lost-store-takes-back-complete-windows.md).
A run without readers, and so every simulation, is unchanged. `run.json` may have `outlived_wipe`. With every window so far owed again:

| scenario, wiped at | windows again | all complete within | hottest radio, of 21,600 J | new windows |
|---|---|---|---|---|
| `hydrology`, 4,000 s | 1,000 | 200 s | 0.9 J | on time and complete |
| `cloudburst`, 3,200 s | 240 | 450 s | 4.6 J | on time. One long one that had begun before the wipe was incomplete at first |
| `tarrow`, 4,000 s | 3,600 | 700 s | 3.4 J | on time. Four such |

At 900 nodes most of the old windows first come as incomplete, at their deadline, and are then revised.

**Tried and failed.** Two other designs were worked through, and not built.

- Going by what the slowest client has acknowledged. A stream acknowledges nothing, a report's number says nothing of its rows, and a client that has left cannot be told from a slow one. So the cursor would stay at 0.
- Going back as far as the logs, which is about five days. On `tarrow` that is half a million windows, each due before its query's new ones. Hence the bounds, which are about the size of the last row above.

Still open, each with a test that is expected to fail:

- A client that lacks a window beyond those bounds: `test_a_client_that_is_far_behind_another_misses_no_window`.
- A run that has had no reader by the wipe: `tests/stories/test_base_disk.py::test_a_window_that_was_incomplete_at_a_wipe_is_still_revised`. The contract holds `run` and `simulate` alike to this:
  "After a wipe, a query goes on from the first window that had no report". Its referee accepts earlier windows "unless they were due before the wipe", and no report of a query
  that was dropped before the wipe's end. A run with readers departs from that for their sake, so that referee objects to its repeated windows. `meshjoin verify` demands them.
