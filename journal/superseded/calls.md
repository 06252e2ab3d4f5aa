# A rally that fetches

> Replaced: batches come round a failure by detours, and [flooded requests](../decisions/floods.md) fetch what source routes cannot. See [docs/protocol.md](../../docs/protocol.md#floods).

**Problem.** Of 60 fresh swarm seeds with 900 nodes, 14 named reachable sources at `ac75456`. Their timelines all
looked alike. After a restart or a partition the base asked hundreds of sources one by one, for long spans, along routes
that it only guessed at. Each answer took ten bytes or more, the air near the base carries about 250 a second, and the
asks that a promise depended on queued behind those that could have waited. By our estimate the obligatory data was a quarter
of what the air could carry. The base was not short of air; it spent it in the wrong order.

**What we built** (`440c37e`, and the commits up to `4e263c0`).

- The rally's beacons carry a *call*: a span, and the slots that are to answer it. It needs no route down.
- Nobody is asked while a rally is out, and afterwards routes pass only through nodes that answered.
- Needs are urgent or spare. Spare ones get a few seconds of air at a time.
- Answers of one kind share a heading, so a quiet source takes about a byte.

| on 20 seeds with 900 nodes and 4 small ones, all of which had failed | still fail |
|---|---|
| the call in every beacon, up to six beacons a node | 9 |
| the list of slots in few beacons; a node that misses it answers anyway | 7 |
| a node that misses it only says that it is alive; more tries on poor links; fewer, larger batches | 5 of the 8 hardest |

**Wrong guesses.**

- *That a flood is cheap in air.* A broadcast silences two hops around it. With the list in every beacon a rally took
  5 s or more of all the air, its answers came late, the base took them for absent and called another.
- *That answering too much is harmless.* Nodes that missed the list all sent their readings: 250 answers to a call for
  21. Nodes with no place each sent a 30-byte hello, and a mesh that was still forming never finished.
- *That waiting longer is safe.* In one-second bursts a relay held a whole road's round for one late leaf.
- *That more tries are safe.* Nodes at a partition's edge tried ten dead neighbours 24 times each, and drowned the rally.
- *That a slow rally is better left out.* Skipping the last one where it takes 15 s made 3 of 40 harsh seeds fail, against 2.

**Bugs that the timelines showed on the way.** A base that restarted took an unconfirmed watch for confirmed, and asked
350 probes every round for good. Two relays that were down one after the other counted as cutting a third off. An ask
could stay "on its way" for a minute. A node that always failed stayed cheaper than a poor link round it.

**Trying the dead less often.** A source that is still away is now tried once for two short rounds. With the rest, chaos
went from 206 days to between 232 and 255. Shortening the caution after a rally from 8 minutes to 3 gained nothing (235 and 234).

## What was left at `4e263c0`

[bursts.md](bursts.md) and [necks.md](necks.md) go on from here. A reachable source could still be named. The window was then reported on time as incomplete, and completed later. No seed
has shown a false, repeated or silently missing row.

| fresh seeds, each run once | 8 to 80 nodes | 900 nodes |
|---|---|---|
| at `ac75456` | not run | 14 of 60 fail |
| at `e777e02` | not run | 0 of 27 |
| about `ec6fccf` | not run | 0 of 28 |
| about `bdf6d7f` | 3 of 1,000 | not run |
| at `23be722`, and `81f33cf` for 900 nodes | 1 of 1,500 | 4 of 44 |
| at `4e263c0` | 4 of 1,980 | 2 of 20 |

So failures on 900 nodes fell from about a quarter to a tenth or less, and those on small meshes did not fall. The last
row's seeds are 60161, 60178, 61086 and 61563, and with `--full-size` 713 and 716. They have not been traced, and 713 has
neither bursts nor patchy links.

Those that were traced are of three kinds.

- **One-second bursts on a long road.** A round takes 15 to 25 s there, so there is time for one more try at most. Seeds
  10844 and 32288 passed or failed with almost any change. On 900 nodes catching up can also
  take longer than its 600 s (641). Shorter ticks in such air would leave more time.
- **Patchy links behind a neck** (`--full-size` seeds 216, 310, 323 and 620). What damage leaves connected hangs on
  links that deliver half their frames, 25 to 47 hops out, and one question and answer takes 20 s.
- **Wide damage just before a long round ends** (616). It is noticed 12 s into the 30 that are left, and the sleeping
  partners of the sources that it hid need a second ask.
