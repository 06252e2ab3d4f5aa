# A commit log, so that the store is not the only copy

**The problem.** The base kept one file. In one record, wipes and rollbacks lost 765 published reports, and three complete
windows ended with other rows. Eight known issues followed, and so did much code that could only limit the harm: a watch that killed the base when its
file changed, a refusal to start on a damaged one, and a handshake by which each change waited for the emulator's copy of the catalog.

**Chosen.** A transaction runs on the store while its statements are noted. They go to `base.commits` as one entry, chained by BLAKE2b,
and are synced. Then the store commits, and is synced too. The store notes its position in a row of `state`, so its schema did not change.

The log's snapshot is the store's own tables, in the log's file. At 128 entries or 4 MiB, the older half of the tail is replayed into them.
So trimming costs the same on any size of store, and either rebuild is a copy of pages, a replay of at most one tail, a reading of the whole draft, and a rename.

| question | chosen | weighed by reasoning, and not built |
|---|---|---|
| what an entry holds | statements | pages, as `emulator/backups.py` keeps them: they copy damage, and a standby could not apply them to a file of its own. SQLite's changesets: Python's module lacks them |
| the snapshot | rolls forward | a fresh copy now and then: it stops the base for as long as a rebuild |
| the store's sync | `FULL`, like the log's | `NORMAL` saves one sync, but a power cut that also kills the log's disk would lose confirmed commits |
| a loss under a running base | rebuilt in place; the statement or read is done again | die and recover at the start: less code, but every stream and request breaks |
| which copy is the truth | the later by mesh time, then by number | by number alone: a rollback of both sets it back, so a copy from the abandoned history would win |
| a store that has no room after the log took the entry | the entry is retracted | calling it committed: the base and its readers would not see what they had confirmed |
| a start | reads a copy whole up to 16 MiB, and else only its outline; a thread reads both later | reading all: 78 s on a season's store |
| a second disk | a link in the log's place | a setting that the emulator, `backup` and `serve` would each have to carry |

**Finding a loss early matters as much as the rebuild.** A log that was damaged unseen is no copy when the store goes. So each commit and read compares inode, size and time
of both files and their `-wal`. For that the base makes its own checkpoints, and sets a file's time back by a nanosecond after writing, since the kernel's tick is 1 to 4 ms.
What leaves no trace is found by the checksums, in a thread that rests 100 times as long as it reads.

**Cost of a commit,** in ms, over 400 commits, each of a report, a row of state and about that much of readings. Two runs each, with the machine's load at twice its cores.

| | median before | median after | p99 before | p99 after |
|---|---|---|---|---|
| 1 KB | 0.8, 2.7 | 3.8, 4.4 | 10, 20 | 18, 20 |
| 10 KB, the usual | 0.8, 3.1 | 6.0, 5.5 | 5, 17 | 27, 30 |
| 170 KB, the largest | 5.9, 11.5 | 16.1, 14.3 | 22, 41 | 76, 82 |
| 10 KB with no syncs, as in `simulate` | 0.6, 0.6 | 1.0, 1.0 | 2, 3 | 13, 13 |

The floor is two syncs where there was one. The p99 is the trim. `simulate` of `creek-chaos` took 15.6 to 16.9 s of CPU before and 15.5 to 15.9 s after, with the same frames and reports, byte for byte.

**The pause,** on made-up stores in the page cache, as the time of the commit that finds a copy deleted.

| store | start | rebuild the store | rebuild the log | read both whole |
|---|---|---|---|---|
| 1 MB | 0.03 s | 0.08 s | 0.02 s | 0.01 s |
| 15 MB | 0.09 s | 0.15 s | 0.23 s | 0.11 s |
| 99 MB of readings | 0.04 s | 0.94 s | 0.48 s | 0.38 s |
| 993 MB of readings | 0.02 s | 3.7 s | 3.2 s | 5.6 s |
| 122 MB, with 576,000 reports | 0.02 s | 3.0 s | 2.8 s | 5.7 s |

Rows cost more than bytes, as each checksum is a call into Python. A season's 16 million reports would take about 80 s. A lost log could be rebuilt beside the commits,
but they would then have one copy meanwhile.

**The check.** `tests/outside/copies.py` deletes, replaces and corrupts each copy in turn, in twelve ways, while six operators, three streams and the usual faults of nodes go on.
A third of the losses come as the base runs, a third just before a kill, and a third while it is frozen for one. The records were made by the log's author.

| seed | nodes | losses | windows | rows | changes to queries | promises broken |
|---|---|---|---|---|---|---|
| 46 | 150 | 36 | 1,240 | 108,498 | 54 | none |
| 47, with the handshake deleted | 60 | 48 | 867 | 103,843 | 48 | none |

CI makes a record with six. `tests/store/test_copies.py` also kills a rebuild before each of its syncs, renames and deletions.

**Wrong guesses.**

- A trim counted one commit for each entry that it replayed. The test of whether a `-wal` belongs to its file then condemned a sound log after a kill. With the store deleted, nothing was left.
- The files' times were thought enough to see another program's commit. One that comes while the base waits for the write lock does not show, and the base would have committed on top of a restored backup. `data_version` is now checked too.
- The emulator's history for `rollback` copied whatever lay in the store's place. A rollback to that very second then went back much further than it said.
- A start that reads only the small tables believed the last report's number. So the position now holds that, the last chunk's, and a checksum of the schema.

**Deleted:** the watch that killed the base, the wait for a reader of a restored store, the stop for a stray `-wal`, `serve/unconfirmed.py`, the handshake behind it, and `Host.look`.
The price: if *both* copies are lost by hand after a kill, the changes of the last second are not put back. [An independent check](../checks/2027-01-08-store.md) therefore brought a smaller handshake back.

**Kept, though it was expected to go:** renumbering, the legs, `serve/cursors.py`, `emulator/readers.py` and `emulator/backups.py`. Each serves only the loss of every copy,
but `wipe` and `rollback` still cause that, and the contract and the API's documents still say what follows.

**For a log in etcd.** `CommitLog` is `head`, `append`, `read`, `retract` and `copy_snapshot`. etcd cannot retract what a standby may have read, so there a base whose store fails after an append must exit.
`Copies` still opens, watches and rebuilds the log as a file, and `recovery` examines it as one.
