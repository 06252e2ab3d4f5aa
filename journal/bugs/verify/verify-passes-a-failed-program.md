# `verify` and `report` passed a run in which a program had raised an exception

**How it showed.** The base raised once, in a run with no faults. Both commands exited with 0.

**Found by.** The audit of `fc189c9`.

**Cause.** The emulator lists the restart in `outages.csv`, and the verifier excused it like a power cut. The tests' live mesh ignored the run's exit code too.

**Fix.** The verifier has a ninth promise, "no program fails", which it reads from `run.json`. A test's live mesh must end with no `failures.log`, and with the exit code of an interrupted run.

**Test.** `tests/verify/test_budgets.py::test_a_program_that_raised_is_not_excused_like_a_power_cut`

**Cost.** `verify` and `report` print one more line.

**Independent check.** Read: it only adds a check, and the count of failures is carried across a resumption. Stricter than before.
