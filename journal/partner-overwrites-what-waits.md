# A reachable probe overwrote the readings that an absent gauge would have matched

**How it showed.** Found while mending [returns-after-the-horizon](returns-after-the-horizon.md). A gauge came back
after longer than a log lasts, with its storm intact. Its probes had been within reach throughout, and no longer had
their side of it.

**Cause.** A pair waits on its missing source alone, so a dormant partner was not asked until that source had answered.

**Fix.** Once a burst could have filled two thirds of a log since a window began, the partners of its missing sources are
asked too, for an hour of windows at a time. One that failed its own predicate answers with a band, which completes the
window.

**Test.**
`tests/base/test_program.py::test_a_dormant_partner_is_fetched_before_it_overwrites_what_an_absent_source_will_match`

**Cost.** The partners of a source that stays away answer a request every hour, and send the readings that pass their
own predicates.

**Tried and failed.** Asking at half of the log. That completes a dead gauge's windows sooner, and left the soak with 96
open ones, where it demands over 100 in order to weigh them. Two thirds was chosen knowing that, and still leaves a quarter
of the log for the fetching.
