# A mesh that was too dense was not refused if it had measured links

**How it showed.** The manual said so. Such a mesh [never settles](../lateness/dense-mesh-never-settles.md).

**Found by.** An independent check of the release `a52fd728`.

**Cause.** The check went by the radio's range, and so was skipped for `links.csv`.

**Fix.** It counts the links that each node hears.

**Test.** `tests/scenario/test_crowded_links.py`

**Cost.** None.

**Tried and failed.** Nothing.
