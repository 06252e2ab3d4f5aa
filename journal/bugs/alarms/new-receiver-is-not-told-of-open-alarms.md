# A receiver that was made anew was greeted under an old id, or not at all

**How it showed.** Its greeting had the id of its namesake's last message.

**Found by.** An independent check, on real processes.

**Cause.** An id was the name and the last event, and a courier outlived its receiver.

**Fix.** An id has a random part, committed with the span. A courier serves one setting of a receiver. A change of choice gives the waiting events a new id.

**Test.** `tests/serve/test_callouts.py`: `test_a_receiver_that_is_made_anew_is_greeted_under_a_new_id`.

**Cost.** Ids are 13 characters longer.

**Tried and failed.** Nothing.
