# A preview admitted an edit that the submission then refused

**How it showed.** An alarm's query lost the column of its value. The preview said `admitted`, and the replacement got 409. By reading, the preview also skipped the price of beginning at once, and refused the very text that ran by an override.

**Found by.** An independent tester, through the API.

**Cause.** A preview had a judgement of its own, half on the loop and half in the explanation.

**Fix.** Both call `CatalogApi._judgement`. An explanation no longer decides anything.

**Test.** `tests/base/test_one_judgement.py`, the first two. None is for the price of beginning at once.

**Cost.** A preview takes one more exchange with the process that prices, and a submission waits for that. It was not timed.
