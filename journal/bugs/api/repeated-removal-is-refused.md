# A repeated removal was refused

**How it showed.** After a lost answer, removing a rule, a receiver or a user again got 404, as did a map layer. Adding a user again got 409, and the token was lost.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** Nothing remembered what had just been done.

**Fix.** The store keeps the answers to the last 100 removals of each kind, so a repeat gets the same answer from any base. A name that never existed is still 404. Adding the same user with the same role within ten minutes gives the same token.

**Test.** `tests/serve/test_guards_and_handlers.py::test_the_removal_of_a_map_layer_is_safe_to_repeat`, and `tests/service/test_users.py::test_adding_and_removing_a_user_are_safe_to_repeat_even_after_a_restart`. A test of layers that asserted the 404 now asserts it for a name that never existed.

**Cost.** One more commit for each removal.

**Tried and failed.** Nothing.
