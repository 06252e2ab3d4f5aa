# Slow downloads shut out other viewers (open)

**Found by.** An independent check.

**How it shows.** One viewer reads four large exports slowly but steadily. No other viewer gets a byte of any download until one ends.

**Cause.** Downloads have four places for each role, since each holds a window's rows in memory. One gives its place up only if its client takes nothing for 3 s.

**Fix.** None yet. A limit for each user would leave two slow users in the way, and the folder's viewer token is shared. The fix that looks right is to write the rest of a slow download to a file, and free its place. That needs a bound on the disk, which may be the store's.

**Test.** The last of `tests/serve/test_downloads.py`, which is expected to fail.
