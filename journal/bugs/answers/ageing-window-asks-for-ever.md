# The partner of a long-dead source was asked for the same span for ever

**How it showed.** A gauge had been dead for so long that its windows aged. The base asked its probe for the same 30 s again and again, and windows that the probe had missed in a short sleep
waited behind that until its log had overwritten the span: some three days with the default flash.

**Found by.** An independent tester.

**Cause.** An ageing window asks the partners of its missing sources, before their logs wrap. The request carried the join's band, the probe answered "all within it", and bounds leave a span lacking.
A source that a pair waits on stops being asked when its bounds settle the pair. A partner had no such end, since the pair stays unsettled whatever it says.

**Fix.** A partner is asked only while what it holds back could match.

The first idea was to ask with no band. That ends too, but it fetches days of readings that can match nothing, from every partner of every dead source. Nor is it sure to work:
needs of one source are merged, and one with no band takes on the other's.

**Test.** `test_the_partner_of_a_long_dead_source_is_asked_only_until_what_it_holds_back_cannot_match` in `tests/base/results/test_windows.py`.

**Cost.** None. No saved trial is long enough for a window to age.
