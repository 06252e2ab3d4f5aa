# In bursts of seconds, air time was priced as on steady links, and a query that sent nothing was free

**How it showed.** Drawn workload 8105 was admitted whole at 5 kbit/s, and had windows incomplete after ten minutes. 6141, 8145 and 8156 lasted 132, 95 and 32 days, running only queries whose forecast was nothing.

**Found by.** The [drawn workloads](../../checks/drawn-workloads.md).

**Cause.** Only energy was priced for the tries that bursts take. And repairs were priced only on nodes that carried a wave, though news of failures crosses any node while a query runs.

**Fix.** In wearing air the mean round must fit with those tries, and every node pays for repairs. 8105 needs 0.64 of its round, where the margin allows 0.4. Eight others with such bursts and large batteries, all on time, need at most 0.34.

**Test.** `tests/planner/test_drawn_workloads.py::test_bursts_of_seconds_take_air_time_and_drain_nodes_that_send_nothing`

**Cost.** With small batteries, wearing air refuses every query. A refusal for air time cannot be overridden.
