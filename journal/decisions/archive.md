# The archive's files are their own record

Where progress is kept has since changed: [the store now holds the archive](archive-in-the-store.md).
**Problem.** The base had only the readings that queries needed, so a stolen probe took its whole record with it. A question could fetch a day, but nothing scheduled it.

## What is asked

| option | verdict |
|---|---|
| a standing `SELECT *` | every node speaks in every round. A check by a user measured 7.5 J/h, against 1.55 for a question |
| a real question for each slot | its answer would be stored a second time, it would crowd out operators' questions, and it ends for good while a source is still away |
| **the evidence of a question, with no SQL** | chosen. `past/recall` is shared, and no frame is new |
| totals worked out by the nodes | not built. A subtotal needs a fragment in the plan. So `--step` saves disk, and no energy |

Sixteen sources are asked at a time. The backlog serves a source that has waited two minutes before live windows, and a whole table at once would all come to that.

## Where progress is kept

| option | verdict |
|---|---|
| a cursor in the store | two writes that can part. A restored store would fetch twice, and a lost file would never be missed |
| a file for each piece | no rewriting, but thousands of files, and a repeat would be a second row |
| **a file for each day, with its coverage in its footer** | chosen. One rename commits both. A wipe, a failover and a deleted file are one case: survey, and fetch the gaps |

A piece is saved in the store before its file is written. So a full archive disk stops nothing: fetching goes on ahead of the logs, and retention waits.
A wrong first design cleared the failure at any write that succeeded. A small file that fits, beside a large one that does not, would have made that loop.

## Cost

Both tables whole, beside three queries, in `simulate`, against the same run with no archive. One seed each.

| mesh | span | every | radio J, with and without | hottest node | worst delay | all home after |
|---|---|---|---|---|---|---|
| 70 nodes, dry | 2 h | 1 h | 14.6, 7.7 | 0.59, 0.32 | 3.4 s, 3.4 s | 110 s |
| 150 nodes, a storm | 1 h | 30 min | 25.7, 13.9 | 0.50, 0.24 | 7.0 s, 6.6 s | 130 s |
| 900 nodes, a storm, against admission's refusal | 30 min | 15 min | 159, 44 | 1.27, 0.21 | 9.6 s, 8.6 s | 610 s |

Sensors sampled every 10 s. No window was incomplete, a reading took about a byte on disk, and no step held the loop for over 0.08 s.

A question's estimate puts everything on the shortest routes, but requests go round whoever has spent most. So the archive's lets eight trees take turns. The hottest node's joules in those spans:

| nodes | spent | estimate by one tree | by eight |
|---|---|---|---|
| 70 | 0.27 | 1.2 | 0.54 |
| 150 | 0.26 | 1.4 | 0.75 |
| 900 | 1.06 | 8.3 | 3.1 |

It is still two to three times high, partly since queries had brought some readings. On 900 nodes that now admits the gauges. All 900 at that rate are refused, though the run suggests some 240 days.

The swarm draws it [together with marks](marks.md#the-swarm).

## What is left

- Later queries are judged by the high estimate, so one may be refused that would have fitted.
- The alarm goes by the usual rate, so a log that bursts for long can wrap first.
- A day's file is rewritten with each piece, which limits a table to 20 million readings a day. That limit was reasoned, and not measured.
- A piece is read from the store on the loop, up to 100,000 readings at a time.
- Every backup holds the whole archive, so backups grow with it.
- A failover was tried once, by hand: three bases and etcd on the wall clock, with the active one killed between two fetches. Its successor had the first piece in its own folder within seconds. After the next fetch it had all 74 readings, once each. CI has no such test, since it takes eight minutes.
