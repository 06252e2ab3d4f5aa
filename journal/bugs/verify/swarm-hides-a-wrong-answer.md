# The swarm's line for a trial could hide a wrong answer behind lateness

**How it showed.** A trial with hundreds of late reports and three false sums was counted as merely late.

**Found by.** Not recorded. It came up among the mends that followed `fc189c9`.

**Cause.** The line gave the first problem that the verifier had found.

**Fix.** It gives a false or lacking row first, and lateness last.

**Test.** `tests/lab/test_swarm.py::test_late_reports_do_not_hide_anything_worse`

**Cost.** None.

**Independent check.** Read: only the choice of the line changed. Any problem still fails the trial.
