# The values in a CSV column with no name were left out in silence

**How it showed.** An independent check loaded the table `a,,b`. It was confirmed, and had two columns. `nodes.csv` lost such a column too.

**Found by.** An independent check.

**Cause.** Each reader passed over blank names, so that a comma at the end of a line would do no harm. Only the importer looked for values under them.

**Fix.** The one function that reads CSV rows refuses a value in a column with no name, in every file and in an upload. Any number of
nameless columns are passed over if they are empty.

**Test.** `tests/scenario/test_lookups.py::test_values_under_a_blank_name_are_not_dropped_in_silence` and the two after it

**Cost.** A file that pandas wrote with its index is refused, with advice. The index may be the table's key, so it is not dropped.
