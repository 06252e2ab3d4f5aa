# One frame under the right key, with a huge number in it, raised an exception in the base

**How it showed.** A status with a value of 2^63, a hole with a span of 2^54 s, and a beacon with the highest stamp each stopped the base.

**Found by.** The audit of `fc189c9`.

**Cause.** A Golomb code has no width, and only the numbers that size a loop were bounded. A plan's stamp fitted its 32 bits, but the base's next one
did not.

**Fix.** Values, bands, times, node ids, counts and costs are bounded as they are decoded, and a packet that exceeds a bound is rejected whole. So is
a beacon whose plan is stamped decades ahead. The readings in a series were already checked where they are used.

**Test.** `tests/stories/test_attacks.py::test_no_number_is_so_large_that_it_crashes_a_node_or_the_base`, which puts numbers of up to 128 bits into
any field of any message, and `test_a_number_that_nothing_could_hold_is_rejected_and_changes_nothing`

**Cost.** None. A holder of the key can still lie.

**Independent check.** Over 100 runs, each with thousands of sealed messages whose numbers had 1 to 128 bits, under six kinds of query and with
restarts of the base: nothing crashed or hung.
