# The base took idle air for jammed, asked nobody for 40 s, and named reachable sources

**How it showed.** After the mends of [relative waves](../answers/wave-of-another-plan.md), [long answers](many-reboots-never-answered.md) and the
[roll call](dense-mesh-never-settles.md), the saved trial `6071-full` failed: 14 reports of the window to 2040 s named up to 29 reachable sources.

**Found by.** The saved trials.

**Cause.** Not those mends. A rehearsal aims this trial's last fault, so other frames gave it another partition, from 1928 to 2013 s. Batches that had
queued behind its repair came over 40 s late, and at 2057 s the base judged the waves jammed. By 2063 s the queues were empty, and 37 reachable sources
were lacking. But the verdict stood for two rounds, so none was asked before the deadline. That rule is older than the mends, and was the known issue
`stops-asking-in-idle-air`. In the incident no link refused a packet, and no roll call backed off.

**Fix.** The base holds back only while batches keep coming. After 36 tries without one, which is 4 s here, it asks again.

**Test.** `tests/stories/test_faults.py::test_copies_of_an_old_batch_do_not_stop_the_base_from_asking`, and
`tests/base/test_scheduler.py::test_jammed_waves_stop_the_asking_only_while_batches_keep_coming_whatever_else_is_heard`

**Cost.** In a real jam with pauses between its batches, the base now asks in those pauses. Trial 120 is such a jam, and is about as late as before.

**Tried and failed.** Holding back while *any* frame comes: a child that answered polls every 2 s kept the verdict alive. Holding back only from over
50 sources, with or without that rule, made a run late that had not been. Deleting the rule did no harm in five runs of 6071, but was not tried in a real jam.

To compare versions on the same faults, a run was copied at the time given, and each copy's air was seeded anew. The figures are late reports.
The copies skipped the SQL, and with the air as saved they gave the same counts as the whole trials.

| trial, and the seeds of its air | before the three mends | after them | while any frame comes | while batches come |
|---|---|---|---|---|
| 6071 as saved | 0 | 14 | 0 | 0 |
| 6071, `--air-seed` 1 and 2 | 0, 0 | 0, 0 | | |
| 6071 with the new partition, 16 seeds from 1920 s | 0 | 13, in one run that was never jammed | | the same 13 |
| the failing run, 16 seeds from 2045 s | | 154, in 11 runs | 29, in 3 runs | **0** |
| 120 as saved | 95 | 154 | 154 | 177 |
| 120, 6 seeds from 1140 s | 57, 112, 67, 165, 0, 58 | 153, 84, 0, 0, 132, 16 | 77, 197 (two seeds) | 86, 211, 0, 0, 77, 54 |
| 120, those and 9 more, in all | | 1,157 | | 1,075 |
| 641 as saved | 16 | 0 | | 0 |

The last column is the fix. The late run that was never jammed was not traced, and is not mended. With 1 run against 0 in 16, it neither shows nor
rules out a small cost of the three mends.

**Trial 120 is still late, for [the reason that was known](../../decisions/lateness.md).** From 1260 s on, some 590 nodes lie behind a neck that carries about 200
bytes a second, and requests, detours and floods for a district that is cut off share it with the waves. Two windows are late before the base judges
anything jammed or a roll call backs off, and up to 1440 s no link refuses a packet. One seed's count says little: they range from 0 to over 200.

**Independent check.** 27 sources were put behind a link that delivered 3 to 20% of frames for five minutes. In 19 runs the base judged the waves jammed and batches paused for over 4 s. They had 67 incomplete first reports with this rule and 68 with the old, and none had more. Copies of an old batch every 2, 3 or 6 s left no source named, against 20 with the old rule. A jam of 900 nodes was not tried again.

The mends for wrong answers stay, so the test of trial 120 allows its present 177 late reports, where it allowed 95. Trial 641 now holds, and is held to that.
Nothing was aimed at it, so that is luck and no mend: [its cause](../../decisions/lateness.md) remains. With this fix all the other 39 large saved trials hold.

## Late again at `8538d5e`

14 reports of the window to 2010 s name up to 6 reachable sources, and one of the window to 1380 s names one.

**Cause.** The verdict of a jam again. A partition heals at 2025 s, and the batches parked behind it come over 40 s late. From 2034 to 2056 s the base asks for nobody, though 130 sources are
lacking and no answer is awaited after 2044 s: the timely wave of 2040 s keeps the verdict alive, into the last chance. When it lapses, the starved backlog (76 requests) and 58 parents set out together
with the urgent requests. The window to 1380 s goes the same way, from 1414 to 1431 s.

The scheduler's changes since `42876b1` are not the cause. From the same state its old rules are late in 2 of 3 seeds of the air, the same two as the new.
The whole trial holds at `42876b1` on these faults. Which change to the nodes or the planner led to another state was not traced.

**Tried, and left out.** In its last chance a window is asked for despite a jam, and if it lacks more than a few, parents and the backlog wait. Replayed from 2025 s:

| | seeds of the air that are late |
|---|---|
| `8538d5e` | 5 of 8 |
| asking despite the jam | 1 of 3 |
| parents and the backlog wait | 2 of 3 |
| both | **0 of 8** |
| both, but only for up to 200 sources | 1 of 3 |
| they wait, and only late batches keep the verdict alive | 0 of 3 |
| they wait, and a trickle is asked for throughout a jam | 1 of 3 |

With both, the window to 1380 s holds in 3 of 3 seeds from 1395 s. In real overload it changes little: over three seeds, 741 sources are named against 729 in an incident of trial 940002, and 4 against 14 in one of trial 120.
With it, whole runs of 6071 and 12055 are on time. But in trial 940003 it [keeps a real jam going](three-mends-for-the-last-seconds.md), and the backlog starves.

**Since.** The trial has held since [one more bit in some batches](../answers/long-summary-hides-a-dead-sensor.md) changed its traffic, and is in `once_failed/`. That is luck: the cause above is not mended.

**Since the calls.** The verdict of a jam was [deleted](../../decisions/self-mending-mesh.md), and nothing now stops requests in a last chance. The other half remained: the backlog set out with the urgent requests.
Trials 940012 and 940116 asked 43 to 97 sources for old readings 30 to 49 s into a window that was then late. Now only the overdue are asked while over 120 sources are lacking, or over 12 once half of the time has gone.
The tests are the last two of `tests/base/repair/test_scheduler.py`. A revision can wait up to two minutes longer. **Not mended:** a lot of parents that has waited for 40 s still goes in a last chance.
