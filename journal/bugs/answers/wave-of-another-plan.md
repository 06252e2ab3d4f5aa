# A relay that missed a change of the round's length read its child's wave under the old plan, and a wrong total was called complete

**How it showed.** A relay was paused while a new query changed the round from 30 s to 20 s. When it woke, it took its child's relative wave for the
next round of the old plan.

**Found by.** The audit of `fc189c9`.

**Cause.** A relative wave names its round by two bits, and its plan and context not at all. The parent guessed all three from its own clock.

**Fix.** The parent works the round out from the authenticated second in which the wave was sealed. A boot or a change of the round's length begins an
era: no relative wave of the era before is sealed, no round that has ended is closed, and waves are full for five of the longest rounds. With the
rules of the four sibling bugs, no wave can be misread: see [the
argument](../../../docs/protocol.md#why-a-relative-wave-is-never-misread).

**Test.** `tests/stories/test_relative_waves.py::test_a_relay_that_was_paused_through_a_change_of_the_round_does_not_misread_its_child`, and
`tests/node/test_waves.py::test_after_a_change_of_the_round_no_earlier_wave_is_sealed_as_a_relative_one`

**Cost.** No byte of the format changes. A node sends full waves for 150 s after it reboots or the round's length changes. A relative wave that is
still queued at such a change is dropped, and the base asks for its sources.
With [the mend for long answers](../lateness/many-reboots-never-answered.md), the first battery lasts 612 days on `creek` and 548 on `tarrow`, as before. On
`scatter` it lasts 183, 181 and 188 days with three seeds, where it lasted 187, 180 and 184.

**Tried and failed.** Naming plan and round in 32 more bits is plainer, but took 12% more radio energy on `creek`. Comparing frame counters lets a
reboot through 6 times in 100,000. Binding the context into the frame's tag makes a wave that needs a poll look like a forgery, after the radio has
acknowledged it.

**Independent check.** The argument was followed step by step, and holds. 70 random runs with rounds of 4 to 30 s, changes of plan, pauses, reboots,
rollbacks and replays compared each relative wave as read with the batch that was sent: none differed. Each rule was taken out in turn. One had no
test, and now has: `tests/node/test_waves.py::test_a_poll_for_a_wave_that_may_no_longer_be_relative_gets_it_in_full`.
