# A base that restarted while a new query plan was spreading threw away the far mesh's batches

**How it showed.** In drawn trial 940112 the base restarted with a new edition half spread. It had to ask hundreds of sources one by one, and named reachable ones.

**Found by.** The audit of `fc189c9`.

**Cause.** A restarted base knew only the edition that its neighbours held, and not even that one if its first plan thinned readings otherwise or was written afresh.

**Fix.** The plan is a log, so the earlier editions are its beginnings. The base works out the last five, from its neighbours' log, the stored one, and the one that was last rewritten, which it now stores too.
So it needs no store in the usual case. Each edition serves a block only if it runs that block's very fragment, and thins its readings no more than that block alone allows (`served_by`).

**Test.** `tests/stories/test_restarts.py::test_a_restarted_base_reads_the_batches_of_a_plan_that_is_half_replaced`, and for other peaks and a rewritten log
`tests/base/control/test_controller.py::test_after_a_restart_an_earlier_edition_still_serves_the_blocks_that_it_ran`

**Cost.** One more value in the store, of 32 KB at most, and five plans to load at a start. Nothing on the air.
