# A join of row numbers was priced at every pair, and refused

**How it showed.** Each reading's rise over the one before, by `b.k = a.k + 1`, was priced 180 times too high and refused for the base's memory. `a52fd728` admits it. So it was with `k = 1 OR k = 2`, a test named in the subquery, `ts = first_value(ts)`, and groups joined on `minute + 1`.

**Found by.** An independent check of `b1b646e2`.

**Cause.** Since then, a test of a ranking that is not known to keep few rows is taken to keep all. These forms were not known.

**Fix.** An equality pins a subquery's only column in it, through sums and differences too, for rankings and groups alike. The other three forms are counted as well.

**Test.** `tests/base/catalog/test_budget.py::test_rankings_limits_and_groups_leave_as_many_rows_as_their_text_allows`. Six new cases failed before.

**Cost.** None measured. Other tests of a ranking are still taken to keep all rows.
