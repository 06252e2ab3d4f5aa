# A fault that passed during the survey cost a query that had been confirmed

**How it showed.** Some nodes slept, or were parted from the rest, for 5 to 30 s at the start. In 21 of 40 such trials
the second judgement refused a query that fitted. Two smaller flaws lay beside it: a base that lost its store before the
survey never judged again, and `meshjoin run` said "Admitted" and never took it back.

**Found by.** Not recorded. It came up among the mends that followed `fc189c9`.

**Cause.** The second judgement took the survey's counts for the links' quality. It knew only the queries that the store
held as the base started, before any were restored. The display showed each query once.

**Fix.** It judges on `Mesh.at_best`: a link that was heard is as good as the mesh's good links, and one that was not is
missing only if sound links join its ends by another way. Until it has a survey, the desk notes every running query. The
display shows a decision again when it changes.

That left a mesh that sleeps as a whole, whose counts are as low as in air that loses half of all frames, and every later
submission. But the counts do differ. Loss strikes the two ways of a link apart, and a fault takes the same seconds from
both. Where the thin links that part the mesh are more alike than loss would leave them, `Mesh.uninterrupted` gives
them the data sheet's quality, for every judgement and preview. The planner keeps the counts: with them the refused query
still lasted 323 to 427 days in seven such stories, against 384 unharmed.

| of 100 drawn surveys, those taken for interrupted | 11 nodes | 43 nodes | 61, all crowded |
|---|---|---|---|
| five nodes or all sleep for 6 to 11 s of 16 | 87 to 100 | 92 to 100 | 0 to 100 |
| one node does | 2 to 11 | 15 to 43 | 0 |
| wrongly: links that really deliver 25 to 65% | at most 4 | at most 3 | 0 |

The base's own links are too few to tell by. But it knows when it heard each frame, and a long silence of all its neighbours at once is a fault. It then
judges the links on which it heard anything by the data sheet, and stores which they are. Scaling its counts by the time for which it listened was tried, and still refused the query.

**Still open:** a crowded node lists only its best, and a node's few links are still too few.

**Test.** `tests/base/test_judging.py::test_a_fault_that_passes_during_the_survey_costs_no_query`,
`test_a_base_that_loses_its_store_before_the_survey_still_judges_again` and
`test_the_operator_who_saw_a_query_admitted_is_told_when_it_is_refused`. For the counts:
`test_nor_does_one_that_strikes_every_node_alike`,
`test_nor_does_a_fault_during_the_survey_cost_a_query_that_is_submitted_later` and
`test_links_that_are_really_weak_are_not_taken_for_an_interrupted_survey`. For the base:
`test_nor_does_a_fault_that_spoils_only_a_few_links`. What is open: `test_nor_does_one_that_strikes_a_few_relays`, an expected failure.

**Cost.** A few links that are really weak, and a loss of up to some 40%, no longer refuse a confirmed query; `meshjoin
status` warns. In a few meshes of a hundred whose weak links part them, those links are priced as good ones. So is one
that a fault spoilt in the survey, if it later becomes really poor.

**A few relays** have since been told by their own counts. One that slept has nearly all the frames of its waking time, so its counts crowd under one ceiling, where weak links scatter them.
`planner/interruptions.py` fits both accounts to every station with thin counts, and believes in sleep at odds of 100 for them all together. With two of six relays asleep for 11 s, 9 of 12 seeds had the query refused, and now 2 do.

| of 300 pairs of stations with drawn counts, those taken to have slept | 6 neighbours | 18 | 50 |
|---|---|---|---|
| awake for 5 to 10 frames of 16 | 24 to 62% | 99 to 100% | all |
| wrongly: links that deliver 25 to 65% | at most 1% | 1% | 2.3% |

Judging each station alone left 4 of the 12 refused. Odds of 20 left 1, but forgave up to 6% of weak relays, and a wrong admission is the worse mistake.
**Still open:** a relay that lists only a handful of counts (`test_nor_does_one_that_leaves_a_lone_relay_too_few_counts_to_tell_by`). It would take a second survey.
