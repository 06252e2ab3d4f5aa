# A gauge with an empty threshold was asked the same for ever, and its other windows were never completed

**How it showed.** In seed 70820 of `tests/support/combinations.py` it gave one answer 391 times. Another query's windows waited behind that request until the run ended.

**Found by.** Fresh seeds of those combinations.

**Cause.** No reading of it could pass, so its answer was bounds that allow every value. `Shortcuts.of` compared those by value, and took them for no word at all.

**Fix.** It tells them apart by identity, as every other reader of the ledger does.

**Test.** `tests/stories/test_named_requests.py`

**Cost.** None.
