# A wipe still took windows from a client that was cut off, frozen, slower than another, or yet to read

**How it showed.** The only client's link was down from 410 s to 660 s, and the base was wiped at 620 s: seven windows never reached it. Frozen instead, it got their reports, and 404 for their rows.
A client that had asked only for `/status` or `/latest` lost every window so far. So did a client behind another, and the last windows of a query that was dropped by the wipe's end.

**Found by.** Two independent testers, attacking [the first fix](wipe-takes-unread-reports.md).

**Cause.** A report counted as read once it had been written to any client's socket, and a query that nobody had asked for counted as wanted by nobody.

**Fix.** The clients' cursor moves only by what a client says: the `after` or `Last-Event-ID` of a request (`serve/cursors.py`). Rows count as had once their client has gone past the report, since an
answer that holds them may not arrive either. `Client.watch` and the console say where they are by reopening the stream, at most once a second, once a batch has been taken. Each open stream holds the cursor
where it began, but only for as long as the service has it open: see what is still open, below. What was sent only decides how far back to go: without bound for what no client was sent, and within two bounds for
the rest (`emulator/readers.py`). A client of `/latest` gets the revisions that were to come. A dropped query goes on to its end only if a reader was behind with it.

**Test.** `tests/stories/test_wiped_readers.py`, `tests/serve/test_cursors.py`. `tests/outside` demands the windows that no client had seen, and [counts every repeat as a breach](../verify/checker-excused-repeats.md).

**Cost.** A watching client makes up to one request a second, and a quiet stream carries a comment every second, not every five. `clients.cursor` has a new form; an old one counts as 0. `run.json` may have `outlived_wipe`.
A stream that is never reopened brings back, for every client, the windows since it began, and one whose source has since gone or lost its log [comes again as incomplete](lost-store-takes-back-complete-windows.md).
A run without readers, and so every simulation, is unchanged.

**Tried and failed.** A blanket rule (`369c09a`): once any request had borne a token, a wipe brought back every recent window. It mended the cases above, and was undone because its own bug was worse. After every
wipe, clients that were fully caught up got thousands of windows twice, some complete ones came back incomplete, and the run broke the contract's "a query goes on from the first window that had no report".
Its measurements are now the worst case, that of a stream which has said nothing since the start:

| scenario, wiped at | windows again | all complete within | hottest radio, of 21,600 J | new windows |
|---|---|---|---|---|
| `hydrology`, 4,000 s | 1,000 | 200 s | 0.9 J | on time and complete |
| `cloudburst`, 3,200 s | 240 | 450 s | 4.6 J | on time. One long one that had begun before the wipe was incomplete at first |
| `tarrow`, 4,000 s | 3,600 | 700 s | 3.4 J | on time. Four such |

At 900 nodes most of the old windows first come as incomplete, at their deadline, and are then revised.

Two other designs were worked through, and not built.

- Going by the slowest client that there has ever been. One that has left cannot be told from a slow one, so every later wipe would bring back all since it left.
- Going back as far as the logs for a silent stream, which is about five days. On `tarrow` that is half a million windows, each due before its query's new ones. Hence the bounds, which are about the size of the last row above.

Still open, each with a test that is expected to fail:

- A client that is behind another, has no stream open and gives no name. [One that gives its name now holds its place](slow-client-loses-windows.md).
- A client that is caught up gets a window twice, because another reader was behind or had not said how far it had got: `test_a_client_that_is_caught_up_gets_no_window_twice_in_a_wipe`.
- A silent client that lacks a window beyond the bounds: `test_a_client_that_has_long_been_silent_misses_no_window`.
- A query that nobody has followed by the wipe: `test_a_client_that_first_follows_the_reports_after_a_wipe_misses_no_window`, `tests/stories/test_base_disk.py::test_a_window_that_was_incomplete_at_a_wipe_is_still_revised`.
  The contract holds `run` and `simulate` alike to the sentence above. Its referee accepts earlier windows "unless they were due before the wipe", and no report of a query that was dropped before the wipe's end.
  A run departs from that only for a reader that lacks the last word on a window, and that referee then objects to the repeats. `meshjoin verify` demands them.

**Without the bounds (in the history, at `e6dc48ed`).** That commit deletes both bounds and all tracking of what was sent, so a silent stream misses nothing. But new windows then wait behind all that it has not confirmed, which may be hours on a large mesh. It has had no independent check, and is not in the product.

**Since then.** `ac33b7f0` replaced readers' places and cursors by [stand-ins](../../decisions/stand-ins.md). `test_cursors.py` and `test_places.py` went with them.
