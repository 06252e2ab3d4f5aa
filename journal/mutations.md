# Would the tests notice?

**The problem.** The swarm shows that the engine as it stands keeps its promises. It does not show that the next wrong edit would be
caught, and caught in seconds. Four parts decide whether an answer is right, or who is named in it, so each was broken on purpose.

**How.** A throwaway pytest plug-in made one change at a time inside a function: a comparison moved by one or reversed, one side of
an `and`, `or`, `&` or `|` dropped, a `not` removed, `+` for `-`, `min` for `max`, `any` for `all`, `True` for `False`, or a statement
deleted. It forked after collection and swapped the function's code, so that a mutant cost no imports, and all took ten minutes on six cores.
No mutation library was tried.

Each mutant met the module's own tests, and then five seconds' worth of the quickest others that reach its line, from
`tests/base/` and the tests of the join, digests, summaries and the fleet. Slow tests and the swarm took no part. So a survivor
is a fault that nothing *near* it noticed. The whole suite would have caught some of them, later and less clearly.

| part | mutants | survived | killed by new tests | equivalent | ties |
|---|---|---|---|---|---|
| the proof: `base/evidence/` `proof`, `views`, `rounds`, `dossier` | 245 | 67 | 54 | 13 | 0 |
| partial aggregates and digests: `node/join`, `wire/digest`, `query/digests` | 244 | 50 | 35 | 15 | 0 |
| the failure detector: `base/health/` `detector`, `monitor` | 166 | 89 | 78 | 3 | 8 |
| the catalog: `base/catalog/` | 261 | 84 | 74 | 7 | 3 |
| all | 916 | 290 | 241 | 38 | 11 |

An *equivalent* mutant changes no answer: it drops a shortcut, a cache or a `strict=True`. That was judged by reading. A *tie* differs
only when a time or an estimate is exactly at its threshold, where either outcome is right. Neither got a test.

**What the survivors showed.** None led to a defect in the engine. They showed four gaps in the tests.

- **Properties of safety let caution through.** "Every lacking row involves a named source" holds however many are named. So naming
  both sources of a pair survived, and so did waiting on the wrong one, and ignoring a whole round's word. These now have tables of exact outcomes.
- **Random queries seldom draw the case that a rule exists for.** Taking `sum(abs(mm) + saturation)` for linear in `mm` gives a wrong
  total, and survived. So did counting each pair of a self-join twice, and letting a block behind bands share a filter's view.
- **The monitor was tested mostly through whole trials.** Nearly any change to wide damage, healing or false alarms survived, as did the
  times at which the detector notes a change. `tests/base/health/test_wide_damage.py` now holds those rules.
- **The catalog's edges had only slow stories.** A window that ends at the very millisecond of a drop, a refused table left in a cache,
  and orders that wait for room on the disk now have tests that take a fraction of a second.

One refusal has no known cause: a query that can be planned on one fleet and not on the next. Its test makes the planner fail.
