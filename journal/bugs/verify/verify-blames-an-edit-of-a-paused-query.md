# The verifier took two kinds of request for a base's own doing

**How it showed.** A run in which a paused query was edited failed. So did one in which an alarm's rule brought its text. Neither was released.

**Found by.** An independent check, and then reading.

**Cause.** The count of requests took the edit for a second stop, and looked for new texts only under `/queries`.

**Fix.** Both are counted rightly.

**Test.** `tests/verify/test_excuses.py`

**Cost.** None.
