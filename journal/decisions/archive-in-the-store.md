# The store holds the archive, and the files are made from it

**Problem.** [The archive's files were their own record](archive.md). Once the logs had wrapped and `keep_days` had passed, they were the only copy of those readings, and had none of the store's protections.
An independent check lost the old archive with one of three machines, read wrong millimetres from a file with a flipped bit, and had three bases rehearse one rule to 23, 13 and 5 alarms.

| option | verdict |
|---|---|
| The store holds each file's checksum. Standbys write their own files from the readings, or fetch them from each other, and retention waits for a second copy | The first plan, and not built. It needs a second way to copy between bases, a record of who has which file, and a rule for a lone base, whose second copy is a backup. A checksum then shows damage that a lone base cannot mend |
| Retention keeps every reading that an archive has | No new table. But it keeps the evidence too, and `--step` would save no disk |
| Each day's whole file is a row | A file is written anew with each piece, so the commit log would take it up to 288 times a day |
| **Each piece is a row, and a file is the sum of its day's rows** | Chosen. A piece is an ordinary commit. The commit log, the standbys, `backup --since` and the scan need to know nothing of the archive |

**A file proves itself.** Its seal names the parts that it was made from, and has a checksum of all its bytes. To hold the checksum of the file in the store would tie all bases to one version of the Parquet library. To hold that of its rows would make each scan decode them.

**A file that has more than the store is taken in.** One rule serves the upgrade from `9ef89c69`, a wiped store, and a restore beside a linked disk that survived. The store wins wherever it says that a reading is home, so an edit cannot come in this way.
A sealed file that fails its checksum is never taken in: a flipped digit in its coverage would make the base skip readings.

**Letting go takes two acts:** a later `--from` or a stop, and then moving the file. A later `--from` alone would not do, since a script that repeats `--from -2d` would drop the store's copy each day. A file counts as moved only if this base saw it there, on the same disk. So an empty standby and an unmounted disk release nothing.

**Wrong guesses.** With consecutive numbers, a backup of what has changed would carry a bucket of 512 parts, which is four months at the default schedule. They are now a bucket apart.
A file that pyarrow has edited was expected to fail its checksum. It loses its seal instead, and looks like one of the last release. It is set aside if it has any row that the store lacks.

## Cost

One day of one table, sampled every 10 s, with ten equally likely values. Processor time, one run each, on a busy machine and with no sync.

| nodes | pieces | in the store | the file | longest commit | to make the file from nothing | to check it |
|---|---|---|---|---|---|---|
| 450 | 38 | 2.0 MB | 1.7 MB | 3 ms | 1.2 s | 7 ms |
| 450 | 288 | 3.0 MB | 1.8 MB | 20 ms | 1.5 s | 7 ms |
| 4 | 288 | 0.5 MB | 0.02 MB | 15 ms | 0.2 s | 3 ms |

So a piece costs about 1.7 KB besides its readings, which shows at `--every 5m`. A day's pieces are not merged afterwards, since that would put the day through the commit log again.

A file shows a piece a step of the loop later. An upgrade commits the old files 4 MB at a time, and fetching waits until that is done. A rehearsal first checks every file.
Old files that only a standby has stay as they are, and are taken in when it takes over.

## What is left

- A file that is moved away while no base runs comes back.
- Days that `9ef89c69` had lost with a machine stay lost, and a bit that flipped in its footers cannot be told.
