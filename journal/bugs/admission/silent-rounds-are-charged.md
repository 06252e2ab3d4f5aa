# A mesh that spoke only twice an hour spent 200 times its price on orders

**How it showed.** One half-hourly total on 48 nodes, with no fault, drew 0.126 mW at its hottest radio, against a price of
0.001. It was admitted on batteries of 6,000 J, and lasted 152 days of 180.

**Found by.** Not recorded. It came up among the mends that followed `fc189c9`.

**Cause.** The base's accounts charged every round as if the whole mesh had spoken. The planner saw relays wear that did
not, and moved paths off them every three minutes. The orders were nearly all that the mesh sent. `meshjoin status` and
later admissions believed the same accounts.

**Fix.** A round in which no source has anything due is not charged. That radio now draws 0.013 mW, and in two other drawn
workloads 0.039 and 0.040, from 0.114 and 0.077.

**Test.** `tests/planner/test_drawn_workloads.py::test_a_mesh_that_speaks_twice_an_hour_lasts_the_season_on_small_batteries`

**Cost.** None. Where some source speaks in every round, all are still charged for it.
