# Two files with no ASCII letter in their names became one layer

**How it showed.** Both were called `layer`, and the second offered to replace the first.

**Found by.** An independent check of the release `a52fd728`, in a browser.

**Cause.** A layer's name kept only the file's ASCII letters.

**Fix.** A name that leaves any out ends in a hash of them all.

**Test.** `tests/serve/test_console_freshness.py::test_two_files_with_no_ascii_letter_in_their_names_are_two_layers`

**Cost.** Adding such a file again after the upgrade makes a second layer, once.

**Tried and failed.** Nothing.
