# The last record

An independent check. No record had had 900 nodes together with gateways, standbys, alarms, marks and changes of the fleet, and 27 promises had never been checked.
So the recorder that earlier checks had kept outside the repository was rebuilt as `tests/outside/deployment/`. [The manual](../../docs/checks.md) has its method, and the result for each promise.

## Every attempt

The machine has 32 cores, and was never quiet. A pilot with the old recorder was stopped after six minutes, unjudged, and seed 13 was started again after a minute with wetter soil.

| seed | commit | nodes | highest load | windows | broken, besides `brief-alarm-fires-on` |
|---|---|---|---|---|---|
| 11 | `e6619674` | 60 | 201 | 280 | P180. Seven reports were read up to 1.6 s late. The recorder's marks were malformed |
| 12 | `e6619674` | 900 | 219 | 302 | P180, P15 and P40. One report was 1.5 s late. Its joins had no rows, as no probe was wet |
| 13 | `0d478fb4` | 900 | 73 | 332 | P180. At one window end, amid three failovers and a partition, up to 244 reachable nodes were named `late` |
| 14 | `463538e1` | 900 | 94 | 274 | P180. One report was 0.4 s late |
| 15 | `7565bfd1` | 900 | 142 | 343 | 14 reports were up to 9.5 s late |
| 16 | `7565bfd1` | 40 | over 100 | 315 | Nine reports were about a second late. One traceback |
| **118519** | `bd0061b8` | 900 | 108 | 356 | nothing |
| **118520** | `bd0061b8` | 900 | 108 | 743 | nothing, but see the last wrong guess. Options: `--gateways 0 --queries 40 --warmup-s 240 --faults-s 420 --calm-s 260`. The emulator refused one of its 30 faults |

Every late report followed a kill of the active machine 48 s after the end of a window that waited for silent wires. The last two records had three such kills.

## What was found

| what | now |
|---|---|
| A standby shared its answer to `/status?since=` as the whole status. So another client saw none of 900 nodes (P180) | fixed |
| While one gauge was marked, a move of another made a query over its totals name all 298 as holes, for good (P15) | fixed |
| A gateway's loss of power made the active base give way for nothing. A base that stood down printed a traceback from its listener | both fixed; the first one's cause was inferred |
| After a takeover, each level of queries over reports costs 1 to 2 s more than the reserve allows (P94) | open, as `takeover-makes-derived-reports-late` |
| Under 20 failovers, an ended alarm fired on for 9.5 minutes, not 6 | added to `brief-alarm-fires-on` |

**Wrong guesses, all in the oracle.** It took a mark's `made_ms` for the moment from which it counts. That is the time of the request, and the promise runs from the confirmation.
So it called rows false in seed 13, and again in seed 118520, where planning took 73 s and so spanned three window ends. The audit log and the queries' ids bore the base out. **The oracle was corrected after that record had begun.**
It also wanted an alarm's `since` to move back after its all-clear, and no hole before a chain of queries had begun. It noticed 23 of 23 falsifications of seeds 13 and 118519, once one of them had been made to change every client's copy.

## Smaller trials, at `bd0061b8` and seed 118519

Only the first and the upgrade are in the repository. The others used the commands, and a judge that shares no code with meshjoin.

| promises | trial | result |
|---|---|---|
| P175, P179, P193, P197 | `tests.outside.deployment.absence` | 839 readings in doubt were stated in every report and export. A dead gauge lost 24 s of its total, through a load of 256 rows. The alarm came 79 minutes before the first lost reading. After a restore only the open flood was told again |
| P35, P36 | tarrow: 900 nodes in a storm | 571 days, and 184 J against filter-only's 1,288. Battery nodes found 20% of the matches. Every promise held |
| P47 | 1,629 frames of 80 nodes, replayed or with a bit changed | 1,018 were counted as rejected, and no row was false. The judge objected that the base knew of frames which the log lacks, as an injected replay is not logged |
| P90 | a query on one gauge is added to 240 nodes | With zones 38 nodes sent a beacon and 5 fetched. Without, 244 and 173 |
| P100 | `explain`, on three maps with two filters | With the tables 100 m apart and far from the base, 53 tuples met on one path and none went on. At 700 m, joining at the base was as good. Sizes were not varied |
| P103 | `bench dry --strategy auto --seeds 3` | 640 days, where the README had 638 for an earlier commit. No other figure was tried |
| P104 | a gateway of `cdc81c10` dials | It was turned away, with both versions named |
| P106 | `tests.support.rolling_upgrade cdc81c10` | Each base had all that was confirmed |
| P129 | links lose 50%, and the map says 15% | Four of six queries were refused after the survey, with the reason. At 15%, none was |
| P199 | 70 queries together, and 4,400 bytes of RAM | 62 were admitted, and the peak was 4,400. All their windows were exact |

## Doubts

- In P129's trial the two queries that ran left a battery 97 days of 180, judged by five minutes. It was not traced, and may break P35 on such links.
- At a load of over 100, ordinary reports were late after a takeover too. The known issue names only queries over reports.
- As one base stood down, a process that it was spawning printed `EOFError`. It has no test.
- On 900 nodes a mark or a change of the fleet takes 12 to 70 s to plan, and a failover begins that again.
- Faults ended under five minutes before each record did. P16 held because no window still waited then. How wide a summary's gaps are was not judged.

## Changed tests, since `e6619674`

| change | verdict |
|---|---|
| the rename | No number, comparison or assertion changed |
| `test_turns` had been given tuples of 120 bits when it failed with 40 | **It was weaker.** A real total's have 15. With those, turns lose 13% over 100 rounds, and gain 25% over 1,000. With 40 bits they gain 23% over 1,500. The case of 15 bits is now a test, with the same limit |
| `verify` faults a deployment's lost commits unless they are declared; the swarm gives `covers` to three bands only | stricter |
| the swarm draws no long join of three bursting tables | Narrowed twice, each time after a seed had failed. Both refusals were right by their authors' account |
| `rare-cast-is-admitted` and a part of `unfound-top-clears` became limits | Each still has its test, and a proof |
| `test_together`, `test_headroom`, `test_guards_and_handlers`, `test_range_joins`, and those of decimal places | As strict, for functions that changed |

## The list of promises

It went from 12,400 words to 4,500, and gained P200 to P208. `e6619674` has the long form, with what a record must show for each promise, and the table of withdrawn ones.
