# A check of the fixes to logs and to changes

An independent check of about 25 minutes, of the changes since `9ef89c69` to the nodes, the base's evidence and repair, paused totals, and the planning of tables, marks and the fleet.

## What it found

Four ways in which readings logged without the time were still [never dated](../bugs/store/undated-lives-that-were-passed-over.md). Two were shown on a deployment's real processes and are fixed. Two are open.
It found no wrong answer, no duplicate and no false `complete`.

## What held

Each was run once.

- **On real processes,** with drift: 13 loads of a table, 12 marks and undoings and four changes of the fleet, one a theft, from three clients at once, across a `kill -9` of the base. Every window had the table, mark and fleet that the answers had stated.
- **In virtual time:** 14 nodes that rebooted twice together while cut off; lives of five seconds; a pause within a life; a wipe and a rollback of the base before the verdict; subtotals and digests over two such lives.
  A paused total kept a lost gauge's subtotals through a retirement, a new battery and a second pause.

The changes to RAM, to the ration of answers and to the spreading of the plan were only read.

## The changed tests

- The two stories that now begin with a wipe asserted a loss that is no longer right. Their assertions are unchanged.
- The tests that call `every_table_version`, or give `KeptPlans.read` a function, compare what they did. The test of an outdated load is stricter.
- Changed with no note: a renamed field in `test_changes_in_a_row.py`, a renamed test in `test_timed.py`, a stand-in's new method in `site_changes.py`, and an expected failure in `test_moved_joins.py` that is now an assertion. None is weaker.
- `verify`'s bound on stamps was outdated for a life that is dated later. But it took any doubted reading of a life out of reach for one, and then excused holes and the outages' length.
  A later life never states a doubt under 4 s, so it now requires that. A life that dated itself with such a doubt still passes for one. Its stamps are held to that doubt.
- As before, `verify` accepts that a life out of reach is never dated, if its hole is named. So the swarm cannot find these losses.

## Leads

- A power cut while a node dates its own life, newest first, leaves an undated run that no boot follows. From reading, that is never dated.
- A node passes over the whole of a run that the base refuses, though only one of its lives may have been heard.
