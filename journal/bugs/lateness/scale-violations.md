# With gateways on both sides of a partition, living sources along it were named

**How it showed.** `bench scale` had 16 findings at 3,000 nodes, and 62 at 10,000. In the runs that were traced, each named source lay beside a partition. Fresh seed 8200003 with gateways showed it with 50 nodes.

**Found by.** `bench scale`.

**Cause.** A frame that fails across the cut makes a suspect of a node that has a way to another gateway. Traces of small partitions showed six reasons why it stayed one.

| what the trace showed | now |
|---|---|
| A node answered through the far gateway, and was next asked through the near one | The base notes which gateway heard it, and routes from there (`base/health/sides.py`) |
| A call stayed in its zone, since the suspect's neighbours still seemed to have their way | The zones of its four nearest gateways are hosts, and that of the gateway which heard it |
| A hosted flood died in the host. Two copies from nearer its source kept a whole row quiet | Those do not count |
| A thin call died in a row of eight, which had heard eight copies, and was taken for ignored | With several roots, a call for a suspect is thorough |
| At 10,000 nodes, an answer came 0.2 s after the report, and 32 s before the deadline | A first answer gets three times as long |
| A node slept through its call, woke beyond the cut, and was only probed from then on | Near a link that seems cut, an ignored call counts for one round |

**Fix.** The second column. A mesh with one gateway sends the same frames as before.

| small partitions with a finding | |
|---|---|
| before | 7 of 40 |
| with the first row, of those 7 and the story | 3 of 8 |
| with three rows | 1 of 42, a new one |
| with four | 0 of 82 |
| with five, and a crash of the base or half the nodes asleep just before | 3 of 40 |
| with six, those three and 45 new ones | 0 of 48 |

The bench's scenario of 10,000 nodes had one finding with four rows, and has none with six. Those of 900 and 3,000 have none either, where 3,000 had one just before the fix.
Each is one run of seed 1, simulated in one process and verified. At `f282e66d` the command itself exited with 0.

**Test.** `tests/stories/test_partitions.py`, and trial `8200003-gateways`.

**Cost.** At 3,000 nodes and with four rows, the radios spent 1,156 J where they had spent 1,051, and the days fell from 201 to 189. With six it is 1,214 J and 184 days. That run has 33 faults in 45 minutes. Without faults nothing changes.
At 10,000 nodes, with 103 faults, the last two rows took the radios from 6,556 J to 7,579, and the days from 121 to 113. The old code's run was not finished there, so the whole cost is not known.
With several gateways, the first report that names a dead node can come some 13 s later, within its deadline.

**Tried and failed.** With several gateways: shun a link that has failed, hold it against no node that has been heard since, and call a node down only once every living neighbour has failed (`4227783e`).
In eight small partitions, 33 findings became 8. That is no cure, and each dead node would cost a probe from every neighbour.

**The first row brought in a bug of its own,** with a second fault on top of the partition. It is [mended too](probed-from-one-side.md).

**Not covered.** These were reasoned, and no run has shown them. A revision still names a node after a failed probe alone, if no live window has had it called.
A node may be left with none of its four nearest gateways. And the planner still lays the tree across the cut, so the nodes beside it go by detours.
