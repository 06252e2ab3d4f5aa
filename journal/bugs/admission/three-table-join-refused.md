# Large seeds 2047 and 2082 refuse a join of three tables, and that is no bug

**How it showed.** With 900 nodes, each has a five-minute join of gauge, probe and gauge that is refused for the base's
time. In the trial's own weather it takes under a second.

**Found by.** Not recorded. It came up among the mends that followed `fc189c9`.

**Cause.** Admission prices the worst weather, in which such a query is wanted. Seed 2047 has no history, so every
reading is taken to pass: on such a window the answer fails, as it needs more than 512 MB. So does that of 2082. On the
wettest day of its history, with no burst, that one took 5.0 s, which is the whole budget. The estimate, 15 s without
the burst that its tables declare and 39 s with it, errs on the safe side.

**Fix.** None. To admit them the base would have to do less work, by keeping only the readings that can change the
answer. That is not built.

**Test.** `tests/base/catalog/test_budget.py::test_every_kind_of_join_is_counted`, and
`test_three_tables_on_a_small_map_are_admitted_as_they_take_under_a_second` for the reverse.

**Cost.** Such a join on 900 nodes needs a shorter window. `meshjoin swarm` still fails those two seeds, whose scenarios
allow no refusal.

**Independent check.** A window of each seed in which every reading passes the filters, with no burst, failed for needing over 512 MB. The 5.0 s were not measured again.
