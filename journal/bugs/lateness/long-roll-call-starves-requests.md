# A roll call that lasted for minutes kept all requests to a trickle

**How it showed.** In the large trial of seed 950002 the store was wiped, and the hellos of 900 nodes took over two minutes. All that time a sixth of the window was used for 340 lacking sources, and five rounds were late.

**Found by.** The author, while tracing fresh large trials.

**Cause.** Requests give way to the answers of a roll call, which usually take 10 to 20 s. Nothing bounded that.

**Fix.** They give way for 30 s. With this and other mends that trial has two late rounds, so it still fails: the hellos themselves do not give way.

**Test.** `tests/base/test_scheduler.py::test_a_roll_call_that_goes_on_and_on_does_not_keep_requests_to_a_trickle`

**Cost.** A survey that runs while windows fall due takes longer.
