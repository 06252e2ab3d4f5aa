# Another gauge's decimals cost one with two thresholds its panes, and a leaver its rows

**How it showed.** `sum(mm - most) ... WHERE mm > most`, where two gauges had two thresholds each. The one that alone had two decimals was retired, and was `excluded` for good. A load that changed the decimals cost a dead gauge its panes.

**Found by.** [The combinations](../../decisions/combinations.md), drawn once with several rows for a gauge: 2 of 37 seeds.

**Cause.** A term counts a reading for a row by a [weight](second-lookup-row-changes-the-plan.md), `|d| - |d - 1| + 1`. That is the same at any scale of d, but its normal form was not. And in a least or a greatest, the value that stands for "no match" does not scale with the rest.

**Fix.** In a normal form a weight is its comparison, in lowest terms. Two terms are compared apart from that value, which must be the same in both (`base/evidence/meaning.py`).

**Test.** `tests/stories/test_inheritance.py::test_a_dead_gauge_with_two_thresholds_outlasts_a_change_of_their_scale`, of whose six cases five failed. `tests/base/evidence/test_meaning.py` holds the form against a node's code.

**Cost.** It made [a ramp pass for a weight](ramp-excludes-a-leaver.md), which is mended.

**Tried and failed.** To recognise a weight before its parts were worked out. That did each part twice, so nested ones would have taken exponential time.
