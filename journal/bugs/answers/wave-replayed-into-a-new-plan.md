# A lost wave of the old plan was replayed, and read as a round of the new one

**How it showed.** A new query shortened the round from 20 s to 15 s. Someone without the key replayed a relative wave that a relay had missed, while
it was still fresh, and a wrong total was called complete.

**Found by.** The audit of `fc189c9`.

**Cause.** The parent did not notice that the wave was older than the context against which it was read.

**Fix.** A wave is read only if it was sealed a round or more after its context's round ended, and a new era has only rounds that end after it began:
see [the argument](../../../docs/protocol.md#why-a-relative-wave-is-never-misread).

**Test.** `tests/stories/test_relative_waves.py::test_a_lost_wave_that_is_replayed_into_a_new_plan_is_not_read`, and
`tests/node/test_waves.py::test_after_a_change_of_the_round_none_is_closed_that_had_already_ended`

**Cost.** See [wave-of-another-plan](wave-of-another-plan.md).

**Independent check.** As for [wave-of-another-plan](wave-of-another-plan.md): no wave was misread, and a test fails without the rule.
