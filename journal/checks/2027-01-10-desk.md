# Marks, the archive and rehearsal, with the other features

An independent check, from `549c8559` on. It had 50 minutes and two or three cores of a machine whose load was about twice its cores, so **no deadline was judged.**
It aimed where two features meet, and added P187 to P199 to [the list](../../docs/promise-list.md).

## What was found

| | what | how | now |
|---|---|---|---|
| 1 | **An all-clear rested on a window that was marked as bad.** An unknown alarm has each window examined as it ends. A mark that came after that was passed over, so one later window was enough | reading, then a story | mended: the calm's marks are compared again when it clears |
| 2 | **A deleted or damaged file of an earlier day was not made again** until a restart, and counted as home while the logs wrapped. The test had harmed only the day that was being written | reading, then a story | mended: sizes and times are compared every five minutes. A bit that rots in an old day's rows is still not seen |
| 3 | **A rehearsal missed the first and last storms of a `tips_only` table,** since its span ran from the first tip to the last. And a lost span passed for dry | reading, then a story | mended: both go by the files' coverage |
| 4 | After a change of the fleet, takeovers were cold, with a `KeyError`. The beliefs' parts had been listed after a step, and included a monitor's searches | three times in the second record | mended |
| 5 | `verify` faulted a retired station that was rightly named as `marked` | a story, and one drawn story | mended |
| 6 | Any mark costs a station its past in a total that outlasts its log. In one of two days, a mark of an hour left a `hole` of 8.6 hours, even once undone. Its panes are in the store, but under the old block | a story | open, as `mark-gaps-a-long-total`. No row is false |

## What held

| | method | result |
|---|---|---|
| one base | 23 nodes as processes, three of them gateways, with drifting clocks, for 13 minutes. 27 faults, among them four kills of the base and a restore. Four changes of the fleet, 13 edits of marks, two archives, and the usual clients. DuckDB worked out the truth from the marks as they were confirmed | 292 windows, 12 all-clears, 60 exports and 386 rows of the archive were right. The marks came back after the restore. The last reading back failed, by a fault of the recorder |
| two bases and a witness | The same with 19 nodes, under 37 faults of machines, etcd, gateways and nodes, with three emptied stores or disks | 278 windows, 15 questions, 11 all-clears, 147 exports and 459 rows of the archive were right, but see 4. Alertmanager showed `brief-alarm-fires-on` |
| the same, after the mends | At `1afc8029`, for nine minutes, under 30 faults | 130 windows, 8 questions, 4 all-clears, 95 exports and 191 rows of the archive were right. All six failovers were warm, four of them after a change of the fleet. The checker's other complaints were its own: a shelving that was rightly refused, a flood that a revision raised, and a gateway whose neighbours were cut off. Alertmanager's five open alarms were taken for that known issue, and not traced |
| drawn stories | 64, of nine nodes in virtual time, with 463 edits of marks among faults, wipes of the base, retirements, moves, new texts, zones and queries over reports. `verify` judged 6,317 reports. An oracle of its own judged 87 questions, 93 all-clears and 14,569 rows of the archive | One showed 5. Two retired a node and then wiped a run's base, which the API does not allow |
| the archive | Stories: false times both ways, readings dated late, a log that wrapped, an archive set after retention, newcomers, and wide and NULL columns | A span that was home had all that the log vouched for, and each total that was `complete` was exact |
| rehearsal | Twelve fresh seeds of drawn floods, against their runs | The same 105 alarms |
| lost marks | A snapshot or backup was put back, and the base stored its old marks again before the gateway returned | The newer mark came back |
| backups | A chain of three from a base under faults. A backup of `cdc81c10`'s run, restored, backed up with `--since` and restored again | The chain restored. Every row of the release's store was there |

Wrong guesses: that a slow probe's marked reading would clear an alarm after the mark's end (a calm spans its period); that a sum would overflow its decimal in a file; and that an archive would take a span that retention had removed for empty.
The first two records each had one window that its checker called unowed. Both were an old text's last, which ends with the first of a shorter one that [began at once](../../docs/queries.md#beginning-at-once).

## Changed tests and models

| change | verdict |
|---|---|
| `lab/alarms.py` gives `covers = true` to bands, and to all unusual SQL since a saved trial failed | **It was weaker.** The failure was as designed, and no excuse was added, but every such text lost the default for the sake of two. Of 63 that a small mesh can run, only those two differ, and only above their bands. `tests/lab/test_unusual_all_clears.py` now demands that. The default still does not meet those texts under faults |
| its excuses by `lost_ms` | As strict, for the new promise. Both concern only endings from before a loss, which no store had before. But the swarm does not demand that a told flood stays untold: only the stories do |
| `_stores_ended_ms` in the export of a deployment | **Weaker.** Any epoch now excuses lateness, so a base that lost commits by its own fault gets only a note. The test that kills a deployment's base now demands that there is no such note. The others do not |
| the tests' cable waits in 20 steps | As strict: the same second, if the process runs |
| `verify/epochs.py`: not lost until due | As strict. It spares only a window after the wipe and the last report that is not yet due, as the check of deadlines does |
| the crash in `test_wiped_alarms.py` lasts 465 s, not 455 | A fair replacement: in the gap the base told the flood, so the story's premise was false. The told case has its own test |
| `test_replanning.py` uses texts with a subquery | Narrower, by design. That a plain text was never misplanned rests on 2,780 drawn ones |
| `lab/desk.py` retires nobody if the base is wiped | Right. A run refuses changes of the fleet, and this check's stories failed in the same way |
| `test_timed`, `test_pools`, `test_congestion`, `test_scheduler`, `test_open_attacks`, `test_false_all_clears` | As strict or stricter, by their differences |
| the tests of loans, bursts, turns, hidden senders and covers | Only their authors' accounts were read. `test_turns.py` is new, and shows a gain only with the wider tuples that it was given after it failed |

## Not checked

Deadlines and energy. Any mesh of over 23 nodes, and marks on the sampled radio. P193, P197 and P199, and the refusals of P198. P195 beyond those 63 texts.
Rehearsal on imported files, the console, and FEWS's flags. A deployment of `cdc81c10`, as against a run. Marks with water days, or on a table of several columns.
