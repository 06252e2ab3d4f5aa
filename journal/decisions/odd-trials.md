# The swarm draws what the wrong answers came from

**Problem.** Every wrong answer of the audit of `fc189c9` came from an input that our generator never drew: a change of the round's length
beside a pause or a reboot, uneven sampling, a long absence, or unusual SQL.

**Chosen.** `meshjoin swarm --odd` adds all four to a seed's small trial (`lab/oddities.py`, `lab/unusual.sql`). It is a switch, so that
every other seed keeps its meaning. The mesh is cut down to 20 nodes, since the trials are longer.

Full disks are not drawn, as they are no part of a scenario. `tests/outside` has them.
