# After a whole copy of a stopped run was put back, report numbers and ids were used again

**How it showed.** A run was stopped at 500 s, copied, and resumed to 800 s. The copy was put back and resumed. 28 ids then stood for two reports each, and `follows` showed a client no loss.

**Found by.** An independent tester of the operator's tools.

**Cause.** Numbers came from mesh time alone, which goes back with the copy. Nothing in a folder can show that it is a copy.

**Fix.** In a resumed run each start of the base numbers from the real time in microseconds, which no copy takes back. `resume.log` notes how far that has got, so setting the machine's clock back does no harm either.

**Test.** In `tests/emulator/processes/test_restored_by_hand.py`, `test_no_number_is_used_again_after_a_whole_copy_of_the_run_is_put_back` and the one after it.

**Cost.** After `--resume`, numbers and ids have 16 digits. They stay below 2^53 until the year 2255. An entry of `resume.log` is 20 bytes longer.

**Tried and failed.** Nothing. A new `run_id` would have mended the ids, but a client that asks for what follows its last number would still have missed reports.
A copy that is resumed on a machine whose clock is behind the time of the last resume can still use lower numbers. Changes that were confirmed after the copy was made are lost with the folder.
