# A run with a sensor table called `gateway` could not be opened

**How it showed.** `run --resume` refused the scenario of a run of `26dd028`. With the table renamed, as the changelog advised, it refused that as another scenario.

**Found by.** An independent test of the released programs.

**Cause.** A run keeps its own stations and lookup tables, but `scenario.toml` was judged by the present rules. Those reserve the name.

**Fix.** The manifest of a run that has begun is spared that rule. It is also spared the upper limit on settings and the range of years, which are as new: a battery of 5,000,000,000 J shut a run out in the same way. Where a table has that name, its nodes are sensors on batteries: `Deployment.is_gateway`.

**Test.** `tests/upgrade/test_scenarios.py`

**Cost.** None. A new scenario is judged as before. The lower limits and those of the wire still apply to every run, since a node could not start beyond them.
