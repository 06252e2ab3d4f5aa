# Two sets of independent checks, before and after the listed bugs were mended

Each check was by someone who had not written the code, on the real programs as separate processes. Each find was repeated, and passed with its trigger left out.

| code | part | new bugs |
|---|---|---|
| `a52fd728` | the core; clients and connectors; the operator's tools | 8; 11; 5 |
| as the fixes came in | those to the store and standbys; to the API and the importer; to the core | 6; 8; 2 |
| `474dc8f5` | the core; clients and connectors; the operator's tools | 2; 4; 10 |
| `474dc8f5` | the fixes to alarms and the console | 7 |

So they have not run dry. Several finds were made by a fix: a rule for repeats took a new change for one, a new version of the store stopped three bases for good, and a new version of the packets lacked its gateways'.
At `a52fd728`, the records broke 28 promises, kept 37, and did not reach 82. [The manual](../../docs/checks.md#the-latest-result) has the later verdicts.

## What held at `474dc8f5`

| trial | size |
|---|---|
| a run of 900 nodes | 40 queries, five faults, 678 reports, 205,674 rows |
| a run of 40 nodes | 75 outages, a full disk, and resumes |
| about 50 deployments of 14 nodes | 28,000 reports, with changes of text, table and fleet, questions, faults and restarts. Five of the first 12 left a retired gauge out |
| three machines, twice | 24 and 30 nodes. The checker flagged alerts that had not ended, since it does not know that they now fire for six minutes. That was confirmed as the cause in the longer record only |
| MQTT over TLS, and HTTPS | 1,306 reports in order, through proxies that cut, garble and stall, and kills of the base |
| a serial wire with bit errors | 4,563 windows through 880 broken sessions. This says little of deadlines |
| backups of several bases | none of the 162 that exited with 0 was stale |
| retention | 160 emulated hours, with a backlog, a total of four days and an upgrade |
| receivers | 28 kills of the base in four runs, and 14 failovers in a fifth, with a real Alertmanager |

A third record of three machines ran at a load of over 1,500, on a saturated disk. Its rows were exact, but 88 reports were late, and the alerts of 19 alarms never ended. Neither was traced.

**Not tried.** Totals of over a day under faults, forced strategies, the loss of both copies, failovers together with revisions of alarms, real systemd units, and leaps of the clock.

## After the next fixes, at `2618e81b` and `dfb998aa`

A drill of three machines lost, repeated and altered nothing that was confirmed, in 453 faults of one machine at a time: 206 old disks or parts of one, 105 replaced machines, and 142 full disks. There were also nine restores of the whole.
All 255 backups that exited with 0 were restored and started, and matched the record, of whose rows a sample was compared.
In 48 failovers, aimed at every 1.5 s of the round and half with a gateway down, none of 1,255 windows was late. The latest took 44.1 s, at a load of 120.

It found seven more bugs, and a check of admission and the verifier four, of which three were made by the fixes. A short check of the mends to alarms found two more. The mends of the others, and the later changes to links, to the base's loop, to leavers, to restores and to the importer, have had no independent check.

## What the fixes cost in time

`meshjoin simulate` ran at `a52fd728` and at `66b82187` in turn, three times each, on an idle machine. The fixes were timed only together.

| scenario | before, median and range | after |
|---|---|---|
| `--preset small --seed 71` | 8.9 s (8.7 to 9.2) | 10.1 s (9.2 to 11.4) |
| `--preset storm --nodes 250 --seed 72 --warmup-s 300 --duration-s 600` | 23.3 s (21.6 to 25.5) | 25.4 s (23.1 to 29.3) |

## Changed tests

A review of the tests that the fixes had changed found two that were weaker than they need be: the limits of the lost gateway's story, and the swarm's checker of alarms, which passed a made-up duplicate.
Four more had lost a demand: on when an alert ends, on CAP's status for an earlier release's alarm, on the sandbox's own breaking of ties, and on a repeated removal of a map layer.
All are restored, but for the demands on an alert's end and on CAP. It accepted that the README's 700 words now leave out its known issues, and that a page keeps a typed token until it is reloaded.

## Leads that nobody followed

- `standby lost` refuses a machine that is frozen but still accepts connections. Switching it off ends that.
- A backup of a stopped base holds the folder's lock for a moment, and a `serve` that starts then exits. A backup fails if the log's disk is read-only.
- A restore can link a stale log that was moved while its disk was not mounted.
- `node` and `ts` gain no place or time through `UNPIVOT`, or through an alias that is used again.
- A replacement API process reads the HTTPS certificate anew, while the others keep the old one.
