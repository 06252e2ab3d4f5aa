# The second engine, and why it is not yet the engine

> Overtaken: the second engine is now the engine, and the first is gone. [lateness.md](../decisions/lateness.md) says what put it on time, and a gap that ends in a reboot is no longer guessed at.

**The problem.** The first engine never joins in the mesh on the user's queries, cannot run a sum, and breaks the deadline
after wide damage. The network, the node, the planner and the base were designed again: the query plan is in every node's
flash, one join operator runs along the collection tree, and nodes route round failures themselves.

**Where it is.** It is complete, with its tests and documents, in commit `3b79857`, which is an ancestor of this one. Its journal
has `path-join.md`, `self-repair.md`, `tree-search.md` and `dissemination.md`, and its protocol is in `docs/protocol.md`.
`git read-tree -m -u 3b79857` makes it the working tree.

**What it does.** Days until the first battery is empty, by the referee. The first engine's figure is for seed 1 at
`e3cf7f9`. The second's is the worst of seeds 1 to 3, or of 1 to 10 where marked.

| scenario | first engine | second engine | its radio J | aim |
|---|---|---|---|---|
| flags | 332, refusing some queries | 622 | 51 | 580, 62 J |
| totals | refuses them | 564 | 57 | 560, 72 J |
| spread | refuses it | 659 | 53 | 570, 78 J |
| crosscheck | 451 | 568 | 87 | 540, 95 J |
| dry | 678 | 687 | 27 | 675, 32 J |
| tarrow | 576 | 585 | 117 | 610, 110 J: missed |
| front | 313 | 367 | 94 | 380, 95 J: missed |
| cloudburst | 481 | 517 | 54 | 545, 56 J: missed |
| patchy | 471 | 468 | 93 | 560, 70 J: missed |
| cloudburst-tight | 496 | 401 | 72 | worse than before |
| creek-mast (1 to 10) | 106, and breaks promises | 504 | 7 | 310 |
| scatter (1 to 10) | 138, and is late | 205 | 455 | 300: missed |
| chaos (1 to 10) | 241 | 229 | 312 | 380: missed |
| totals-chaos | refuses some queries | 195, and late in one seed | 481 | |
| gusty (1 to 10) | 59 | 274, and late in two seeds | 346 | 300: missed |

Every promise held in those runs of the second engine, but for two windows in each of `gusty`'s seeds 6 and 9,
and nine in seed 1 of `totals-chaos`.

**Why it is held back.** It fails fault tests that the first engine passes. Of the saved swarm trials in `once_failed`,
30 of the 38 with 900 nodes and eight small ones name sources that were reachable. In each, the first violation is
lateness, not a wrong row. It also fails the test of a burst on 1,280 bytes of RAM. Marking those as expected failures would have
loosened the tests, so the engine has to be mended first. Its `self-repair.md` gives the three causes that the traces show.

**What that taught us about the first engine.** Its passes on those trials are narrow. Commit `f1e7510` mends the wrong
answers after the base loses its disk, by numbering nodes differently and renewing their watches at a restart. Commit
`1da3098` only stops counting some retries as rejected frames, which are why a fault-free run rejects a few hundred. But the base
and the nodes treat a frame that is not rejected as a sign of life. With both commits, 11 saved trials were late and
a twelfth broke a further promise. With the second alone, three were late. So both are held back too, with their stories, and
**a base that returns with an empty or old store can still publish wrong answers**: see [backups.md](../decisions/backups.md). The second
engine has no such fault on `creek-empty-disk` and `creek-old-disk`.

**Two promises conflict.** A node that is out of contact for 600 s and then has its flash put back looks exactly like one
that was down throughout. A sum must exclude the first and may not exclude the second. The second engine guesses that it was
down, and so can publish a wrong total in the first case. The smallest example is the base and one gauge, a partition from
300 to 900 s, and a rollback from 900 to 905 s.
