# Where the aims stand

The source is as at `bd0061b8`, where [the last record](2027-01-10-last-record.md) was made.

| aim | measured | the obstacle |
|---|---|---|
| no false all-clear | the last known one is [fixed](../decisions/headroom.md#turning-the-burden-round), and 500 flood seeds hold, 407 of them on the final alarm code | The alarm and tie code has 6,532 lines, for an aim of 3,483 |
| a lost disk loses nothing | 100 losses were clean, before the rename | Its code has about 2,000 lines, for an aim of 1,565 |
| 1% of window ends late, in 60 hard seeds | 4.4% in 19, of which 7 were late | [A lost store](../decisions/lost-store-lateness.md) still costs minutes. The census is not shown to be a gain, and is still in |
| 10,000 nodes on the wall clock, at 8 s a round | [35 s](province-with-three-bases.md) | There are no cells, and threads beside the loop take 4 to 26 s that nobody has explained |
| the field | [the referee's checks hold](2027-01-10-the-field.md). 232 of 300 seeds ran, with no wrong row and 24 failures | Lateness on poor links. No tags for each source |
| more days | unchanged on the README's cases: see below | Their hottest radios are within a tenth of each other, so only fewer bits or frames can help |
| the flood desk | no wrong row in 138 of 500 seeds. The soil rule costs 3.5 times an hourly total, for an aim of 3, and takes 147 s to rehearse, for 30 | |
| a manual of under 50,000 words | held | |

## Days, on seeds 1 to 3

`7565bfd1` against `cdc81c10`: dry 640 and 638, storm 557 and 562, ragged 376 and 371, cloudburst 542 and 542, front 404 and 403.
The storm is the worse one, by its worst seed: 532 days against 548. That was not traced.
The first version, `128c8e1`, lasts 623, 502, 344, 503 and 330 days on the same scenarios.

## The whole suite, at `7565bfd1`

It took 46 minutes beside other work, and all 51 large saved trials held. Two tests failed.

- **An old run's trace** is compared by its hash, and the rename had changed two names of fields in it. The test now maps them back, and keeps the hash.
- **Three requests got an empty 502** as their base was killed: its API process had outlived it by a moment. The release did so too, and the manual said that a change may then have been made. The recorder took it for a refusal.
  It now sends the request again. An independent check found that too lenient, so a 502 is excused only if it overlaps a death of the base. That last rule has met no real 502.
  `docs/api.md` had excepted only a standby's 502 from having a reason, and now excepts any. To give it a reason would be better, but would have come after the last record.

**A wrong guess: that types and the quick tests would catch a rename's slips.** Two attributes were reached through `Any`, and broke every swarm trial and every simulation with a further gateway. One seed of each would have shown it.

## Fixes that are written, and not confirmed

Each changes frames, and has not met the large saved trials.

- `new-query-moves-a-short-join`: commit `e7f0a32c`.
- `late-waves-starve-an-all-clear`: ask for an alarm's readings whether or not the round has time left.

## Not measured at this commit

`bench scale`, the base's speed benchmarks, a restart of 10,000 nodes, 30,000 nodes, a mesh day's memory, a rehearsal of 700 stations, and admission's needless refusals.
