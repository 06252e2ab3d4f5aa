# A new base asked only one other for its store

**How it showed.** The standby's port for copies was closed. The new base asked it every second, and never the active one.

**Found by.** An independent check, on real processes.

**Cause.** It always made the same choice.

**Fix.** It asks the base that it has asked least often.

**Test.** `tests/standby/test_follower.py::test_a_new_base_turns_to_another_if_one_cannot_send_its_store`

**Cost.** None.

**Tried and failed.** To forget the counts after a copy had arrived. A copy that then failed in its replay was fetched from the same base for ever.
