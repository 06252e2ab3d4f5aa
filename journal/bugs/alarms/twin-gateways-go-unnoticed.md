# Nothing warned of two devices that dial as one gateway

**How it showed.** Each displaced the other's session, and `status` had no warning.

**Found by.** An independent check, by reading.

**Cause.** The newest session wins, and a displacement looked like a reboot.

**Fix.** A `boot` that comes back after another has displaced it proves that two devices run. `status` then warns for two minutes.

**Test.** `tests/gateway/test_twins.py`. It has not been tried on real processes.

**Cost.** None.

**Tried and failed.** Nothing.
