# A mistyped cc repeated one mail for ever

**How it showed.** The duty officer got the first alarm every 30 s, and never the escalation.

**Found by.** An independent check, on real processes.

**Cause.** Apprise does not count copies as recipients, but calls a mail failed if one is refused.

**Fix.** An address with a copy is refused. For a stored SMTP one, the mail goes to its recipient alone, and then once to each copy, whose refusal is logged.

**Test.** `tests/serve/test_callouts.py`: `test_a_copy_is_refused_and_a_wrong_one_that_was_stored_holds_up_no_mail`.

**Cost.** Each copy needs a receiver of its own.

**Tried and failed.** Nothing.
