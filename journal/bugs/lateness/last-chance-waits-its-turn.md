# A window had no last chance while an earlier one waited for two dead sources

**How it showed.** At `42876b1`, in trial 940116, 7 reports of the windows to 1110 s named up to 37 reachable sources. It has windows of 20 and of 30 s.

**Found by.** The audit of `fc189c9`, whose large seeds were run again.

**Cause.** Only the window with the earliest deadline had the whole air in its last 18 s, and all others a trickle. The window to 1100 s lacked two sources that were out of reach, and held that place until 1159 s.
So the 67 sources of the window to 1110 s were asked with 11 s left, in harsh air.

**Fix.** Every window that is in its last 18 s counts among the earliest. Where all windows end 30 s apart, nothing changes.

**Test.** `tests/base/results/test_last_chance.py`. With four seeds of the air for that minute, 9 to 15 sources are late, where 25 to 40 were. **So the trial is still late**: 182 nodes have just fallen silent,
and requests go on meeting them, at 8 s each.

**Cost.** The first window shares its last seconds with the next.

**Tried and failed.** Nothing else.
