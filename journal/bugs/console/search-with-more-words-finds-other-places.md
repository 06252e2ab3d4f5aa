# A search for `catchment A warning` found every catchment

**How it showed.** Acknowledge all would have taken them all. `warning mill` also found Upper Mill.

**Found by.** An independent check gave the lead, and a test showed it.

**Cause.** A name counted as whole only if it was the whole search. Otherwise `a` was looked for inside any word.

**Fix.** Whole names are picked out of the search first, and a catchment's letter stays with its word, as a number does.

**Test.** `tests/serve/test_console_acts.py`: `test_a_name_among_other_words_finds_only_what_has_that_name`.

**Cost.** None.
