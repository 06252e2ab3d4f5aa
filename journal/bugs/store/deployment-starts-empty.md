# A deployment that had lost both copies of its store started empty, and said nothing

**Found by** [the check of 8 January](../../checks/2027-01-08-promises.md), at `75738d33`. With `base.sqlite` and `base.commits` both deleted, or both cut to no bytes,
`meshjoin serve` made a new store and served. It left no notice of that, and its systemd unit restarts it without anyone looking.

That gives wrong answers, and does not merely lose old ones. The base submits `queries.sql` again, so dropped and replaced texts come back, and each lookup table is that of `init`.
A flood threshold that was lowered since is back where it was, under reports that say `complete`.

**Cause.** The store is opened by the code of a run, where a missing store is ordinary, and the emulator puts the catalog back. A deployment has nobody to do that.
But `init` always makes a store, so `serve` can know that one is lost.

| option | verdict |
|---|---|
| refuse only if the log is a link to a file that is not there | [done first](../../checks/2027-01-08-store.md), for a disk that is not mounted. It missed the default layout, and a store of no bytes |
| start, with a notice | the answers are as wrong, and a notice is no fix |
| refuse, with no way on but a backup | one who has none would have to `init` again, which makes a new key that no node has |
| **refuse, unless `--start-empty` is given** | chosen. The message names the backup and a surviving log first |

`--start-empty` discards nothing. A copy that exists is used, a log that `--commit-log` names outranks the empty store, and a link to an absent log is still refused.
The empty store is made before the log is placed. The other way round, a new `--commit-log` was taken for a disk that is not mounted.

**Tests:** two in `tests/service/test_folder.py`. The first failed in all three cases without the fix.

**Not covered:** two copies that are both old look like a long outage. The base says at each start when its store was last written.
