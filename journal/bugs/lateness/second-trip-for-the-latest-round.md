# A source without the plan was always asked for one round too little

**How it showed.** In trial 246379 a district that had never had the plan or a parent came within reach, in air that loses 30% in spells. With four of five other seeds of the air, some of its windows were late.

**Found by.** The author, when a change to detours turned that trial red.

**Cause.** A round's windows are opened once its wave has had its time, up to 15 s after it ends, and the base asked only for open windows. A source that sends no batches had to be asked again
for the round that had already ended, and each trip took 10 to 25 s.

**Fix.** If at most 50 sources are asked, one that has sent no batch for two rounds is asked up to the end of the latest round.

**Test.** `tests/base/test_scheduler.py::test_a_few_sources_that_send_no_batches_are_asked_for_the_latest_round_too`, and the saved trial.

**Cost.** One more round's readings in such an answer, which a later batch may repeat. With this alone, two of seven seeds of the air still had one late report.

**A regression.** Gauges whose bursts outgrow small relays send no batches either. Asking them for two rounds at once made the older window late, with each of five seeds
(`tests/planner/test_admission.py::test_a_lesser_burst_that_those_small_relays_are_admitted_for_is_reported_on_time`). A table whose answers show a burst is now left out of the rule.
