# A deaf neighbour kept a rebooted gauge from the time

**Found by.** An independent check.

**How it showed.** A relay heard two nodes whose receivers were dead. A quarter of an hour later, each two-second reboot of a gauge behind it kept that gauge out of the reports for minutes.

**Cause.** A node without the time calls for ever. All such askers shared one ration of answers, which bounds what recorded questions can cost: 64, and then one in two minutes. The deaf nodes used it up.

**Fix.** A node counts its answers to each of up to eight such askers. One that has had four, and still lacks the time, may use only half of the ration. The bound on all answers is as it was.

**Test.** `test_neighbours_that_cannot_hear_do_not_keep_a_rebooted_gauge_from_the_time` in `tests/stories/test_drifting_clocks.py`.

**Cost.** 48 bytes of RAM. Over eight deaf neighbours of one relay can still use the ration up.
