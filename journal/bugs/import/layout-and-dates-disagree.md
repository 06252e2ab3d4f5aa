# A header's layout was ignored where it was right, and obeyed where it was outdated

**How it showed.** `26-Mar-01` under `(yy-mmm-dd)` was read as 2001, since [an earlier fix](order-of-dates-is-ignored.md). A spreadsheet's `6/1/26` under `(yyyy-mm-dd)` was read as 2006, even with `--dates mdy`.

**Found by.** An independent check.

**Cause.** The layout was reduced to an order, and never compared with the dates or with the option.

**Fix.** A layout counts if the dates have its separator, its kind of month and its first field. If `--dates` then reads them another way, the import stops. A layout that they lack gives way to `--dates`, and is otherwise one more order for the dates to rule out.

**Test.** The first two in `tests/scenario/test_import_heads.py`, of whose 16 cases 11 failed.

**Cost.** Ambiguous dates that lack their header's layout need `--dates`.
