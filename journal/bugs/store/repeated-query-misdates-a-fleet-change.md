# A repeated query put off a change of the fleet that came back from a gateway

**How it showed.** After a restore, an operator repeated a query before the gateway had connected. A lost move was then dated at that query, so the windows between had the node at its old place.

**Found by.** An independent check.

**Cause.** The change was dated no earlier than every query and table in the store.

**Fix.** It keeps its own time, unless something really stands in the way: a report, or a later table, change of the fleet or stop that bears on a text which it renews. The notice then gives both times.
So a version can now be dated before an earlier one that changed nothing for those texts. `meshjoin verify` objects to a table that is taken up early only if the text reads it.

**Test.** `tests/service/test_lost_fleet.py::test_it_keeps_its_time_whatever_else_has_been_repeated`. The test after it shows what is still open, as `returned-change-waits-for-a-later`.

**Cost.** None.

**Tried and failed.** Tables and the fleet share one sequence of versions, so a text cannot have the new fleet with the old table. To put the lost change below the later versions was worked through. That would change what a version means to the texts that are bound to it, and to every cache of the API.
