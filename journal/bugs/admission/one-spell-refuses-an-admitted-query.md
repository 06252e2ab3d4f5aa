# A passing fault had admitted queries refused for good

**How it showed.** On `creek` with steady links and half its batteries, a third of the nodes slept for 8 s in the warm-up. An admitted query was then priced at 14,200 J in place of 7,900, and refused. One node's news of one spell did the same with no fault. `a52fd728` admits it, and it lasts the season.

**Found by.** An independent check of [the price of repairs](repairs-are-not-priced.md).

**Cause.** `269b203a` priced repairs for a whole season at half the evidence that makes the air harsh, and judged admitted queries again at that price.

**Fix.** Both parts are undone. Repairs are priced once the air is harsh. A second judgement counts only wearing air, which no passing fault makes.

**Test.** In `tests/base/test_silence.py`, `test_spells_that_are_too_few_to_be_more_than_chance_are_not_priced` and `test_a_fault_that_passes_late_in_the_warm_up_costs_no_admitted_query`.

**Cost.** Drawn workload 5059 is admitted again, and lasts 128 days (`repairs-are-not-priced`). A query that is submitted while a fault has left the air harsh is still priced for repairs.

**Tried and failed.** Asking for two nodes' news mended only the case with no fault.
