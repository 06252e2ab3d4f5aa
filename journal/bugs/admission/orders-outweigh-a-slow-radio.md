# On a slow radio, orders took several times what the queries did

**How it showed.** Drawn workload 1253 has 21 nodes on 7,000 J, at 5 kbit/s. All four queries were admitted, and over an hour the first battery's life came to 122 days of 180.

**Found by.** The author, while [counting drawn workloads](../../checks/drawn-workloads.md).

**Cause.** The planner prices an order at 2.6 mJ for each node, which is right at 20 kbit/s. Here it costs nearly four times that, as do the waves that a move is to spare. So it moved paths every few rounds. It also takes a summary's sources to speak in every round, and these spoke in one of four.

**Fix.** Orders are priced by the bit rate. That gives 193 days, and 264 for workload 1259, which had 195. Over their first six minutes they still count 159 and 171. With the later mends for lateness, 1253 gave 169 over the hour. It lasts the season with [the range coder, and a move priced at three dispatches](../../decisions/range-coder.md).

**Test.** `tests/planner/test_drawn_workloads.py::test_a_quiet_mesh_on_a_slow_radio_does_not_spend_its_season_on_orders`

**Cost.** On a slow radio, wear is evened out later.

**Tried and failed.** Scaling only the price of the dispatch, and not the least gain of a move: 181 days.
