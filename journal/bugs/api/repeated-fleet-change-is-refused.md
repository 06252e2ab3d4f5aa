# A change of the fleet with two steps on one node was refused when it was repeated

**How it showed.** A node was replaced and its successor moved, in one change. Sent again, that got 409.

**Found by.** An independent check.

**Cause.** A repeat was told step by step, against the fleet as the whole change had left it.

**Fix.** Steps are a repeat if they give an earlier change when they are done to the fleet before it, and that change added or retired something. Such a repeat changes nothing, even after later changes. Other steps are done again, and a node that ends as it began is not listed.

**Test.** `tests/serve/test_fleet_repeats.py`

**Cost.** A change is tried against each earlier one that has only its nodes.

**Tried and failed.** A change with only moves and batteries cannot be taken for a repeat, since a node may really go back to an earlier place.
