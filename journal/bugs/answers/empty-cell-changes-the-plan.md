# One station's empty cell cost a retired gauge its rows, and a dead one its panes

**How it showed.** `sum(mm * factor)`, where one gauge had no factor. When that gauge was retired it was `excluded` for good. When such a gauge was added, another that had been destroyed went from 94.5 mm to `excluded`.

**Found by.** An independent check. Seed 50005 of [the combinations](../../decisions/combinations.md), and reading, found the others below.

**Cause.** A block's form depends on all its stations, and evidence passed only between blocks of like form. One NULL turned totals into matches.

**Fix.** Each way in which one station could change another's form:

| one station | made | now |
|---|---|---|
| has an empty cell | matches of totals | it folds a value that changes nothing, and one more term counts the others. That term follows from an older pane's count |
| is a leaver, and alone has a value | totals of matches | its windows are answered from readings |
| has a term that is always 0 | no one factor between two scales | any factor will do for it |
| has no threshold, and so never matches | a term that means nothing, and differs between fleets. Seed 60100 | it is not compared |
| has another factor | digests with both ends, or with one | slices are made over, if that source's own values show that the end which they lack cannot matter |
| changes the terms after a retirement | another key for the leaver's panes | they pass from key to key |
| any of these | | word that a source's readings fail its predicate passes between blocks of any kind |

**Test.** The last five of `tests/stories/test_inheritance.py`, `tests/stories/test_leavers.py::test_or_though_a_term_changes_its_scale_and_is_always_zero_for_one_gauge`, and `tests/query/pushdown/test_rules.py::test_a_term_is_folded_though_some_stations_lack_a_cell_of_it`. A case that demanded that such a sum be left to the base has gone.

**Cost.** Those texts have new blocks, [once they are renewed](upgrade-voids-a-totals-panes.md).

**Tried and failed.** To let a term's own greatest value stand for NULL in a least. That depends on the fleet too, so the leaver was excluded again.

**What is left,** since [a second row in a lookup table](second-lookup-row-changes-the-plan.md) was mended, is a static value so large that a term no longer fits 64 bits.
