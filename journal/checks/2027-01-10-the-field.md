# The field, on fresh seeds

Collisions, drifting clocks and thefts, measured against their aims. All runs were compiled, but for the one with real processes. Two later changes to repair, `7d7f1a09` and `2ffb348d`, are in none of them.

## By an independent referee

At `7c3dd606`, on seeds 401 to 403. No key changes in these, so `d4bf4633` cannot move them.

| aim | measured | |
|---|---|---|
| creek-drift keeps every promise | all hold; 212, 186 and 185 days | held |
| creek-field | all hold; 217, 185 and 197 days | held |
| creek-field as real processes, at 15 times real time (`d4bf4633`, seed 404) | all hold; 200 days | held |
| tarrow-field holds, and lasts 350 days | all hold; 363, 363 and 374 days | held, with no slack: seed 2 gave 346 at `e6619674` |
| chaos-field breaks only the deadline, in under 1% of 4,911 windows | 18, 0 and 33 | held |
| drift alone costs tarrow at most 15 days | 560 against 569, on seed 401 | held |

The worst hour of air time, on seed 401, was 0.57% in tarrow, 0.89% in tarrow-field and 0.91% in creek-field. In chaos-field it was 4.64%, at the base, and 158 radios passed 1%.

## The swarm

`meshjoin swarm --sampled --drift --first 40300001`, at `d4bf4633`. **The aim is 300 seeds, and 232 were run:** up to 40300234, less 40300220 and 40300230. The first 20 had also been run before that commit, and 40300010 was used for tuning it.

No row was false or repeated, and none was missing from a report that did not name its source. But 24 seeds failed:

| finding | seeds, less 40300000 |
|---|---|
| late windows, in 156 of all 11,777 window ends | 20 seeds. The worst are 105, 128, 150, 18 and 189 |
| a reachable node was named for over 600 s | 67, 128 and 189. In 128 and 189, seven rows in all had still not come when the run ended |
| a stolen key worked for over five minutes | 10, 25, 128, 148, 150, 188 and 216 |
| readings stayed undated after a minute in reach | 67 and 150 |
| a drawn query was refused for the base's time or memory | 31, 111 and 201 |

Only 10 and 67 were traced. Both have long bulletins: see [keys](../decisions/keys.md#on-the-radio-that-collides). In 67 a deep district came back without the key, and the run ended while that was still spreading.
Most of the late ones have patchy links, lose a quarter of their frames or more, or are a gorge.
Before that, 49 seeds from 40250001 at `e6619674` had no wrong row, and five were late. Seed 40200004 held there.

## A theft among 900 nodes

One node is destroyed, and its key revoked a minute later. Seed 403, at `d4bf4633`; times are from the command.

| | all have the key | old key dead everywhere | list empty | late windows |
|---|---|---|---|---|
| preset `front`, scheduled radio. Admission refused 23 of its 40 queries for energy | 12 s | 151 s | 192 s | 0 of 507 |
| preset `storm`, sampled radio, 40 ppm | 36 s | 153 s | 202 s | 0 of 984 |

`one-key` is not narrowed to what no protocol could prevent, since tags for each source were not built. `many-thefts-take-longer` needs pages to be passed on before their signature is checked, which was not built either.

## More days for tarrow-field: nothing was kept

On seed 2 the four hottest nodes are neighbours of the base. Each is the only way to it for most of its five or six askers, so knowing more sources would not spare it. A relay beside them that nobody asks lasts 373 days, against 346.

A longer pulse would save part of that, about 8 days at 180 s by arithmetic. It was tried on the preset `gorge` at 40 ppm, one run each.

| pulse, s | a node asks out of turn from, µs | frames about the time | neighbours apart, µs: 99th percentile, most |
|---|---|---|---|
| **150** | **500** | 4,003 | 331, 676 |
| 180 | 500 | 8,594 | 403, 790 |
| 180 | 650 | 5,115 | 453, 1,296 |
| 180 | 750 | 3,513 | 432, 731 |
| 210 | 900 | 3,355 | 565, 1,055 |

**A wrong guess: that a longer pulse means fewer frames.** By itself it doubles them, as nodes become unsure. With a wider tolerance it spends the MAC's guard of 1,000 µs.
Sampling every 224 ms would gain about 12 days by arithmetic. It was not tried: [256 ms had made chaos collapse](../decisions/sampled-radio.md#the-deadline-chose-the-period), and lateness is the larger fault.
