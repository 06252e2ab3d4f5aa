# A batch that found no way was dropped, and its hundreds of sources had to be asked one by one

**How it showed.** In trial 322, 14 relays across the only way to the base started again just before a round ended. The batch of 350 sources went round in circles and was dropped, and asking
them took until past the deadline. On a line of 14 hops with losses in spells of 3 s, one window in ten was late. In trial 120, batches stood behind answers on a poor link.

**Found by.** The study of late trials at `fc189c9`, and the author, while tracing trials 322 and 120.

**Cause.** Three wrong assumptions.

- That a batch is as cheap to fetch again as an answer.
- That a neighbour which has failed is worse than a way that leads backwards. It was shunned for 50 s even where it was the only way.
- That a broken gradient is always reported as failures. Relays that start again together learn their costs from the nodes behind them, and no link fails.

**Fix.** Such a batch is parked until the next flood, and its setbacks from before a flood do not count. A node that can only send it backwards keeps a copy, and goes on trying the failed neighbour.
Those tries are not held against a neighbour that then brings a new flood.
Batches go before answers, in the queue and on the link. The base floods once in a round if the batches of over 50 reachable sources have not come.

**Test.** `tests/stories/test_stranded_waves.py`, and those of batches in `tests/node/test_detours.py`.

**Cost.** Up to a quarter of a node's queue. A node at the edge of a district that is cut off spends about 50 frames on each round's tries, and 200 in harsh air. A flood in a round whose wave is lost.
The first battery lasts 543 days on `tarrow`, 309 on `gusty` and 176 on `scatter`. The last two were 297 and 176 just before, and 336 and 183 before the tree was mended.

**Tried and failed.** Taking a dispatch as a sign that its sender had heard the latest flood: no gain in six runs of trial 246379.
The first version kept a copy whenever the next hop was much farther than the failed neighbour, and at every node on the way. After a crash of the base in trial 120, batches came up to seven times, and
those whose deadlines had passed went first. Now only a true step backwards leaves a copy, and only once.
