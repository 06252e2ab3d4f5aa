# Bursts of a second and a half were priced as calm air

**How it showed.** With 15% loss in such bursts, a listing of 36 probes lasted 147 to 186 days on four seeds. In most minutes 11 to 19 of the probes met a burst, and it took 18 to call the air wearing.

**Found by.** An independent reading of `ffec6de6`, which had raised that share from a third to a half.

**Cause.** It was raised because bursts of half a second [could reach a third](spells-pass-for-a-fault.md). They do so only in a peak, as the nodes' first reports come together. On four seeds they peaked at 8 to 10, and then mostly stayed at 4 to 7.

**Fix.** A third is enough again, if it is seen a second time, a minute later. A half is believed at once, as is a third in the warm-up.

**Test.** `tests/base/test_silence.py::test_a_third_of_the_sources_make_the_air_wearing_if_they_go_on_meeting_bursts`

**Cost.** Between a third and a half, the finding comes a minute later than before `ffec6de6`.

**Tried and failed.** Nothing.
