# Looking for what short runs and a node's own accounts cannot show

**The problem.** A swarm trial lasts under half an hour, and `peak_ram_bytes` is the node's own word.
Neither would notice state that grows for a day, or state that no pool is charged for.

**The census** (`tests/node/census.py`) walks a node's objects and weighs them at packed size. Anything
that it has not been told about counts against the 192 bytes of registers, so new state fails the test
until someone says which pool pays for it. Two tests plant a leak and an undercharge to show that it
can fail. It found that a site held each batch twice, as readings and as their code: 115 bytes against
the 102 charged. A site now keeps only the readings.

**The soak** (`meshjoin soak`): 12 nodes, 2 queries, 72 hours, logs that wrap about every hour, a storm
every five hours, about 210 faults, and one gauge dead for good from hour 22. It takes under 2.5 minutes.

Its first run broke "delayed, not lost" 118 times. A window whose source came back with a hole got no
revision, as its list of names had not changed. So the store still held it open, and a base that
restarted 18 hours later reopened it without its evidence and named 11 of the 12 nodes. That nothing
more will come is now published as a last revision, whose cause is `hole`. After that:

| seed | promises | peak node RAM | base's objects at 12 h | at 54 h | at 72 h |
|---|---|---|---|---|---|
| 1 | all hold | 2,104 B | 0.19 MB | 7.4 MB | 8.0 MB |
| 2 | all hold | 2,224 B | 0.18 MB | 7.6 MB | 6.9 MB |
| 3 | all hold | 2,176 B | 0.17 MB | 6.8 MB | 7.4 MB |

The base grows for the day after the gauge dies, by about 1.3 kB for each open window, and is then
level at about 5,700 windows. In so small a mesh the dead gauge leaves nearly every later window
incomplete, so complete ones are tested mostly on the first day.

**Two ways to a false "complete"**, both found by reading and then shown by a test:

- A query submitted while the base was down for 17 minutes owed windows from below the ledger's floor.
  The ledger kept the evidence for them and dropped the readings: nine windows were called complete
  with rows lacking. Evidence is now cut at the floor, and the floor can move back.
- A replaced watch is forgotten after 80 s, but queues can in principle hold a claim for longer. With
  claims delayed by up to 120 s, 11 of 20 seeds took one for a narrower band than its source held.
  So old a claim now vouches for nothing.

Then 216 trials outside the swarm's limits (down to 1 KB of RAM, 600 bytes of flash, 1,200 bit/s and
10 s deadlines, up to 50% loss) gave 13,021 complete windows, and no false, repeated or silently
missing row. Timeliness was not judged there.

**The forecast.** Only sources with a round of their own reported their fuel gauge, so the base's model
of a plain relay was never corrected. With relays that their radios empty in about three hours, the
forecast of that moment was up to 25% late, and got worse as the run went on. Now that relays report
too, it was within 13% in the same nine cases.
