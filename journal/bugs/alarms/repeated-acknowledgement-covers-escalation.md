# An act covered an escalation that its maker had never seen

**How it showed.** An acknowledgement lost its answer, the alarm became extreme, and the repeat acknowledged that. A page that had lost contact did the same. A repeated shelving was a second event.

**Found by.** An independent check, on real processes.

**Cause.** An act went by the alarm's present state.

**Fix.** It names the event and the severity that were seen. The event alone is not enough, since an unanswered alarm eases and returns with none. A repeat changes nothing, and an act on what has got worse is refused.

**Test.** `tests/serve/test_alarm_spells.py`: `test_a_repeated_act_takes_effect_once`, `test_an_act_on_what_has_got_worse_since_it_was_read_is_refused`, `test_a_later_shelving_gives_more_time`.

**Cost.** A user who names no event cannot make the very same act again after an escalation.

**Tried and failed.** A first act that names no event still covers the alarm as it is: `unnamed-act-covers-the-unseen`. To refuse it would break `alarm ack N` for every alarm that has escalated. [That was done later](unnamed-act-covers-the-unseen.md).
