# A query's first report after a restart of the base came just past its deadline

**How it showed.** In 1 of 25 records of `tests/outside`, at 40 times real speed on an overloaded machine, two summaries came 60.6 and 61.4 s after their window's end. The base had crashed during that window.

**Found by.** An independent check of the promises (P14).

**Cause.** A window that still lacks a source is given up early enough for its answer, going by how long the last one took. After a restart there is no last one, so it had 1.7 s, and the sandboxes had yet to start.
The longest lead was given only to windows that had ended while the base was away. That this was the record's cause was found by reading. The test shows it apart from any load.

**Fix.** A query's first window since the start gets that lead too, if it began before the start.

**Test.** `test_the_first_window_to_end_after_a_restart_leaves_time_for_a_cold_sandbox` in `tests/stories/test_slow_answers.py`.

**Cost.** In a live run, such a window waits for its sources for 49 s, where it was 58 s.

**Tried and failed.** Nothing.
