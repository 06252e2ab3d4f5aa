# On a long line, reports went out with most of their time left, and batches waited at its far end

**How it showed.** On 14 hops with 15% loss in spells of 3 s, and no fault, one run in five had a late window in its first four minutes. Most were published 10 to 40 s after their end.

**Found by.** An independent check, as [what was left](../lateness/reachable-sources-named-late.md) after four mends.

**Cause.** Four things.

- A probe that failed before any spell had been reported was believed.
- The base noted who was within reach only while a window waited. So after a quiet round, a source that had just fallen silent seemed to have been away for half a minute.
- A source that had been given up stayed excused for that window, and was left to the backlog even when it was back.
- A node kept no copy of a batch that it sent backwards if its parent had last advertised the cost of a detour, which stands until the next flood. The batch was then parked at the line's end, where floods seldom reach in such air.

**Fix.** A report waits for a source that has been silent for less than half a deadline, or two minutes once spells are known. Reach is noted at every step. Up to 50 sources to which a way has opened are urgent again.
A step to a child always leaves a copy.

| | late windows before | after |
|---|---|---|
| 61 seeds, the first four minutes of such air | 22, in 13 runs | 0 |
| the story's 8 seeds, 25 minutes each | 6, in 4 runs | 0 |

**Test.** In `tests/stories/test_stranded_waves.py`, `test_the_very_first_spell_is_not_taken_for_a_failure_although_a_probe_fails_in_it` and the story of fourteen hops.
`tests/node/test_detours.py::test_a_step_to_a_child_is_backwards_although_the_parent_last_advertised_the_cost_of_a_detour`.

**Cost.** The first report after a real failure comes about 35 s after its window, not 10 s. Where links have spells, those of the first two minutes come at their deadline. The busiest node of the line spends no more.

**Tried and failed.** Nothing. A spell has no longest length, so one can always outlast a deadline.

**Measured at `0522ac6`,** with the other mends of its time. The first battery lasts 536 days on `tarrow`, 295 on `gusty` and 173 on `scatter`, with one seed, against 536, 302 and 178 before.
Fresh small seeds were late in none of 47, and with `--odd` in 1 of 30. Before, it was none of 30, and 1 of 18.
