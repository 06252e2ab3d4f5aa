# After a wipe, the backlog waited out a roll call of three minutes in idle air

**How it showed.** At `42876b1`, in trial 940012, old windows still named about 100 sources that had been reachable for 600 s.

**Found by.** The audit of `fc189c9`, whose large seeds were run again.

**Cause.** The base was wiped, and 880 sources owed it four minutes each. Its call for hellos lasted 175 s, in mostly idle air. For all that time the backlog had one turn in 30 s,
and the first turns went partly to asking for the same hellos. When the call had ended, 194 nodes failed, and live windows needed the air for the next five minutes.

**Fix.** The backlog gives way to a roll call for 30 s, as requests do, and asks for no hello during one. At 1022 s, near the end of the call, 432 sources are left, where there were 719.

**Test.** In `tests/base/test_scheduler.py`, `test_the_backlog_gives_way_to_a_roll_call_for_half_a_minute_and_not_for_all_the_hellos` and `test_nobody_is_asked_for_a_hello_while_a_roll_call_may_bring_it`.

**Cost.** The later hellos share the air with old readings.

**Tried and failed.** Trial 940003 breaks the same promise for another reason, and **is still open**. Every wave there takes a whole round to pass one link in harsh air, and the backlog gets about 25 sources in a round
where it needs 42. We gave an overdue backlog a whole congestion window, whatever its round trips. But those were long because of real queues, of 20 to 30 s: over two seeds of the air,
495 and 394 sources were left at 1485 s, against 460, and in one of them six more ends of windows were late. The mend has to save bytes, as [replaying joined batches](../../decisions/lateness.md) would.
