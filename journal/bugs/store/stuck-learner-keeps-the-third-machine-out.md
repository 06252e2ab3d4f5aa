# A learner that never started kept the third machine out

**How it showed.** b enrolled, failed on a port that was taken, and stayed off. c never joined, and logged no cause.

**Found by.** An independent check, on real processes.

**Cause.** etcd takes one learner at a time, and its refusal was taken for silence.

**Fix.** A member checks its ports before it enrols. It removes another's learner after 10 s, and twice as long for each next one, so two slow ones do not remove each other for ever. It logs why it cannot join.

**Test.** `tests/standby/test_member.py::test_a_learner_that_never_catches_up_does_not_keep_the_third_machine_out`

**Cost.** If two machines join at once, a slow one may have to begin again.

**Tried and failed.** Nothing.
