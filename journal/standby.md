# One active base among several

**Problem.** The base had one disk and one machine. A standby must take over within 30 s, also when the active base's machine has vanished or frozen
with its connection open, and the old base must then be unable to commit or give orders, whatever it believes.

## Who is active

The first two were ruled out by reasoning, and not built.

| option | why not |
|---|---|
| a session's advisory lock | it is held for as long as the connection is. A frozen process's kernel goes on answering keep-alives, so that is for ever |
| a lease alone, which the holder checks before it writes | it can freeze between the check and the commit, and a paused virtual machine's clock may not have moved |
| a lease, and a fencing number that each transaction checks under a row lock | safe. But a base that froze inside a transaction kept the lock, and its test failed after a minute, when the server ended the idle transaction |
| **the same, and the standby ends whichever connection holds an expired lease's lock** | chosen. That test then takes 1.5 s in all |

Writers lock the row `FOR KEY SHARE`, and the fencing number is its primary key. So a takeover waits for a write, and a renewal does not.
The number is at least the database's Unix time in ms. A plain counter would go back with a restored store, and the gateway would then refuse the only base.

**A broken connection ends the base.** All the engine rests on "a write that fails has changed nothing". Over a network that is false: the commit may have
arrived, and its answer not. To ask the server afterwards would need a retry around every read and write. Instead the process replaces itself and starts from the store,
as after a crash, which every fault trial already tests. That costs up to 12 s, for its own lease to expire.

One run in a storm, with 150 node processes in real time, four queries, two bases and PostgreSQL 15, all on one machine, had each of these faults once:

| fault | s until the API answered |
|---|---|
| SIGSTOP. When woken, the old base became the standby | 11.9 |
| SIGKILL | 12.2 |
| SIGTERM | 2.7 |
| the line to PostgreSQL stops carrying bytes, and stays open | 13.2 |
| PostgreSQL crashes for 5 s, counted from its return | 7.1 |

A client that followed the stream on both addresses got the store's 40 reports, each once and in order, with no window missing. Their rows were not checked.

## One schema

SQLAlchemy Core and Alembic replaced hand-written SQL. `creek-chaos` gives the same frames and reports, in 14.7 core-seconds against 14.1 (the mean of four runs
each, side by side). Most of the difference is loading the two libraries. Its store from before the change exports the same files after migration. With ten days of 40 queries (1,152,000 reports, 340 MB):

| | SQLite | PostgreSQL, on loopback and without fsync |
|---|---|---|
| finding five days' open windows, as the latest revision of every window | 0.46 s | 3.9 s |
| **the same, as unfinished reports with no later revision** | 0.09 s | 0.18 s |
| publishing 40 reports | 9 ms | 53 ms |
| one step of retention, which removes 1,000 reports | 11 to 25 ms | 20 to 32 ms |
| migration from schema version 2 | 6.5 s | |
| backup | 1.2 s | 36 s |
| restore | | 57 s |

A backup is a SQLite file from either database. `pg_dump` would be quicker, but must match the server's version, and could not move a store from one to the other.

## Retention

Deleting by age alone would have given wrong answers in three ways, and each has a test.

- A restarted base finds where a query is from its last report. With none left, it would report every window again. So the last removed window of each query is recorded.
- A listing's rows are made again from readings, so a report that outlived them would show fewer rows. Readings go only after their reports, and a reader checks afterwards that they had not gone.
- Evidence may say that a span's readings have all arrived, after they have been removed. So a question about that time is refused.
