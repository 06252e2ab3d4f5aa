# A fault that passed during the survey cost a query that had been confirmed

**How it showed.** Some nodes slept, or were parted from the rest, for 5 to 30 s at the start. In 21 of 40 such trials
the second judgement refused a query that fitted. Two smaller flaws lay beside it: a base that lost its store before the
survey never judged again, and `meshjoin run` said "Admitted" and never took it back.

**Cause.** The second judgement took the survey's counts for the links' quality. It knew only the queries that the store
held as the base started, before any were restored. The display showed each query once.

**Fix.** It judges on `Mesh.at_best`: a link that was heard is as good as the mesh's good links, and one that was not is
missing only if sound links join its ends by another way. Until it has a survey, the desk notes every running query. The
display shows a decision again when it changes. **Still open,** in 2 of the 40: every node sleeps through half of the
survey. The hellos are then those of air that loses half of all frames, which must refuse. No node knows that it slept,
so only a second survey could tell them apart.

**Test.** `tests/base/test_judging.py::test_a_fault_that_passes_during_the_survey_costs_no_query`,
`test_a_base_that_loses_its_store_before_the_survey_still_judges_again` and
`test_the_operator_who_saw_a_query_admitted_is_told_when_it_is_refused`. What is open:
`test_nor_does_one_that_strikes_every_node_alike`, an expected failure.

**Cost.** A few links that are really weak, and a loss of up to some 40%, no longer refuse a confirmed query; `meshjoin
status` warns. A later submission is still judged by the survey as it stands, spoilt or not.
