# A district whose last gauge was given to another got the all-clear

**How it showed.** A lookup table was changed in a flood. The query had a `LIMIT`.

**Found by.** An independent check, on real processes.

**Cause.** Where rows affect each other, a place counted as unwatched only if a source had gone. This one was still read.

**Fix.** Which places any source could give is worked out from the static columns, also where rows affect each other. To call every alarm unknown after any change of a table was rejected: a new threshold would keep them all open.

**Test.** `tests/serve/test_alarm_rules.py`: `test_a_place_whose_last_gauge_is_given_to_another_gets_no_all_clear`.

**Cost.** One more query over the stations for each such text. Under `UNION` or `ROLLUP`, only a lost source is noticed, as before.
