# A node that replaced another just after a restore missed that one's lost move

**How it showed.** The move came back from a gateway, and the new node stayed at the old place.

**Found by.** An independent check.

**Cause.** The place that the new node had only inherited counted as a later word.

**Fix.** A change that retires one node and adds another of its kind in its place is a replacement. What the new one inherits is no word of its own, and a lost word on the old one's place or columns reaches it.

**Test.** `tests/service/test_lost_fleet.py::test_a_node_that_has_replaced_it_since_is_moved_too`

**Cost.** None.

**Tried and failed.** To record who replaced whom would not have covered the changes that are stored already.
