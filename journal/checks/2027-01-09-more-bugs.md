# A third set of independent checks, and checks of their fixes

Each was by someone who had not written the code, on the real programs as separate processes. Each find was repeated, and passed with its trigger left out.

| code | part | new bugs |
|---|---|---|
| `ae9edbaa` | the core; clients and connectors; the operator's tools | 9; 10; 13 |
| `ae9edbaa` | the fixes that had had no check | 7, of which one is also among those 13 |
| as the fixes came in | those to stores and standbys; to alarms and answers; to the radio, admission and outages | 9; 6; 4 |
| `2a25fee0` | the mends of those | 5 |

So they have not run dry. The kinds that came most were a clock that is wrong at a start, a new `commissioned`, plans that were compared by their form, and alarms whose place or sources change.
About a dozen of the later finds were made by a fix. [The manual](../../docs/checks.md#the-latest-result) has the verdict on each promise: 50 were broken, 31 held, 44 held in part, and 22 were not reached.

## What held at `ae9edbaa`

| trial | size |
|---|---|
| a run of 900 nodes | 40 queries, 11 outages, 717 reports, 257,023 rows |
| four runs of 40 nodes | path, centroid, region and filter-only, with signals, a full disk and resumes |
| 21 drawn deployments | two of over 30 emulated hours. Four were cut short |
| three machines | rows and deadlines held. 28 alerts had not ended, and three events were flagged. Neither was traced |
| receivers | a webhook, a broker, mail and a real Alertmanager, through 22 failovers with late alarms |
| HTTPS with a named user | the console, a watch and a writer, through six failovers |
| installs | a wheel, a git URL, and `make run` with 100 nodes |
| retention | 111 emulated hours, with totals of four days |

## After most of the fixes

At `5c3aa837`, the independent referee passed `tarrow` and `totals-chaos` with the new seed 2709, at 577 and 292 days. The README's days were measured there too.
Of the 88 cases that showed the release's bugs, 86 held. The other two rely on `keep_days` being set by default, and could not be set up.

`meshjoin simulate` ran at `ae9edbaa` and at `5d43f68e` in turn, three times each, on an idle machine. The fixes were timed only together.

| scenario | before, median and range | after |
|---|---|---|
| `--preset small --seed 81` | 8.9 s (8.8 to 9.3) | 9.9 s (8.8 to 10.1) |
| `--preset storm --nodes 250 --seed 82 --warmup-s 300 --duration-s 600` | 20.1 s (18.7 to 21.4) | 21.0 s (21.0 to 21.2) |

## Changed tests

A review of every changed test, up to `50aec0fe`, made 30 remarks. Most were about [stand-ins](../decisions/stand-ins.md): two deleted tests still failed, and the verifier and the clients' checker had lost demands on time, order and repeats.
Several known issues had left the list when they were only narrowed. Their authors then restored those tests and entries. A second review, at `46c17568`, accepted four further changes, and found these still weaker:

- `meshjoin verify` takes the base's word for what readers have asked for after a wipe, and sees no stand-in.
- It excuses a dead sensor under a true constant that it cannot reduce, such as `WHERE 1`.
- One test of `tests/service/test_lost_fleet.py` reads some of its expected times from the product.
- A new test of a report in a wipe's last second became an expected failure, when an older test's demand was restored.

The last changes to the tests of alarms have had no review.

## Leads that nobody followed

- After an upgrade from a release before `a52fd728`, a few old reports give their rows in another order. For `8add9a9` and `b00b891`, it was not confirmed that only the order differs.
- `init` and `serve` print nothing when a query of `queries.sql` is refused. `query list` has the reason.
- A member of etcd that has paused keeps a dead machine's last report, and might wait for it. Seven tries did not show that.
- Behind a proxy that takes every connection, a member never sees a machine as away, and the temporary tokens are never renewed.
- A query that is already too dear passes any growth of the fleet.
- Two drawn deployments had gaps that were too wide, or named a probe needlessly.
- By reading, a mail that gathers three floods of one place leaves one of them unnamed.
- By reading, a rule can join two showers after a wipe, and its count does not reach into an earlier text.
- To shorten an alarm's window leaves the start of the old one unwatched.
