# `meshjoin verify` blamed the refusal of a scheduled query whose name an operator held

**How it showed.** An operator paused `WET`, and the scenario then submitted `wet`. Its refusal was called a broken promise. If `WET` was running, `wet` was said to be neither admitted nor refused.

**Found by.** Not recorded. It followed from [an earlier fix](../api/scheduled-query-takes-a-paused-name.md).

**Cause.** The verifier knew no right refusal but those that the scenario lists, and compared names by their spelling. With one spelling it did not show, as `admission.json` then has the admitted text.

**Fix.** Names are compared without case. The refusal is right if the history shows that an operator had stopped another text of that name, and the reason is that it is paused.

**Test.** `tests/verify/test_taken_names.py`

**Cost.** None.

**Tried and failed.** Nothing.
