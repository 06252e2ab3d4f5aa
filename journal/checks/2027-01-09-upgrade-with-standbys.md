# Three bases of `a52fd728` were upgraded, in turn and all at once

`python -m tests.support.rolling_upgrade a52fd72` founds three bases and their members of etcd with that release, on one machine and the wall clock. With four emulated nodes it waits for reports, and adds a user, an alarm rule and a table. It then puts the present code, here `6c7a8a47`, on each machine. The store's version rose on the way.

| order | result |
|---|---|
| the standbys, and then the active base | The old base still confirmed a request after each standby. `standby status` was well 7 s after the last machine started |
| all stopped, and then all started | It was well after 9 s |

In both, each base then had every report, row, table, user and rule, and a new window came complete from the upgraded nodes. Each order was run once, with no fault.

Both runs were lucky: with [a last commit that no store has](../bugs/store/upgraded-standbys-never-serve-again.md), no base served again. `--fixture` saved such a state for the suite.
It takes the fixed ports that etcd's data names, and its queries are paused so that it does not age. An upgrade in turn needs the old code, so run that by hand before a release.
