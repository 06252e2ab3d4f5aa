# An added node that was wiped had no gap for its earlier readings

**How it showed.** A gauge was switched on, added a few minutes later, and then wiped. The report's gap began when it was added, but the total also lacked what it had logged before.

**Found by.** An independent check.

**Cause.** Every hole was cut at the moment of adding, so that a new node's empty past does not spoil a window.

**Fix.** Only a hole that had ended by then is excused. Any other is stated whole.

**Test.** `test_a_newcomer_that_is_wiped_has_a_gap_for_what_it_logged_before_it_was_added`

**Cost.** A node that is first switched on after it is added looks like one that was wiped, so its gap now begins with the window. That window was incomplete already. A wipe before the adding is still no gap, as the manual says.
