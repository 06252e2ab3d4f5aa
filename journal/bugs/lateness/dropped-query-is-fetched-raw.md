# The open windows of a text that had ended were fetched as readings

**How it showed.** A gauge returned after its query had been dropped or replaced, as every change of the fleet does. It sent all its readings of those windows, at about 240 a second for the whole mesh.

**Found by.** Reading.

**Cause.** Sources gave digests and subtotals only of the fragments that ran.

**Fix.** A request can [name any fragment](../../decisions/named-fragments.md) in their plan. A window that asked for digests is judged again when its block stops.

**Test.** `tests/stories/test_named_fragments.py::test_a_gauge_that_returns_after_its_query_was_dropped_sends_only_its_subtotal`, and the one after it.

**Cost.** See that decision.
