# With gateways on both sides of a partition, living sources along it are named

**How it showed.** `bench scale` had 16 findings at 3,000 nodes. All are of one window's end, in a partition of 898 nodes and gateways. With another seed for the base's radio there were none. The 62 at 10,000 nodes were not traced.

**Found by.** `bench scale`.

**Cause.** Not size or load: 25 nodes show it. A frame that fails across the cut makes a suspect of the node, though it has a way to the other gateway. The base does not know on which side a node is, so it probes across the cut again.
In the small case, the zone's call did not reach them through the next zone either.

**Fix.** None.

**Test.** `tests/stories/test_open_issues.py::test_no_source_is_named_when_each_side_of_a_partition_has_a_gateway`, expected to fail.

**Tried and failed.** With several gateways: shun a link that has failed, hold it against no node that has been heard since, and call a node down only once every living neighbour has failed (`4227783e`).
In eight small partitions, 33 findings became 8. That is no cure, and each dead node would cost a probe from every neighbour. It was not run on a large mesh.
To note through which gateway each node was last heard, and to route from there, is untried.
