# A query that only just fitted missed the season on steady links

**How it showed.** Drawn workload 6110 lasted 167 days. One minute took 0.37 J of a relay, which is over three quarters of all that it spent. On meshes of 13 and 16 nodes, 8124 and 8021 lasted 170 and 172.

**Found by.** The [drawn workloads](../../checks/drawn-workloads.md).

**Cause.** When rain woke the probes, the base fetched the part of a window of ten minutes that they had slept through. That costs about 2.5 times as much as sending it in waves, and only steady rain was priced.
The small meshes had lopsided links, or bursts that one node had met. Their hottest radios drew 1.2 and 1.3 times a price of which most was the allowance for orders.

**Fix.** A woken follower stays awake for a window, so at worst half of its readings are fetched. Those that go to the base are priced up to 1.75 times. Placement does not change.
The allowance for orders is 1.75 frames and not 1.25, and what is derived from it is as before. Both figures were fitted to these seeds, and then tried on fresh ones.

**Test.** `tests/planner/test_drawn_workloads.py`: `test_a_mesh_on_steady_links_is_priced_for_a_fetch_from_the_logs` and `test_a_small_mesh_has_room_for_orders_over_links_that_are_a_little_worse_than_they_look`

**Cost.** More queries are refused needlessly on small batteries. The 40 queries on 900 nodes are priced at 0.29 mW and not 0.23, of 1.06.
