# 00:15 without its zeros was read as 15:00

**How it showed.** A column had `15`, `1030` and `1145`.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** Each shape of time got its pattern alone.

**Fix.** Times with no colon must all have one width.

**Test.** `tests/scenario/test_import_qualifiers.py::test_a_time_with_no_colon_must_be_plain_from_its_width`

**Cost.** Such a file must be edited. One whose times are all from 00:10 to 00:24 still cannot be told from hours.

**Tried and failed.** Nothing.
