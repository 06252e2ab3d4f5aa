# One integer expression tree, three evaluators

**Problem.** A predicate runs in three places that must never disagree: on a node (one pair of readings,
no numpy), at the base over readings, and at the base over bounds, where it is asked on the order of
100,000 times a run.

**Choice.** SQL is lowered once to integers: scales aligned, text coded, NOT pushed into the comparisons,
distances squared. Every step is proved to fit int64, or the query is refused, because numpy wraps silently
while a node's integers do not. Without NOT, bounds need only the answer "may be true", so each comparison
computes one end of each operand's interval. All three evaluators generate a Python function once, as the
cost at these sizes is the number of calls. Random queries are checked against DuckDB in all three.

**Measured**, on one core, with 900 nodes and 1,361 pairs within 200 m, for three typical predicates:

| what | cost |
|---|---|
| `may_match`, 100 pairs | 5.7 to 6.9 µs |
| `may_match`, all 1,361 pairs | 12.5 to 14.4 µs |
| `matches`, 2,700 readings of which none passes its own filter | 5.5 µs |
| node code: size, and one call | 7 to 13 bytes, 0.09 to 0.12 µs |
| parsing and pairing 200 queries with different radii, on 3,600 nodes | 3.3 s |

**Options compared.**

- 24 gauges of 1,200 readings against 100 probes of 60 (173 million candidates, 934,150 matches) took 1.36 s
  when every candidate was tested. Testing each left reading against each right station's bounds first took
  0.09 s, so large joins do that. The gain depends on a station's values staying close together, as they did here.
- DISTINCT over 934,150 rows of two columns took 0.83 s with `np.unique(axis=0)`, and 0.014 s with each row
  packed into one integer. Rows too wide to pack fall back to `lexsort`.
- Pairs are found by testing all of them, in blocks. A spatial index was not tried: it would serve only
  `ST_DWithin`, and 16 ms a query at four times the basin's size does not call for one.
