# A text that had been replaced, and still ran, was left out of later admissions

**How it showed.** By reading. A replaced query runs until its last window ends, which for a long hopping window is
hours. Meanwhile another was admitted into the flash that it held, and the query plan no longer fitted the nodes.

**Found by.** The author, by reading.

**Cause.** Admission counted only the queries that had no end.

**Fix.** A text whose end is still to come counts for memory, air and the base's time. It does not count for energy, as
it will not run for the season. For the base's time, a name counts once, by its dearest text.

**Test.** `tests/base/test_judging.py::test_a_replaced_text_keeps_its_room_in_the_plan_until_its_last_window_ends`

**Cost.** A query may be refused until a replaced text has ended.

**Independent check.** A replacement was not judged beside the very text that it replaces, and two texts that each fit the
air made 12 to 19 windows late. [That is mended](replacement-beside-its-old-text.md).
