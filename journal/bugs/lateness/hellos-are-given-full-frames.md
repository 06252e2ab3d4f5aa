# On a slow radio with long frames, a mesh of 60 had no tree when its first windows fell due

**How it showed.** With no fault, `test_a_radio_that_allows_long_frames_does_not_make_a_crowd_of_sixty` was late with seven of eight seeds. At `42876b1` it was with none.

**Found by.** The test suite, after [the backlog stopped asking for hellos during a roll call](backlog-starves.md).

**Cause.** The first roll call gave each hello the time of a full frame, so with frames of 222 bytes it lasted minutes. Those requests used to cut it short.

**Fix.** A hello is given the time of a frame of at most 40 bytes. All eight seeds are on time.

**Test.** That story.

**Cost.** None. No saved trial has longer frames. Whether those requests also helped a large mesh after a spoilt survey, as in [seed 940126](../../checks/trials-of-the-audit.md), has not been measured.
