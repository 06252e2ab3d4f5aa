# A base that came back just before a round ended asked every source for the wave that was setting out

**How it showed.** In the large trial of seed 950014 the base was back 3.4 s before a round ended. It asked 190 sources at that moment. Their answers and the wave shared the air, and 33 sources were named late.

**Found by.** The author, while tracing fresh large trials.

**Cause.** It had no plan yet, so it took nobody to be due, and the wave to be in at once. And with no wave to go by, it took five seconds for the usual delay.

**Fix.** A restarted base with no plan takes everyone to be due. After rounds with no batch, the usual delay is taken to be half a round. That trial now holds.

**Test.** `tests/stories/test_restarts.py::test_nor_does_it_ask_for_a_wave_that_sets_out_before_it_has_made_its_plan`, and `tests/base/test_round.py::test_after_a_silence_a_wave_is_given_half_a_round`

**Cost.** If the first wave after a silence is really lost, a crowd is asked after 20 s, and not at once.
