# A gauge that dropped out of the table of thresholds got the all-clear

**How it showed.** A table was loaded without a flooding gauge's row, or the station was renamed. Under a plain join its alarm stayed open. Under a `LEFT JOIN`, a subquery or a join of totals it cleared.
So did the alarm of a `ROLLUP`'s subtotal, when its only gauge was retired, and that of a station which a new text left out by `HAVING`, `CASE` or `QUALIFY`.

**Found by.** An independent check, on real processes.

**Cause.** A place counted as watched unless an analysis of the SQL showed that it was not, and each new spelling slipped past that. It never looked at a lookup's rows, and took a subtotal's NULL for a station's name.

**Fix.** After a change, both texts are run on nine made-up floods, each with its own tables and fleet. A place that the old could give, and the new cannot, stays unknown. That needs no understanding of the SQL. Where rows are ranked, the place is also given a flood of its own.
The first form believed a place for which those runs showed nothing, unless a table had lost its row. An independent check got past that with a band of values, and found that made-up floods overruled a real match.
Now a place is watched only on proof: a real match under the new text, or a made-up one. Otherwise any change of the SQL, of a table that it reads, or of the place's stations leaves it unknown.
Where only a gauge has gone, a subtotal's NULL stands for any station.

**Test.** `tests/base/test_unmatchable_places.py`.

**Cost.** On the loop, once for each change while an alarm is open and no longer matches: as a rule one small query, and [at most eight in a turn](ranked-alarms-never-clear.md). Each may take half a second.
A threshold that no reading could pass, or a change after which the place matches neither in truth nor in any of the nine, keeps the alarm open until it matches again or is withdrawn.
