# Per cent and a fraction became one column

**How it showed.** `VWC (%)` in one file and `VWC` in another gave a column with 31.5 and 0.315.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** Headers were compared by the letters that their names lose, and not by the signs.

**Fix.** Everything that a name loses is compared, except spacing, punctuation and the degree sign.

**Test.** `tests/scenario/test_import_qualifiers.py::test_headers_that_differ_in_a_sign_do_not_become_one_column`

**Cost.** Headers that do mean the same must be written alike.

**Tried and failed.** Nothing.
