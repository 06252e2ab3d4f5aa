# A wiped base guessed, for all readers at once, what each had seen

**How it showed.** As eight known issues. Windows never came for a first reader (`wipe-before-the-first-reader`), a nameless one (`nameless-clients-share-a-cursor`), a long stream (`wipe-outruns-a-silent-stream`),
a subscriber that fetches rows (`subscriber-loses-rows-in-a-wipe`) or the reader of a dropped query (`wipe-ends-a-dropped-query`).
They came twice because of another reader that was behind, killed or gone (`wipe-repeats-a-window`, `leave-overtakes-a-request`, `departed-reader-is-owed-everything`).

**Found by.** Independent testers of the clients, over several checks.

**Cause.** The choice was made at the wipe, before any reader could say where it was, and there was one sequence of reports for all.

**Fix.** [Stand-ins](../../decisions/stand-ins.md): lost windows are made again when a cursor asks for them, under numbers that only such a cursor meets. All tracking of readers is deleted.

**Test.** `tests/stories/test_wiped_readers.py`, `tests/serve/test_arrears.py`, `tests/serve/test_mqtt.py::test_a_subscriber_gets_the_rows_of_reports_that_the_broker_held_for_it_through_a_wipe`.
They replace the tests of the tracking, and the expected failures, which looked for the windows before any reader had asked.

**Cost.** [In the decision](../../decisions/stand-ins.md#cost). `wipe-repeats-a-window` is only narrowed. `wipe-before-the-first-reader` and `wipe-ends-a-dropped-query` remain where no reader ever comes, as the contract forbids those windows. `wipe-reports-out-of-turn` is new.

**Tried and failed.** The journal had "proofs" that seven of these could not be mended. Each assumed that the base must choose before the readers ask.
