# A fourth set of independent checks

Each was by someone who had not written the code, on the real programs as separate processes.

| code | part | new bugs |
|---|---|---|
| `89b633a7` | the core; clients and connectors; the operator's tools | 1; 5; 6 |
| `89b633a7` | the fixes that had had no check | 2 |
| as the fixes came in | those to alarms; to stores and starts; to outages | 4; 5; 0 |

The check of the core made a record of 900 nodes, with 11 outages, 632 reports and no false row. By its own records 12 promises were broken, 31 held, 40 held in part, and 64 were not checked.
It reached the 22 that [the last check](2027-01-09-more-bugs.md) had not, most only in part.

Of the combinations' seeds 70000 to 70999, at `f1ceb7af`, seven failed. Six hold now. In 70686 the checker wants a gauge that rebooted in the window to be in `no_reading`, which P2 forbids.

No fix was timed, and the days were not measured for the changes to repair. Changed tests were reviewed only up to `9981ec86`.

## Work that is only in the history

- `a0a7f056` and `a949ef70` mend repeats after a wipe, and record five attempts that failed.
- `97145473` mends the two open faults of the wait for gateways. It came too late for a full run, and changes a test's timing.
- `00b29cc5` is a failed attempt at `verify-blames-old-reports`.

## Leads, with no test

- Hard seed 9400027 reports windows from before a wipe 385 s late, after a rollback, a wipe and a crash of the base. [Since mended](../bugs/lateness/afresh-windows-have-no-deadline.md).
- Ties are admitted between the parts of a `UNION`, under `EXCEPT`, and with `GROUP BY #1`. [Since mended](../bugs/answers/set-operations-hide-ties.md).
- An alarm's `since` stays late after earlier windows are revised. A lapse of a NULL column can be lost while its subtotal arrives.
- `verify` faults the pause of a query that objects to a returning change of the fleet. [Since mended](../bugs/verify/verify-blames-a-forced-pause.md).
- An upgrade gives totals over several lookup rows new blocks, so they may lose panes that are older than the logs.
- Twice under heavy load, a standby stayed `absent` for 120 s after a start.
- `test_a_change_that_would_put_it_off_is_refused_until_then_even_after_a_restart` has lost its case of a restart with no gateway, and has gained a wait of 6 s.
