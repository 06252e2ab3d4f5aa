# Two restarted members gave way to each other for 50 s

**How it showed.** In a run of the whole suite, the drill of failovers killed both standbys and started them again. The quorum took 63 s to return, and a window came after 63.7 s. The release has the same code.

**Cause.** The third machine had the longest log, so only one of the two could vote at first. Each said that it would, heard that the other would, and took its word back. Their logs show them doing so in turns for 50 s.
All that could part them was a random wait of up to 250 ms, which is no longer than the time between two reports.

**Fix.** Only the later name takes its word back. The other holds on, and starts once it hears that. It still starts only on a report that was made since its own word, so no two can overlook each other.

**Test.** `tests/standby/test_giving_way.py` holds the rule. The race itself was seen once, and was not reproduced.

**Cost.** None.
