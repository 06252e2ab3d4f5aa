# A query that was submitted to a quiet mesh was priced for calm air, and lasted half the season

**How it showed.** With 15% loss in spells of 3 s from start to end, a query was admitted with no warning, and the first battery lasted 90 to 102 days of 180. So it was if the mesh had run nothing before, if the same text had just been refused, or if the warm-up was two minutes.

**Found by.** An independent check of [the price of spells](spells-pass-for-a-fault.md).

**Cause.** Only nodes that send meet spells. The base took silence for calm, and judged again only in the warm-up.

**Fix.** When the air proves wearing, every query that was submitted in the last five minutes is judged again. And wearing air is taken to go on for an hour, unless half as many sources send without meeting it.

**Test.** `tests/base/test_judging.py::test_a_query_whose_own_traffic_reveals_the_spells_is_judged_by_them` and the next. For a short warm-up, `test_it_is_refused_so_soon_whichever_frames_the_spells_take`.

**Cost.** After a gale that passes, a mesh that has fallen quiet prices spells for up to an hour. An operator can override that. A base that restarts forgets them.

**Tried and failed.** It takes a minute or two of traffic to tell wearing air from a fault, and a query is not refused once its first window has ended. With windows of 30 s, five seeds each: submitted at 400 s, all were refused; at 1,200 s, three; after a warm-up of 120 s, two. The rest ran on with a warning, and did not last the season. To price the first few spells would refuse what fits in half-second ones. [The survey](../../decisions/bursts-in-the-survey.md) has since been made to show them.
