# Three plain causes of late windows in hard trials

**Found by.** An independent check, which traced the 42 late window ends of seven hard seeds. None needed more bytes than the channel delivered. The figures are that check's, at `9ef89c69`, for each fix by itself.

| seed | cause | fix | late ends |
|---|---|---|---|
| 9850046 | An addition of 1.3 KB to the plan took 250 s to spread, since only a whole plan was passed on while it came. Batches of two editions cannot merge, so strays took 48% of the air | An addition is passed on once a node has six of its chunks | 19 to 2, over four air seeds of a cut-down case |
| 9850029 | `Round.keep` asked whether the queue had room for a wave, but not whether the RAM had. A relay was left with a few bytes, and dropped its own answers | It asks `Pool.room_bytes`, which knows both | 7 to 0, likewise |
| 9850178 | At the deadline a report named two partners that were falsely suspected, and not the dead nodes that it waited for | A source that is waited for, should speak, and has been unheard for a whole deadline is named first | 1 to 0, in one run |

With a fourth patch, a brake that goes by delay, they took those 42 ends to 13, and gained nothing on twelve unseen seeds. That brake is not taken yet: it has not been judged on enough seeds.

**On fresh air seeds,** 7001 to 7009, at `9ef89c69` and at `b0b98a64`, which has these fixes and many others:

| cut-down case | late runs of 9 | mean days |
|---|---|---|
| a full RAM | 5 to 0 | 46.7 to 70.6 |
| a plan's frontier | 9 to 1 | 35.9 to 38.2 |
| a blind brake, a lost wave, a whole mesh's return, wiped relays | 9, 8, 5 and 9, as before | as before |

Three of those 18 runs lost 8 to 11% of their days. `creek`, `creek-chaos`, `valley` and `hydrology` had the same days, seed for seed, and no late run. No other promise was broken.
Thirty runs side by side took 141, 111 and 121 s before, and 118, 115 and 127 s after, so a slowing of a few percent is not ruled out. `scatter` and `tarrow` were not run.

**Tests.** The saved trials `9850046-cut` and `9850029-cut`, which are late at `9ef89c69`, and the last test of `tests/base/results/test_windows.py`.

**Cost.** A node advertises a long addition once more, before it has all of it. A relay with little RAM keeps fewer waves for a NACK.
