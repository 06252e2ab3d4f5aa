# The verifier called a window lost that was not yet due

**How it showed.** A test of a run that is killed in the midst of a wipe failed in 6 of 36 tries, and once in CI: "late, window to 360 s: is lost, and no epoch says so".

**Cause.** The run goes at 200 times the wall clock, so the verifier allows 200 s of slack, and cannot tell whether that window ended before the wipe did, at 300 s. Any such window with no report counted as taken by the wipe.
But the run ends at 405 s, and the window is due at 420 s. The store held the same whole evidence in runs that passed and failed. Of the two queries that end together, either could be the one still unanswered, which at that speed is a quarter of a real second.
That its answer was only waiting for a worker is inferred, and was not traced.

**Fix.** A window that ends after the wipe, and after its query's last report, is lost only once it is due. `tests/verify/test_epochs.py` has both sides of that, and the first fails without the fix.

**Seen on the way.** From the wiped base's first request until it had fetched the plan, it and its one neighbour answered each other's beacons without a pause: 13 frames a second, for 5 to 11 s.
