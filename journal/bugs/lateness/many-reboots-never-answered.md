# An answer with a fact for each of many reboots outgrew a packet, and was dropped at every try

**How it showed.** A probe rebooted 120 times while it was cut off. The rows of its saved readings never came, although it was back for good.

**Found by.** The audit of `fc189c9`.

**Cause.** Only readings were charged to an answer's room, not holes or bounds. The link refused the packet, and no caller looked.

**Fix.** Every fact is charged at the size that it takes in a queue. A reply, a wave or other facts that the link refuses take a detour, and a detour
that it refuses goes in halves. A reply that finds no room to wait at a relay is passed on at once. A poll that is refused is tried again, and an
enrolment is not taken as given. The base counts wide bands when it fills a dispatch.

**Test.** `tests/stories/test_long_answers.py::test_a_probe_that_rebooted_120_times_while_it_was_cut_off_delivers_what_it_saved_before`, and
`tests/node/test_replies.py::test_a_reply_that_is_too_long_for_one_packet_still_reaches_the_base` with those beside it

**Cost.** A span with many holes takes more requests. A node whose queue is quite full still drops facts, as the air does, and the base asks again.

**Independent check.** Backlogs with dozens of reboots came through on the smallest nodes and frames. That holes and bounds are charged to an answer
had no test, and now has: `tests/node/test_replies.py::test_an_answer_that_is_nothing_but_holes_and_short_stretches_is_cut_too`.
Nor had a refused poll or enrolment: see the end of `tests/net/test_children.py`. Ten long backlogs also came through one relay of 1,280 bytes.
