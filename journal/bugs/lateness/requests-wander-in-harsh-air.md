# In harsh air, requests went the long way round

**How it showed.** Trials 246379 and 108412 were late by turns, with every change to the air. In the first, a request for a source two hops inside a district took seven hops there, and its answer took half a minute.

**Found by.** The author, while tracing trial 246379.

**Cause.** A source route is drawn through other targets and along shared trunks, which saves frames. That takes a hop to be quick, and in harsh air each may have a spell to sit out.

**Fix.** In harsh air a route gets no discount for sharing.

**Test.** `tests/base/backfill/test_routing.py::test_in_harsh_air_no_route_takes_a_worse_way_to_share_it_with_another`, and both saved trials. The first also holds with three other seeds of the air.

**Cost.** In harsh air a dispatch branches more, and so takes more frames. That was not measured.
