# The import moved readings to other times in silence

**How it showed.** `2026-03-01 14.15` became 14:00:00.150, and `20260301000500Z` became 00:50. The readings were published in complete windows at those times.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Python's `fromisoformat` takes any character for the separator, and any fraction for one of a second.

**Fix.** A time must first match a strict pattern. One that does not is listed with its reason, as any line that cannot be understood.

**Test.** `tests/scenario/test_importer.py::test_a_time_that_python_would_misread_is_refused`, and the one after it

**Cost.** Dates by the week's number, and other separators than `T` or a space, are no longer read.

**Independent check.** `14-10` was still taken for an hour and an offset. An offset now needs minutes before it, and is under 15 hours.

**Independent check.** A span, as in `2026-03-01 10:00-10:15`, was still read as a time with a zone, ten hours off. To refuse that spelling also refused New York's times, as a second check found. Now a file is refused if one station has more than two western zones (`test_spans_of_time_are_not_taken_for_times_with_zones`).
