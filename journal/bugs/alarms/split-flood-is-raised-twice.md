# A returning gauge's second flood is raised twice

**What this leaves open has since been mended** by [the redesign](../../decisions/measured-all-clear.md).

**How it showed.** With `raise_after = 3`, a gauge was cut off through a severe flood, a dry spell and an extreme flood. Both alarms were raised as extreme. It showed in two runs of three.

**Found by.** An independent check at `e40245a1`, on real processes.

**Cause.** Inferred from the events, and not traced. The first flood's revisions come while the windows between are unknown, so its alarm takes in the later match and its severity. When revisions part the two, the later flood passes for the untold one.

**Fix.** None: it is open, and no attempt was made.

**Test.** None: it hangs on the order of revisions, which no test has yet fixed.

**Cost.** None.
