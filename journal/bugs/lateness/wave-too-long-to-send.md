# A relay joined batches until its wave was too long to send

**How it showed.** With no fault, the round of 180 noisy gauges was lost at a relay, and each had to be asked by itself.

**Found by.** The audit of `fc189c9`.

**Cause.** Relays joined batches by an estimate, which is under half the truth for a few noisy readings, and knows nothing
of the totals that the join will find. The link refused the result, and a batch cannot be split.

**Fix.** A relay joins into a copy. If that is large in memory, it is packed and measured, and kept only if it fits the
longest packet with its notes. Otherwise the newcomer goes up by itself. Waves, replies and detours that the link refuses
already took a detour or went in halves. A poll that it refuses is now tried again. What else it may refuse is made good
by the base: a lead's call to a follower, and a dispatch.

**Test.** `tests/stories/test_full_air.py::test_no_wave_outgrows_the_longest_packet` and
`tests/node/test_round.py::test_a_join_that_would_be_too_long_to_send_is_not_made`.

**Cost.** A relay packs a large batch once for each child. The story's windows come after 25 s, not 36.
