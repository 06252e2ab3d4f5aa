# A sibling folder's store displaced the log

**Problem.** A deployment's folder was copied for a drill, both were served, and the drill's store was put in the real folder. Recovery ranked copies by mesh time, so it called the real log
"an old copy" and set it aside. [An independent check](../../checks/2027-01-08-store.md) found it. The root is that recovery never asked whether one copy leads to the other.

| to know that | |
|---|---|
| the log's tail | exact, but reaches back only 64 to 128 commits |
| a table with every commit's digest | exact, but a migration, a page more in each commit, and 1.7 million rows a season to scan. Not built |
| **a list of lives,** like PostgreSQL's timelines | each writer adds a random name, and the position at which it began, with its first commit. One row of `state`, so no migration |

**Two that have diverged.** To refuse always is simplest. But a leftover from before a rollback of both copies must give way by itself, and from the two files it looks just like a sibling.
So the writer also puts its life's name in `writer.id`, with the folder's inode, *before* that commit. The copy that ends in that life wins. If neither does, the start is refused.
Were it written after the commit, a kill in between would leave it naming the life in which the folder was copied, and in which the sibling may have gone on.

The same rule now picks the source of a backup. And `--commit-log` refuses a log that has diverged: the witness would speak against the very file that the operator has named.

**Cost.** Two syncs in each life's first commit. A copy from over 256 lives ago cannot be placed, so it counts as diverged, and needs the witness.
Two clones of a *running* virtual machine share a life, and are told apart only within the log's tail.

**Wrong guess.** The first version read the store's position inside the transaction, where the check of its last rows rightly fails.

**Tests.** `tests/store/test_lineage.py`, and the former expected failure in `tests/service/test_folder.py`.
