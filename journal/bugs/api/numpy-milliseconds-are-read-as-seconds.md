# A number out of a data frame was read as seconds

**How it showed.** `mesh.results("q", frame.window_end_ms.max())` was silently empty.

**Found by.** An independent test of the released programs.

**Cause.** Only Python's own `int` was sent as milliseconds. Anything else went as text, in which a bare number is seconds.

**Fix.** Any real number is milliseconds. What is no number, date or text raises `TypeError`.

**Test.** `tests/serve/test_export_changes.py`: `test_a_number_from_a_data_frame_is_in_milliseconds`

**Cost.** A `numpy.datetime64` is now refused. It has no zone, and was read in the mesh's, though one out of an export is in UTC.
