# `meshjoin status` was green while nobody was being told

**Found by.** An independent check, on real processes. The mistyped rule came of reading.

**How it showed.** A flood was in alarm, the only receiver had failed for minutes, and the broker was away. The command exited with 0. And `receiver set --rule wett` was accepted, so that receiver was never told of anything, and never failed.

**Cause.** The status had no warning for either. The only sign of a failing receiver was an alarm, which goes to that receiver. A receiver's rules were compared with nothing.

**Fix.** `/status` warns of a receiver that fails, of one that names a rule which does not exist, and of a broker that is away, refuses a report or does not answer for one in 20 s. The command's exit code and the console's banner follow from that. The command refuses an unknown rule.
The API still accepts one, since programs set receivers before their rules so as to miss nothing. A refusal would also not cover a rule that is removed later, and the warning does.

**Test.** `tests/serve/test_nobody_told.py`.

**Cost.** A script that runs `receiver set --rule` before it sets that rule must swap the two.
