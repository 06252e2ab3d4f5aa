# After a long partition in a cloudburst, a narrow mesh stays late

**How it showed.** Seed 8100160 has 57 nodes in a gorge, 30% loss, 8 KB of RAM, rolling joins and `filter-only`. A partition ends at 638 s, and 55 window ends from then on are late. `ae9edbaa` does the same.

**Found by.** Fresh seeds of the swarm.

**Cause.** Only partly traced. The answers of about 20 sources stand in queues, and hundreds of frames are rejected. The base takes many of those sources for unreachable, and calls them again about every 7 s, which adds more answers.

**Fix.** None, and none was tried. Calls that go unanswered while the air is full should come ever more rarely.

**Test.** `tests/lab/test_open_trials.py`, an expected failure.

**Cost.** None.

## Every seed of that run

Each ran once, on `ae9edbaa` or on one of two later versions with the mends of [partitions](scale-violations.md). There was no time for 600 small seeds and 30 hard ones.

| seeds | run | failed |
|---|---|---|
| small, from 8100001; half have rolling joins | 225 | this one. And 8100109, whose drawn query is refused for the base's time |
| with gateways, from 8200001 | 150 | [8200003](scale-violations.md) and [8200095](split-zone-crashes-the-planner.md), both mended |
| odd, from 8300001 | 75 | [8300017](../verify/verify-wants-a-sensor-for-where-false.md), the verifier's fault |
| hard, from 8400001, with no rehearsed fault | 10 | 8400006 has 21 late window ends and revisions later than 600 s, and 8400020 has 7 late ends. In both, the waves of rolling joins queue in harsh air, and requests add to the queue. 8400070 is late too, and was not traced |
