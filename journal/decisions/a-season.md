# What grows with a season, or with the queries, goes as changes

**Problem.** At 10,000 nodes, beliefs put 35 GB a day through etcd, checkpoints were half of the commit log, every backup and every copy to a standby was whole, and 400 queries took minutes to admit.

All figures are for province, on a machine with a load of 40 to 70, so times are processor seconds unless they say otherwise. Each change was measured by itself, against `920ef767`.

## Admission: one pricing for many texts

Each admission places all the running queries anew, so 400 cost the square. No window runs between the texts of one `queries.sql`, so only the whole has to fit.
A base is now told which texts are about to come. It plans them on one thread, prices them as one, and halves the lot where that fails, so each refusal still has its own reason.

| a deployment's first start, with 400 texts | the base | its sandbox | on the clock |
|---|---|---|---|
| one by one | 168 s | 26 s | 255 s |
| together | 35 s | 25 s | 65 s |

That is one run each. All 400 are admitted either way. On 30,000 nodes and 120 gateways, all 1,200 were admitted in 168 s of the base and 109 s of its sandbox, with 2.2 GB.

- It begins at 50 texts. A set can fit though its first part does not, and below that the gain is a few seconds, against a change of some saved trials' decisions.
- The API still takes one text at a time, and pays for one pricing each.
- What is left is planning: 0.15 s for each text, of which 0.06 is the sandbox's. Threads and processes were not tried for that.

## Beliefs: a patch against a whole copy

Of a pickle of 26 MB, 21 were the zones' arrays over the whole mesh. Twelve dumps, 3 to 4.5 s apart, from a recorded run:

| option | KB a dump, calm | under damage | |
|---|---|---|---|
| whole, compressed | 4,700 | 5,100 | on the loop, 0.3 s and 19 transactions |
| a patch against the one before | 16 to 860 | 300 to 1,250 | |
| the same, with what lasts pickled first | | 360 to 710 | a takeover would apply a chain, and each link costs 0.09 s more |
| a patch against the last whole copy | 1,010 to 1,160 | 930 to 1,570 | |
| **the same, with what lasts pickled first** | | 480 to 1,090 | chosen. One patch, of 0.1 s |

A wrong guess: that equal objects pickle to equal bytes. A pickle numbers its objects, so one more object early on changes every later reference, and half a megabyte of hellos came again each time.
To pickle each field by itself was rejected by reading, as two fields that share an array would no longer.

So under damage a sixth of the bytes go, and that is still 7 to 10 GB a day, by the pace. That is projected: no run with standbys has counted them. Most of a patch is the zones' working arrays.

Only the pickling is now on the loop. The patch is made and stored by another thread, so a turn no longer waits for etcd. The cost is that a takeover within a moment of a new plan is cold.

## Checkpoints: the same patches, in the commit log

A long value of the state is logged as `UPDATE state SET data = patched(data, ?)`. The row stays whole JSON, so no reader and no migration knows of it.

| value | bytes, each time | as a patch over 19 rounds of damage |
|---|---|---|
| `hellos` | 1,966,000 | 25 |
| `batteries` | 357,000 | 41,000 |
| `alarm timers` | 126,000 | 42,000 |
| `parents` | 59,000 | 28,000, and nothing while it stays the same |

The patch is against what was last put, and only if the row still equals that. Against the row as read, one flipped bit would have made a patch that the log's sound copy refuses, and both copies would be lost.
The disks still write each row whole.

## Backups and standbys: buckets of rows

| option | verdict |
|---|---|
| the commit log since the last copy | it is trimmed within minutes |
| digests of pages | two bases' pages differ after any rebuild, and reading a live store's pages needs a build of SQLite that has `sqlite_dbpage` |
| rows above the last row id | retention deletes rows, and rewrites evidence |
| **a digest for each 512 row ids** | chosen. The changes are a store of their own, so the trial of a backup runs on them as it is |

| a made-up store of 119 MB, after 2% more has come | file | time |
|---|---|---|
| a whole backup | 80.5 MB | 7.1 s |
| `--since` the last | 5.5 MB | 3.7 s |
| a restore of the whole one; of the two | | 0.6 s; 2.3 s |

Both ends still read the whole store. A standby with no store copies the file as before, unless it is given a backup's.

## A restart

**The aim of 10 s is missed.** On the store of a province under damage, until the API gives the queries:

| two runs each, in turn, at a load of 45 to 50 | on the clock | of the base's processor | until `/status`, on the clock |
|---|---|---|---|
| before | 30.8 s, 29.5 s | 17.0 s, 16.9 s | 32.1 s, 30.6 s |
| now | 25.8 s, 24.9 s | 15.3 s, 14.4 s | 36.3 s, 33.3 s |

To hand evidence on, a start prepared the 197 texts with long windows, though none had a forebear or a leaver. It no longer does, but the first windows need them anyway, so `/status` now waits behind those.
What is left is 2.5 s of imports and the folder, about 4 s for the last 20 minutes of evidence, and the API's processes, which start only then, while the loop's first turns hold the interpreter.
To open the API before the base is built was not tried: no named user may be answered until a gateway has shown its journal, and that needs the base.
After an upgrade all texts are still planned first, [now in a quarter of the time](../bugs/lateness/many-queries-start-slowly.md).

## Also

- **Cut wires deposed a healthy base, twice.** An emulated gateway went on standing by through a cut, or without power, so the standbys counted it. It now hangs up. A real cut left about 3 s in which a standby counted one more, against the 3 s that a handover waits, so a standby now forgets a gateway half a second sooner.
- **200 clients cost etcd 17 s a round,** since each request asked for the log's head by a write. While three or more wait at once, a process now waits 70 ms before it asks. That was not measured.
- **The limits are 30,000 nodes and 120 gateways.** A zone's number has seven bits and counts retired gateways, which nothing checked. The 128th is now refused.
