# A `DISTINCT` listing published two spellings of one value

**How it showed.** `SELECT DISTINCT zone COLLATE NOCASE` gave `upper`, and then `Upper` when a sleeping gauge woke.
DuckDB gives one row. An independent check found the same of `1 month` and `30 days`, and of `0.0` and `-0.0` inside a
list.

**Found by.** The audit of `fc189c9`.

**Cause.** DuckDB keeps the first of several equal values, so a late reading can change the spelling. The base tells old
rows from new ones by what they show.

**Fix.** A `DISTINCT` listing is refused if it shows a collated text, an interval, a variant, or a double inside
something that is delivered as text. A collation may still be used to compare and to sort. Inside lists and structs, the
base now ignores the sign of zero, as it did outside them.

**Test.**
`tests/base/results/test_answers.py::test_a_distinct_listing_that_could_spell_one_value_in_two_ways_is_refused` and
`::test_any_other_publishes_each_value_once`

**Cost.** Those queries are refused, with what to write instead.

**Independent check.** Collations in lists and in `FROM`, signed zeros and NaN were tried. Each was refused, or published once.
