# A sixth set of independent checks

Each was by someone who had not written the code, on the real programs as separate processes. They have not run dry.

| code | part | new bugs | of those, caused by a fix |
|---|---|---|---|
| `97919a6d` | the core; clients and connectors; the operator's tools | 1; 8; 6 | 0; 2; 3 |
| `294a90cd` | the fixes to orders, totals and imports | 5 | 4 |
| `d8a72e7e` | the fixes to alarms; to orders again | 3; 2 | 1; 2 |

Two of the 25 are open: `verify-blames-a-snapshot` and `skip-clears-a-run-of-readings`. The worst was [a false total that passed for complete](../bugs/answers/newcomers-overwritten-past-passes-for-complete.md).
Six of the twelve that fixes caused came of admitting more orders. A rule that gives a query the benefit of the doubt must not be used as a proof.
At `d8a72e7e` the scripts of the first 20 were run again, and only that of the open one failed.

## What held at `97919a6d`

| record | size |
|---|---|
| 38 deployments, with drawn SQL, changes, faults and upgrades | 35,178 windows |
| two runs under 165 outages | 2,274 windows. Losing both copies of the store changed 27, as is known |
| twelve deployments with alarms, under 557 cuts and 40 faults of the base | 19,275 reports and 10,097 events. No page was false |
| snapshots, backups, better copies and upgrades | 5,988 reports |

One checker flagged 200 namings, of which 11 were traced, all to a wrapped log. `verify` passed that run.

## Other runs

| what | code | result |
|---|---|---|
| the release's 37 cases of alarms and formats | `d8a72e7e` | All hold |
| its other 51 | `5d034e35` | 50 hold, two of them once `keep_days` is set, as it no longer is by default. One showed [a stalled loop](../bugs/api/cap-readers-hold-the-loop.md), now mended |
| the referee, with the new seed 5772 | `d8a72e7e` | `tarrow` and `totals-chaos` pass, at 578 and 269 days |
| 100 small seeds from 9601000 | `d8a72e7e` | All pass |
| 100 with `--gateways --odd`, from 9600000 | `d8a72e7e` | [One is late](../bugs/lateness/trial-9600084.md), and [one raises an alarm too soon](../bugs/alarms/revision-joins-two-matches.md). No row is false |
| the full tests, [now that they clear up](../bugs/emulator/tests-fill-the-disk.md) | `848a19c4` | Their files peaked at 3.2 GB, sampled every 30 s, and 0.2 GB were left |

The fixes since `97919a6d` were not timed against it. None changes the frames of a run whose logs are whole.

## After the last fix

A short check at `e40245a1` found two more, which are open: [a hidden tie](../bugs/answers/join-on-an-expression-hides-a-tie.md) and [a flood that is raised twice](../bugs/alarms/split-flood-is-raised-twice.md).
Its records of 1,686 windows and 1,639 events had no false row. It tried the last three fixes to alarms, which held. It had no standbys, upgrades or lost stores.
The fixes to audit lines, long totals under retention, renumbering, a stop during the start and the CAP feed were only read independently. Those to overwritten logs and to digests had only their finders' scripts.

## Leads, with no test

- In that last check, 14 of 578 floods were told twice for causes that were not traced. Most followed a lengthened window.
- A dormant probe's stored count of skips may outlast restarts, and add to a much later skip.
- One window whose skips cannot be counted forgets that a sensor's skips had doubled, which may allow an all-clear.
- Lengthening an alarm's window pages again for a flood that was told. An earlier flood in a replaced text's last window merges with a later one.
- `backup` of a stopped base on a read-only disk exits with 2.
- When three bases returned after a restore elsewhere, a user who had been removed meanwhile could load a table until a gateway connected. It was seen once.
- In one upgrade, `verify` said that a reachable node was named.

## By promise, at `97919a6d`

| result | promises |
|---|---|
| broken by a bug that has since been mended | P6, P8, P9, P18, P19, P27, P49, P60, P69, P79, P81, P92, P117, P124, P142 |
| held | P2, P4, P7, P10, P12 to P17, P20 to P23, P28 to P32, P34, P40 to P42, P48, P53 to P56, P58, P61, P62, P66, P67, P70 to P72, P77, P78, P83, P87, P93, P135, P141, P144 |
| only a part was checked, and held | P1, P3, P5, P11, P24 to P26, P33, P39, P43 to P46, P50 to P52, P57, P59, P63 to P65, P68, P73 to P76, P80, P84 to P86, P88, P89, P91, P95, P96, P99, P102, P105, P108 to P112, P114 to P116, P118 to P123, P125 to P128, P130 to P134, P136 to P139, P143, P145, P146 |
| not checked | P35 to P38, P47, P82, P90, P94, P97, P100, P101, P103, P104, P106, P107, P113, P129, P140, P147 |
