# Changing the fleet: a first build, which is not merged

Commit `72b91dfd` and its parent add and retire nodes while a deployment runs: `meshjoin node add|retire`, and `POST` and `DELETE /nodes`.
Its answers were right in every test. It is kept out because **on a large mesh one change costs as much as three whole runs, and breaks "on time".**

## The problem

Readings and evidence are stored by a node's index, and a listing's rows are made again on demand. Two short cuts give wrong answers. To append a node, and say that it had no readings before,
changes the published rows of any listing that joins `nodes`. To retire a node by vouching for its silence is false while it still runs, as the mesh goes on merging its readings into totals.

## What was built

- A change is a version in the same sequence as lookup tables, under the name `nodes`, so the store needs no migration. The fleet is every station that there has ever been. To a text that is bound
  to one version, the others are *absent*: they are in no table, not in `nodes`, and not in the directory.
- The base commits the change, answers, and starts again in the same process, since its arrays are sized at the start. The gateway keeps the mesh going. At every start it renews
  each text that is bound to an earlier fleet, as for a new table. So a kill between the two steps does no harm.
- The mesh runs only texts of the present fleet. An earlier one finishes its windows by requests.

`tests/service/test_fleet.py` there adds two nodes and retires one, alive or dead, under six queries, of which two join `nodes`. It checks every window's rows against DuckDB over the fleet that was in force.
Another test does it with real processes. Three saved trials have the same frames.

The trap that was met: the completeness check took each block's join from the planner's cache, which is of the present fleet. The test fails without that fix.
It still passes if old texts are left in the mesh's plan. That exclusion rests on argument alone (flags would include a new node's matches), and needs a test of its own.

## What it costs

One gauge is retired, with the base away for 5 s. Virtual time, one seed, and the ten minutes that follow:

| | radio J: a restart alone | with the change | windows incomplete at first | latest report |
|---|---|---|---|---|
| `creek`, 60 nodes | 3.0 | 6.9 | 0 of 90 | 9.2 s |
| `front`, 900 nodes, at 1,010 s | 52 | 597 | 14 of 702 | 59.4 s |
| `front`, at 1,910 s, in its storm | 51 | 627 | 105 of 702 | 59.4 s |

All were complete in the end. But no node was cut off, so those first reports named nodes that they should not have.

The first guess was that the requests for old texts were the cost. They are the smaller part. At 1,010 s there were 42,839 chunks of the plan, each a broadcast, over 159 s, against 5,743 dispatches and 6,584 replies.
The directory is the plan's first record, so any change to it rewrites the whole plan. The incomplete windows ended 40 and 70 s after the change. They were of old texts, whose batches
were still arriving under the old plan, and which the new base no longer recognised.

## What is left

1. **Let the directory grow by appending:** a record that adds sources at the end, and one that retires some, with their cells of each column. That changes the radio format, and belongs with zones.
   A new text in a static column shifts the codes of `query/statics.py`, and so rewrites that column and its predicates. Give new texts codes that leave the others alone.
2. **Go on reading the old edition** for old texts: `Controller._recognise`, with a `Workload` of their fleet. Hand over only when the new plan has had time to spread.
3. A renewal is not judged by admission, and a text that can no longer be planned would stop the base from starting. The answer to a change should state its first windows, as a table's does.
4. A retired node is hidden from `status`, but health still watches it, and routes may use it. A question about the past sees only the present fleet, so it lacks a retired node's readings.
5. Not begun: to move or replace a node (a new row for the same index), a new sensor table, a new battery (a date for each station), and the verifier's view of all this.
