# A node that no hello lists is never given up

**How it shows.** Forty gauges stand within range of each other, on a radio that loses nothing. The last one dies. It stays ALIVE for hours. Each report waits for its deadline and calls it `late`, and meanwhile the base sends it a request every 1.4 s. `cdc81c10` does the same.

**Found by.** A soak of the base's memory.

**Cause.** Every link to that node has the least quality in the base's picture, 0.2. A hello lists only its best neighbours, and where all are equally good, the lowest ids. A failure on so poor a link tells against the link, and never against the node.

**Open** (`unlisted-node-is-never-given-up`). A failure on a node's best link should count against it. That changes the frames of meshes with patchy links, so it needs a run of all the large saved trials, and was not tried.

**Test.** `tests/stories/test_unlisted_nodes.py`.
