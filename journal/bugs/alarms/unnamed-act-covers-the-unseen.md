# An act that named no event covered an escalation that its maker had not seen

**How it showed.** A warning was listed, turned extreme, and `alarm ack N` acknowledged that. With `--event`, it still covered a return to an earlier severity.

**Found by.** An independent check, on real processes.

**Cause.** With nothing named, the alarm counted as seen in its present state. And a return makes no event, so the event alone could not show it.

**Fix.** Such an act has seen only the raising, or its maker's own last answer. An alarm records the event after which its severity last rose, and an act that names no severity is refused if that is not before its own. The commands take `--severity`, and the refusal gives both options. An event for each return was rejected, since a wavering value would fill the history.

**Test.** `tests/serve/test_alarm_acts.py`: `test_a_command_covers_nothing_worse_than_was_listed_and_says_how_to_answer_that`.

**Cost.** A bare `alarm ack N` is refused for an alarm that has got worse, even if its maker has seen that.
