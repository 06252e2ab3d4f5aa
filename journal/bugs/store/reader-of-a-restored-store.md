# A reader of a restored store made the base fail as the run resumed

**How it showed.** A backup was put in place, and something read it for 20 s as the run resumed. The base failed every few seconds with "database is locked". Nothing was lost, but the run exited 1, the verifier said
"no program fails BROKEN", and a tenth failure would have ended the run.

**Found by.** An independent tester of the operator's tools.

**Cause.** A copy by `VACUUM INTO` has no write-ahead log. To begin one, the base must have the file to itself for a moment, and it gave up after SQLite's 5 s.

**Fix.** The base says once that it waits, and tries until the reader has done. So does the emulator, where it writes to the store itself. Each try opens the file anew, and new readers get their turn in between.

**Test.** `test_the_base_waits_for_a_reader_of_a_restored_store`, in `tests/emulator/processes/test_restored_by_hand.py`.

**Cost.** A reader that never ends keeps the base from starting, as a full disk does.

**Tried and failed.** Nothing.
