# Retiring a partner that stood on the same spot gave the all-clear

**How it showed.** A duty gauge was compared with a check gauge beside it, which was retired in a flood. Five of six alarms cleared. With the two 67 m apart, none did.

**Found by.** An independent check of the fixes, on real processes. The release does the same.

**Cause.** Any station on the spot passed for the successor of the one that left, even one that had always been there.

**Fix.** Only one that comes to the spot in that change does.

**Test.** `tests/base/test_lost_partners.py::test_nor_if_the_two_stood_on_one_spot`.

**Cost.** To add a gauge, and later retire the old one on its spot, now counts as a loss. `fleet replace` does not.
