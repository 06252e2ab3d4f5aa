# The windows that a wipe left open were reported six minutes late

**How it showed.** Hard seed 9400027 has 900 nodes. Its base is rolled back, and wiped from 973 to 1062 s, cut off until 1166 s, and crashes at 1260 s. Thirty windows with alarm rules, which were incomplete at the wipe, came over 365 s after their deadline.

**Found by.** Fresh seeds of the swarm.

**Cause.** A window that is [reported afresh](../../decisions/stand-ins.md#what-goes-to-every-reader) had no deadline. It waited for every source within reach for as long as the fetching got on, and gave up only after five minutes in which none answered.
These needed up to 330 s of readings from 300 gauges. That is backlog, which had a turn every 30 s while live windows and a roll call had the air. The rollback and the crash only added to the wait.
Meanwhile the alarms did not see the rows of those that had answered.

**Fix.** Such a window goes out by its deadline like any other, names what it lacks, and is revised (`Retelling.overdue`). The base looks in every step, and not only in the backlog's turn.

**Test.** `tests/stories/test_afresh_deadline.py`, and the saved trial 9400027.

**Cost.** A first report that would have been complete minutes later is now incomplete, and has revisions. It can name reachable sources as `late`.
Only 400 windows are opened at a time. Those that are opened after the deadline still wait for their sources, or the base would hold all that a wipe took at once.
