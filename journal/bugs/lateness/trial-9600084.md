# A trial of 13 nodes is late in 24 of its 27 window ends

**How it showed.** Seed 9600084 has a storm and 30% loss. Its base is wiped, and is then away or cut off until 901 s, and its four other gateways fail. From 930 s on, reports name up to four sources that have a route. No row is false.

**Found by.** The swarm, with fresh seeds. It fails in the same way at `97919a6d`.

**Cause.** Not traced.

**Fix.** None: it is open, and no attempt was made.

**Test.** `tests/lab/test_swarm.py::test_and_in_one_that_has_never_held`, which is expected to fail.

**Cost.** None.
