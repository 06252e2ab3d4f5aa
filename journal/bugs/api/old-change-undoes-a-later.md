# A change with no ticket can undo a later one (open)

**How it showed.** A request that a proxy holds up is carried out after its sender has given up, and has had a later one confirmed.

**Found by.** Reading. [An earlier fix](thawed-base-passes-on-an-old-change.md) admits it.

**Cause.** Two histories bring a base the same bytes at the same times. In one, a program sends A, gives up and sends B, and A arrives late. In the other, it sends B and then A. The second must end with A, so the first does too.

**Fix.** None. Only the sender can tell them apart, which is what a ticket does. The manual no longer says "never" of such programs.

**Test.** `tests/standby/test_two_bases.py::test_a_change_with_no_ticket_that_a_proxy_held_up_undoes_no_later_one`, which is expected to fail.

**Cost.** None.

**Tried and failed.** `dfe5b962` answers every change that has no ticket with 428. That ends it, but no program that uses plain HTTP as the manual shows it can then change anything.

**Independent check.** The two histories are sound for plain HTTP as it is. To go on taking such changes is a choice.
