# A ramp passed for a weight, so a change of decimals cost a leaver its rows

**How it showed.** `sum(abs(mm - most) - abs(mm - most - 0.1))` over a lookup table. The one gauge with two decimals was retired, and was `excluded` from the open windows. The same ramp in a condition did it too.

**Found by.** An independent check of [the fix that caused it](weight-has-a-scale.md).

**Cause.** The normal form took every `|d| - |d - 1|` for a weight. At one decimal the ramp is just that, and at two it is `|d| - |d - 10|`. So its two forms differed.

**Fix.** The compiler knows which it has made, and marks a weight (`Operation.is_step`). Only a marked one is read as a comparison. The mark is no part of a node's code, of equality or of a block's digest, so nothing that is stored or sent changes.

**Test.** `tests/stories/test_inheritance.py`: the three cases of `test_a_ramp_that_looks_like_a_weight_outlasts_a_change_of_its_scale`, and the two with a ramp under two thresholds. All five failed.

**Cost.** None.

**Not chosen.** To try both readings in turn would have left a term with both a weight and a ramp. To write every `|d|` by the whole numbers on either side of its corner needs no mark, but triples the monomials for each condition. Neither was built.
