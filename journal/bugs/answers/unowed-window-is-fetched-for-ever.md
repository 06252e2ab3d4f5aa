# A window that would never be reported was fetched ahead without end

**How it showed.** A total of over a day began at once, in a run that ended before its first window. Gauges answered one request up to 275 times.

**Found by.** Seeds 60102 and 60105 of [the combinations](../../decisions/combinations.md), among others, once they looked for [endless asking](long-total-asks-for-ever.md).

**Cause.** The base keeps evidence only for windows that it owes, and fetched ahead for every text's next one. So it let go of each answer.

**Fix.** It fetches ahead only for a window that it owes.

**Test.** Seed 60105 in `tests/stories/test_combinations.py`.

**Cost.** None.
