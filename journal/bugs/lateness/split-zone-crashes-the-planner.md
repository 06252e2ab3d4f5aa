# The planner crashed if no link joined two partners of one zone

**How it showed.** Seed 8200095 with gateways, of 17 nodes, ended with `ValueError: negative shift count`.

**Found by.** Fresh seeds of the swarm.

**Cause.** The tree is searched by region, and a partner in the same zone was taken to be in the same region. Zones follow the map, but regions the real links, which can split a zone.

**Fix.** Such a partner counts as one in another zone: its tuple is held all the way to a gateway.

**Test.** `tests/stories/test_partitions.py::test_a_pair_is_planned_for_though_no_link_joins_its_two_parts_of_a_zone`

**Cost.** None.
