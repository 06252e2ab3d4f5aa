# Over many hops, losses in spells made one window in ten late

**How it showed.** On a line of 14 gauges with 15% loss in spells of 3 s, and no fault, reports named gauges as unreachable.

**Found by.** An independent check.

**Cause.** Batches [were dropped](stranded-batches.md) where their only way was silent for a moment. A node reported a spell once in 100 s, in the very air that loses reports, so the base could take minutes to call
the air harsh. A failed probe was taken as final, and the report went out with most of its time left. And suspects behind each other were cleared one hop for each round trip.

**Fix.** Until the air is called harsh, a spell is reported every 5 s. Once spells are known, a report waits for a source that has been silent for less than a deadline. Up to 50 sources are asked straight through suspects.
In the first four minutes of such air, with 40 seeds, the first two took the late windows from 29 to 19 and then to 10. The third took them from 42 to 18 with 120 other seeds.

**Test.** One each in `tests/node/test_detours.py`, `tests/stories/test_stranded_waves.py` and `tests/base/test_scheduler.py`.
The story is `tests/stories/test_stranded_waves.py::test_fourteen_hops_are_on_time_when_losses_come_in_spells_of_three_seconds`.

**Cost.** Where links have spells, the reports of the first minute after a real failure come at their deadline, and hold up later ones until then. Some requests go to nodes behind a dead one.

**Tried and failed.** Asking through suspects only once spells are known: no gain, as the trouble comes before that. What was left is mended in [first-spell-is-believed](../admission/first-spell-is-believed.md).
