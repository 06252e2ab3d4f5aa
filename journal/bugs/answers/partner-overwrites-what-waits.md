# A reachable probe overwrote the readings that an absent gauge would have matched

**How it showed.** Found while mending [returns-after-the-horizon](../lateness/returns-after-the-horizon.md). A gauge came back
after longer than a log lasts, with its storm intact. Its probes had been within reach throughout, and no longer had
their side of it.

**Found by.** The author, while mending another bug.

**Cause.** A pair waits on its missing source alone, so a dormant partner was not asked until that source had answered.

**Fix.** Once two thirds of a log could have been filled since a window began, the partners of its missing sources are
asked too, for up to an hour of windows at a time. The rate is the worst that admission reckons with: the burst, or two records a
sample if they all come late. That leaves a quarter of the log for the fetching: 14 hours with the usual flash, and 85
minutes at a burst of 20. One that failed its own predicate answers with a band, which completes the
window.

**Test.**
`tests/base/test_program.py::test_a_dormant_partner_is_fetched_before_it_overwrites_what_an_absent_source_will_match`,
`tests/base/test_program.py::test_so_too_a_partner_whose_late_samples_fill_its_log_twice_as_fast`

**Cost.** The partners of a source that stays away answer a request every hour, and send the readings that pass their
own predicates.

**Tried and failed.** Two thirds of the log at the declared burst, chosen because a half left the soak with 96 open windows,
where it demands over 100. But late samples wrap a log in half the time, and their rows were lost. The soak's demand was
what had gone wrong: it is there to weigh windows that reach the horizon, and once partners are asked, none of the dead
gauge's does. So the soak now runs twice on the same scenario and seed. With the partners left unasked, it has all its old limits. With
them asked, it has the same but for the number of open windows, which is about 60.

**Independent check.** Samples that all come late lost the partners' rows; mended as above. A second check found the soak's new lower bound, of no windows at all, too weak.
With the partners asked, it now demands from 52 to 83 open ones, which follows from the log's size. A third check saw 58 and 60, whatever the hash seed, and the test failed when partners were asked at half a log or at a whole one.
