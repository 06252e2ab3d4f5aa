# A node that no hello lists is never given up

**How it shows.** Forty gauges stand within range of each other, on a radio that loses nothing. The last one dies. It stays ALIVE for hours. Each report waits for its deadline and calls it `late`, and meanwhile the base sends it a request every 1.4 s. `cdc81c10` does the same.

**Found by.** A soak of the base's memory.

**Cause.** Every link to that node has the least quality in the base's picture, 0.2. A hello lists only its best neighbours, and where all are equally good, the lowest ids. A failure on so poor a link tells against the link, and never against the node.

**Fix.** A failure counts against a node that no hello lists, if the hello of the neighbour that reports it is full. Such a link is not poor, but unmeasured.
To count a failure on any node's best link was not tried: on patchy links it would give up nodes whose only links fail by chance.

**Test.** `tests/stories/test_unlisted_nodes.py`.
