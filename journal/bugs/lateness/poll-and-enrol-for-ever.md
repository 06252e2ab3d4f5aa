# A parent and its child polled and answered each other for as long as a round lasts

**How it showed.** In air with spells of 3 s, one link carried 93 polls and 97 enrolments in a round. In calm air, a round of 13 messages took 214.

**Found by.** The author, while tracing [the drain in such air](orders-waste-harsh-air.md).

**Cause.** A child that had given its parent up sent its wave by a detour, and kept its promise of that wave. Polled for it, it repeated the promise. The wave was overdue, so the parent polled again at once, and meanwhile held back its own.

**Fix.** A child that is polled for a round which it has closed, and has no wave in hand, enrols for its next.

**Test.** `tests/stories/test_nacks.py::test_a_child_whose_wave_went_by_a_detour_does_not_promise_it_again_at_every_poll`

**Cost.** None.

**Tried and failed.** Nothing.
