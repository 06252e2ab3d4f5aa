# The count of rejected frames fell when a gateway was retired

**How it showed.** It went from 520 to 500, which Prometheus takes for 500 new ones.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** The count was the sum over the present gateways. Any change of the fleet also lost the count of malformed packets.

**Fix.** A rebuild carries the whole count over.

**Test.** `tests/base/test_frame_counters.py`

**Cost.** None.

**Tried and failed.** Nothing.
