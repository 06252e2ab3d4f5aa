# After a new `commissioned`, `verify` called all earlier windows false

**How it showed.** Hundreds of right rows were listed as false, and their windows as not owed.

**Found by.** An independent check of the operator's tools.

**Cause.** It took the warm-up from `service.toml`, and the base takes it from the store.

**Fix.** It reads the store's.

**Test.** `tests/service/test_verified_seasons.py`

**Cost.** None.
