# In air that loses over half of all frames in spells, a mesh that runs no query is empty in three weeks

**How it showed.** With 55% loss in spells of 8 s, the hottest of 43 nodes drew 6 to 8 mW, though every query had been refused.

**Found by.** The author, while mending [the judgement in such air](spells-pass-for-a-fault.md).

**Cause.** A link then works both ways a fifth of the time, and a spell often outlasts the 7 s for which it is tried. Each failure is reported by a detour, which meets more failures and spells, and those are reported too. Orders that mend the tree, and roll calls, add to it.

**Fix.** None yet. No query is admitted in such air if it is there in the warm-up. Nodes would have to ration their news of failures, on which timely repair rests.

**Test.** `tests/base/test_judging.py::test_a_mesh_that_runs_no_query_lasts_the_season_in_any_air`, an expected failure

**Cost.** None.

**Tried and failed.** With no roll calls while the air is harsh and no query runs: 20 to 29 days. With the base wholly silent then: 30 to 50, as the nodes keep the storm up by themselves.

Rationing only the reports of spells was rejected on a count of half an hour's messages in that air. Of the commonest kinds in each five minutes, those reports were at most 340.
Answers to floods were up to 1,150, orders 310 to 440, reports of broken links 230 to 390, and corrections of the gradient 250 to 340. No one kind's removal would give the sevenfold gain that is needed.
