# In air with spells, evening out wear cost more than it saved

**How it showed.** With spells of 3 s and one join, 84 nodes lasted 143 days by a run of 30 minutes. Six seeds gave 143 to 210, with a mean of 176. At `3f7c200` they gave 179 to 332, with a mean of 243.

**Found by.** An independent check of [the fix for long windows](long-window-join-is-late.md).

**Cause.** The planner moved up to a dozen nodes in a round, at the price of an order in calm air. Since [each parent is answered](../../../docs/protocol.md#changing-the-tree), an order crosses the mesh twice. In such air it is repeated at every hop, and some fail, which makes suspects of sound nodes, moves their children, and brings roll calls.

**Fix.** In harsh air an order that only improves the tree is priced at ten times as much. With [another mend](poll-and-enrol-for-ever.md), the six seeds give 164 to 247 days, with a mean of 217. And [admission prices such air](../admission/spells-pass-for-a-fault.md).

**Test.** `tests/planner/test_plan.py::test_in_harsh_air_a_move_must_gain_much_more_to_be_worth_its_order`

**Cost.** In harsh air, wear is evened out later. At `32f9eb7`, tarrow, gusty and scatter last 536, 308 and 176 days, against 536, 302 and 178 at `42876b1`. Other mends lie between.

**Tried and failed.** Nothing. What is left is mostly roll calls, one in five minutes or so. Rarer ones would make reports late.
