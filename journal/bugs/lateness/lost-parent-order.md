# Lost parent orders left the base with a wrong picture of the tree, and closed loops

**How it showed.** In 21 of 30 large trials the tree had a loop. In trial 641 the rounds of 83 nodes circled for minutes.

**Found by.** The audit of `fc189c9`.

**Cause.** An order counted as delivered unless a broken link was reported, and took any route. When a link was turned round and one of its two orders was lost, each end sent to the other.

**Fix.** Parents go down the new tree itself, and every node on the way takes the one before it, so [no loss can close a loop](../../../docs/protocol.md#changing-the-tree). The last node of each branch
answers with a new fact, `Placed`, and an order is owed until it is answered.

**Test.** `tests/stories/test_tree.py::test_no_lost_order_closes_a_loop_when_a_link_is_turned_round`, and the others in that file.

**Cost.** Protocol: a new fact, a shorter code for a parent, and a reply for each dispatch of parents. A parent no longer goes along with a request, and waits for a new plan if a suspect is on its way.
