# Nodes with little RAM spent several times their price, and died within the season

**How it showed.** A listing on nodes of 1,536 bytes was admitted and did not last. Flags and totals on such nodes took
four times their price, margin included.

**Found by.** The audit of `fc189c9`.

**Cause.** Under 2 KB a node keeps no batch to code the next one against. Worse, a batch that outgrows a node goes up in
parts, and its tuples are joined only at the base. Admission priced neither.

**Fix.** Where nodes have under 8 KB, or one could not hold the tuples of its neighbours, every tuple is priced all the
way to the base with 64 more bits, and rows twice.

**Test.** `tests/planner/test_prices.py::test_nodes_too_small_to_join_or_to_remember_a_round_are_priced_in_full`

**Cost.** The rule is coarse. Flags on nodes of 4 KB are priced at many times what they take.

**Independent check.** Flags and totals on 900 nodes of exactly 8 KB were priced at 272 days and lasted 164, against 305
with 32 KB. For energy, a node must now hold its neighbours' tuples twice over:
`tests/planner/test_drawn_workloads.py::test_totals_that_outgrow_the_relays_of_a_large_mesh_are_refused_for_energy`. Their
price is then 31 days, so such a mesh needs the override for most joins.
