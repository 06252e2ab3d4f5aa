# In a round of summaries, the base waited for a wave that a failed relay had lost

**How it showed.** Three relays on a road of 12 hops failed just after a window of summaries ended. Five of 12 runs were late, and none had been before [the late wave](late-wave-is-lost.md) was mended.

**Found by.** An independent attack on that fix.

**Cause.** Such a wave was given 27 s whatever had happened, and the rest was too short to ask its sources.

**Fix.** It is given that long only while no node has failed since its round ended. The five runs now hold.

**Test.** `tests/base/test_round.py::test_a_wave_of_summaries_is_given_long_only_while_no_node_has_failed_since_its_round_ended`

**Cost.** After any failure in such a round, sources whose summaries are still on their way may be asked as well.
