# A request to set a rule could fail after its first commit

**How it showed.** A text was refused for its open alarms by other places, yet ran, under a rule whose column it lacked. A failed commit likewise left a query without its rule, or a rule unjudged.

**Found by.** An independent check, on real processes.

**Cause.** The text, the rule and its first alarms were three commits.

**Fix.** They are one: the catalog writes the rule inside its own transaction.

**Test.** `tests/serve/test_alarm_spells.py`: `test_a_rule_its_text_and_its_first_alarms_are_one_commit`.

**Cost.** If a report comes during the request, its rows are read on the base's loop.

**Tried and failed.** Nothing.
