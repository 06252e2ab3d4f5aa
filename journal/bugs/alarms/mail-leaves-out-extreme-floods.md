# A mail named 19 advisories, and left out two extreme floods

**How it showed.** The floods came and went while the mail server was down. They were only counted, and no later mail named them.

**Found by.** An independent check, on real processes.

**Cause.** Every open alarm came before every ended one, but for the single worst.

**Fix.** Lines go by the severity that was raised, and only then by whether the alarm is open.

**Test.** `tests/serve/test_callouts.py`: `test_a_mail_names_the_worst_floods_though_they_are_over`.

**Cost.** None.
