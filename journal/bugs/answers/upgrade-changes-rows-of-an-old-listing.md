# After an upgrade, old reports had another column and other rows

**How it showed.** `fc189c9` took a `NEAREST` join for a listing. After the upgrade its reports had gained a column `report`, and each revision seemed to add its whole window.

**Found by.** An independent test of the released programs.

**Cause.** The archive asked the present plan how to read a stored answer, and that takes the text for a summary. The publisher did the same when it revised an open window.

**Fix.** A report's own kind says how it is read, and a revision keeps its window's kind. One exception: if the text is now a summary and a published row is not in its answer, the revision is a summary, since only that can take a row back. See [the decision](../../decisions/windows-across-releases.md).

**Test.** `tests/upgrade/test_open_windows.py`, the three on kinds.

**Cost.** Such a window can change from `listing` to `summary`, so a reader must go by each report's `kind`.
