# After a change, a total of a static value was filled from that of the rain

**How it showed.** With `sum(mm), avg(elevation)`, the retirement of another gauge made the average 20 for 110, in complete reports. A table or a new text did the same. With two static columns in the term, the base crashed, and did so again at every start. The release does not have this: it came with `ee4dfe83`.

**Found by.** An independent check of the core, on real processes.

**Cause.** A shortcut in `meaning.py` took two expressions for the same if they compiled to the same bytes. Each was compiled against its own static columns, so the first static one and the first measured one looked alike.

**Fix.** The shortcut compares the expressions themselves. No other caller compares programs that were compiled against different columns.

**Test.** `tests/stories/test_static_totals.py`

**Cost.** None.
