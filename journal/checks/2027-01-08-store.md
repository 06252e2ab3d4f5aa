# An independent check of the commit log, migrations, backups and `serve`

By someone who wrote none of them. The code was read first, and the likeliest faults were then tried with other inputs than the tests'.

## What held

| tried | outcome |
|---|---|
| One bit flipped in either copy, its `-wal` or its `-shm`, after a stop or a kill. Then a start, a commit, and the loss of the *other* copy. Three quarters of the flips were in the first 4 KiB | 4,295 of 4,296 lost nothing. The other is find 5 |
| A writer that trims every 3 commits and checkpoints every 9. One of 12 kinds of loss strikes either copy, and a kill follows within 80 ms, so in a commit, a trim or a rebuild. Each start meets the next loss | No confirmed commit lost in 789 kills, nor in 464 after the fixes |
| Two runs of 24 nodes made by `26dd028`, one stopped and one killed, with two loaded tables, a reload, a pause, a drop, a crash and two questions. Resumed by this version, and read by the client of `26dd028` | All 117 reports, 1,779 rows, texts, tables and answers were the same. `verify` held |
| That killed run, killed twice at random in its upgrade, upgraded, and one copy deleted | 80 of 80 gave the same rows, flash and `resume.log` as an undisturbed upgrade |
| Its upgrade on a tmpfs with 0, 60, 200, 420 and 700 KiB free | Exit code 2, or a wait for room. With room it resumed with every report, and `verify` held |
| `backup` and `restore` onto a tmpfs with 0, 100 and 300 KiB free | Exit code 2, and nothing left behind |
| `serve` with its log on a full tmpfs: three table loads, the store deleted, a kill and a start, then room | All three were refused and none took effect. `/healthz` gave 503. All 21 windows were exact, and none was altered |
| `serve` with its folder on a full tmpfs and its log elsewhere: changes, a backup, the store cut short, a start, then room | The changes were refused. With no room to rebuild, the base ended with exit code 2, and a backup came from the log. All 24 windows were exact |
| Then, with fix 2, that whole folder deleted under the base, and its first backup restored | All 31 windows were as served, with a later query, and without a user who had been removed since |
| A second `serve`, with and without `--commit-log`, and a second `emulate` | Refused |
| A user removed, a kill, and an older store put back | Her token stayed dead |
| 120 connections of silence or rubbish on the gateway's port, with and without TLS. Meanwhile the gateway was killed, and later frozen for 20 s | It got back in. No complete window was wrong, and none was missing |
| A backup of a running deployment, then a new text and a new table that the nodes took up, then a restore into an empty folder | The windows since were exact by the backup's text and table |
| Permissions | The folder is 700, and the key, the tokens and the backup 600, also after a restore. The store and a log on a second disk follow the umask, and hold no secret |

## What did not

Each fix has a test that was seen to fail without it.

1. **The link to a log on a second disk was not watched.** `rm base.commits` under a running base went unnoticed, as the file behind it was untouched. When the store was lost later, both counted as missing,
   and `serve` began with an empty store. The link is now watched with the file, and the log is made again in the folder, as at a start.
   To put the link back instead would have undone the documented way to give up a dead disk.
2. **A restore passed over the log that had survived.** This is the very case for a second disk. `restore` said to run `meshjoin serve FOLDER`, and wrote a unit that does so. That made a new log from the backup,
   whose commits were then the later, so even a belated `--commit-log` set the real one aside. A deployment's backup now notes where its log is. `restore` links to it if it is there and no other folder uses it,
   and otherwise says what to do.
3. **With the second disk not mounted and the store gone, `serve` began anew,** and its empty store then outranked the real log. `init` always makes a store, so it now refuses. A start without the log's folder said only
   "No such file or directory", and now says how to go on.
4. **A backup left out every file named `base.*`,** such as `base.example.org.pem` or `base.key` for HTTPS, without which the restored base cannot start. And it took in a torn copy of a log whose disk was mounted inside the folder.
5. **A flipped bit in a column's name in the log's schema** raised `UnicodeDecodeError`, which did not count as damage. The base could not start, though the store was whole.
6. **A backup of a running base could call a sound store damaged:** 23 of 11,835, at this rate of checkpoints. It read the `-wal` and then the file's header, and a checkpoint came between. A misfit now counts only if a second look finds the same: 0 of 6,960.
7. **A change that was confirmed just before a kill was lost with both copies,** which `26dd028` put back. See the handshake, below.

One test of upgrades failed once, with "this needs a valid token". Until the resumed run had rewritten `api.json`, it asked at the port that the fixture names, 42773, where any other base may be listening.
That is the cause by reading, and was not reproduced. It now asks only at the port that it gave the run. Its assertions are the same.

A wrong guess: two windows stayed incomplete for good after the emulator was killed. That was taken for a fault of the restore, but they were so before it, and are those in which the nodes had no power.

## Verdicts on the changed tests

| tests | verdict |
|---|---|
| The handshake with the emulator: `test_a_change_that_was_confirmed_just_before_a_kill_…`, `test_a_change_is_confirmed_only_once_…`, `test_the_base_can_be_read_while_…` | **Weaker.** The first kept its body, so alone in its file it went from losing every copy to losing one. With both it failed. The handshake is back, and so are the other two. Now only a call that itself changes the catalog waits, so `Host.look` is not needed. The first has both cases |
| `test_unconfirmed.py`, `test_no_change_is_confirmed_on_a_look_alone` | Rightly gone. A reader is shown only what both copies hold, and the replacement proves that from the log alone. What remains: a reader can see a change a moment before its author is answered, and a kill and the loss of both copies in that moment take it back |
| `test_store_disturbed.py`, which drained until 1,000 s | **Slightly weaker.** The earliest loss, at 200 s, used to earn time until 800 s. It is now 800 s. Otherwise stricter: no outage, no excused violation, and the same reports |
| `test_ledger.py`, with no Hypothesis deadline | As strict. The 200 ms was the library's default and no promise. The strategies, the number of examples and the assertions are the same |
| The five cluster tests that name their replacement | As strict. Without the name, they would test a machine that is never taken. An unnamed one has three tests of its own, two of which were expected to fail. An empty machine at another's address is still tried unnamed |
| `test_file.py`, `test_bad_news.py`, `test_run.py`, `test_store.py` | Stricter: a right answer where an error would do. Refusals are still tested with no log. After a failed sync, "no notice" replaces `require_sound`, and a start reads a small store whole |
| Those that now call `lose_every_copy`, and the reader of a restored store | As strict. The old wait for a reader was itself a limit |
| `test_replanning.py`, `test_earlier_run.py`, and those that leave out the flash's label | As strict, or stricter |

## Still open

**`sibling-store-displaces-the-log`.** Two folders of one deployment have both been served, and one's store is put in the other. The later copy wins, and the other is kept as `.replaced`.
From the two files alone, that looks just like a leftover from before a rollback of both, which must give way by itself. To tell them apart takes a third witness in the folder, as a run has in its legs.
By the code, a run checks its legs against the store before it recovers, so there only a foreign *log* displaces anything, and the run is then refused.

Seen by reading, and not tried: a start on a store whose first page gives an I/O error is refused, and not rebuilt from the log. While a change waits for room in `resume.log`, previews wait behind it.

Not checked: a real power cut, stores over 16 MiB, `fc189c9`'s runs, a serial port, the wall clock, and a real cluster.
