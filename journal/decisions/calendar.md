# Giving `ts` a date

**The problem.** `ts` counts from the run's start. The guide advised `epoch_ms(ts)::DATE`, which was in January 1970, so a filter on 1 March 2026 gave complete,
empty windows in heavy rain. And an import started on the hour before its first reading, so six-hour windows moved with the file.

`ts` itself stays relative: nodes, the wire and stored runs rely on it. `Settings.start_unix_ms` carries the origin to the base.

## In SQL

| option | outcome |
|---|---|
| a column `time` in each sensor table | changes `SELECT *`, takes a name that users have, and leaves `epoch_ms(ts)` wrong |
| rewrite `epoch_ms(ts)` in the text | must follow `ts` through aliases, subqueries and `max`. It renames result columns and moves the places in errors |
| typed macros in place of `epoch_ms` | tried. 9 of 39 trial expressions that worked before no longer bound: DuckDB cannot choose an overload for an aggregate, a window or an alias |
| **one untyped macro, whose constants take their type from DuckDB's own answer** | each of the 39 binds exactly when it did before |

`to_timestamp` has the same fault and the same fix. `epoch_ms` of a timestamp is the inverse, or else `ts >= epoch_ms(TIMESTAMP '...')` would match nothing, as silently.
A count from 10^12 ms is taken for Unix time, so queries that added the start by hand stay right. The price: a Unix time before September 2001 needs `make_timestamp_ms`.

No rule lowers these calls, so no node's filter can disagree with the base. A mesh with no calendar has no macro. The verifier has macros of its own, written another way.

## Starting at midnight

It puts windows on the UTC clock with no change to the protocol, but the mesh now idles from midnight to the first reading. For 60 nodes, one query and 20 minutes of data:

| | processor seconds to simulate | frames | days of battery |
|---|---|---|---|
| data from 00:15 | 7 | 10,402 | 612 |
| **data from 14:15** | 104 | 153,077 | 599 |
| the same, with every node paused from 00:10 to 14:00 | 10 | 13,902 | 598 |
| the same, with every node switched on at 14:00 | 9 | 11,050 | 515 |

Switched on late, nodes miss the survey of links, which is tied to time 0. The pause is cheap, but it would put a fault in every import, and make its first windows depend on
recovery from an outage of the whole mesh. Neither was taken. To submit the queries late saved only a quarter, on one node, since the base's own step is most of the cost.
The right fix is a mesh that can begin at any time, with its survey counted from then. That changes the protocol, and is not built.

A live run would have waited those hours in real time, so it now hurries through all but the last 15 minutes of a warm-up: 14 hours of one node took about 200 s.
