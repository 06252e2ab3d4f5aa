# A lost wave that was replayed four rounds later was taken for the present round

**How it showed.** With a deadline of 10 s, four rounds fit the 20 s for which a frame stays fresh. Someone without the key replayed frames that the
air had lost, and false rows were called complete.

**Found by.** The audit of `fc189c9`.

**Cause.** The two bits of the round's number were read against the parent's clock. So were all other times that are sent by their low bits.

**Fix.** Every such time is read against the second in which the frame was sealed, which is authenticated. A relative wave is never sealed four rounds
or more after its own, and the link drops an expired packet wherever it stands in the queue: see [the
argument](../../../docs/protocol.md#why-a-relative-wave-is-never-misread).

**Test.** `tests/node/test_waves.py::test_a_lost_wave_that_is_replayed_four_rounds_later_is_not_taken_for_that_round`, and
`tests/node/test_waves.py::test_a_relative_wave_that_has_waited_four_rounds_in_the_queue_is_never_sealed`. An order, whose time of issue wraps after 82 s, could be
misdated in the same way: `tests/node/test_collection.py::test_an_old_order_that_is_replayed_while_its_frame_is_fresh_is_not_taken_for_a_new_one`

**Cost.** With rounds under 7.5 s, a relative wave is dropped after four rounds in a queue, where it used to wait 30 s.

**Independent check.** Random replays broke nothing. But the fix could be taken out of the real base, the real relay or the link's queue, and none of
its tests failed. `tests/stories/test_relative_waves.py::test_a_lost_wave_that_is_replayed_four_rounds_later_is_not_read_by_either_kind_of_parent` and
`tests/net/test_link.py::test_a_packet_that_has_expired_behind_one_that_has_not_is_never_sealed` now do.
