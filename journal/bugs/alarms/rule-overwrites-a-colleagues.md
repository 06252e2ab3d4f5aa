# Saving a rule or dropping a query silently undid a colleague's change

**How it showed.** Two tabs saved different fields of one rule, and one change was lost.

**Found by.** An independent check, in a browser.

**Cause.** Neither request said what its sender had read.

**Fix.** A rule may come with `replaces`, and a drop with `If-Match`. A version was not added to rules, because the released client refuses unknown fields in one.

**Test.** `tests/serve/test_alarm_spells.py`: `test_a_rule_that_a_colleague_has_changed_is_not_overwritten`, `test_a_text_that_a_colleague_has_replaced_is_not_dropped`.

**Cost.** None.

**Tried and failed.** Nothing.
