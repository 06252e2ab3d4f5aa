# Bad input to a command gave a traceback, and the exit code of a refusal

**How it showed.** An empty question, `--for inf`, a table called `.`, text that is not UTF-8, an empty `api.json`, a
date in the year 1 in an import. Fuzzing every option found more: a malformed address, a damaged run folder, and options
that were found wrong only after `--force` had deleted the earlier run.

**Found by.** The audit of `fc189c9`.

**Cause.** The client encoded and checked some things itself, and let its libraries' errors through. Names went into the
path as they were, so `..` reached another endpoint.

**Fix.** The client sends any body, and the base says what is wrong with it. Names, addresses, numbers and files are
checked where they are first read. An import sets aside a line dated outside 1900 to 2999, and refuses readings more
than 31 years apart.

**Test.** `tests/cli/test_bad_input.py`,
`tests/scenario/test_importer.py::test_a_date_that_stands_for_unknown_is_set_aside`

**Cost.** A file of SQL that is not UTF-8 is refused, where its text used to be changed in silence.

**Independent check.** Twenty-one extreme options of `scenario new`. A billion seconds, queries or faults gave a `MemoryError` or no end. They now have bounds, and running out of memory is one line (`tests/cli/test_bad_input.py`).
