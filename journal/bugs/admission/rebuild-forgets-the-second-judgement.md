# A change of the fleet let a query that fitted only the map run on unjudged

**How it showed.** Over half of the nodes were slow to say whom they hear, and a battery was noted meanwhile. A query that is otherwise refused at 132 s then ran on, with no warning.

**Found by.** An independent check, by reading.

**Cause.** Only the desk's memory held which queries awaited their second judgement. A base that was built again, and found any hellos in its store, took them all for judged. And it knew them by their plans, which a renewal changes.

**Fix.** It knows them by name, and saves the names in the same commit as the hellos. A store with no such list is read as before.

**Test.** `tests/base/test_judging_across_lives.py`. Its crash held before the fix too.

**Cost.** One more small row in each round's commit. A text that has been renewed counts as a replacement, so it runs on with a warning, and is not refused.
