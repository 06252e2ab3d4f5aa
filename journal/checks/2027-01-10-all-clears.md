# All-clears, tried on fresh rules

An independent check of [measured all-clears](../decisions/measured-all-clear.md), begun at `6b776904` and ended at `b5bd64a7`, beside the release `cdc81c10`.
A model wrote the stories after reading the code, and set each one's weather, so the truth is known. They aim at weak places, so the counts are no rate of failure.
All ran on meshes of up to five nodes, in virtual time. Those that found something are in `tests/stories/test_false_all_clears.py`. P78, P79 and P154 to P167 were drawn from the documents.

## Stories

| of the first 116 | found | now |
|---|---|---|
| a river above its rating, in 23 spellings | 12 cleared. Among them were the two usual ones: interpolation between points, and bands made with `lead` | mended, by a test that needs no form |
| a hole above a safe band; a shorter rating loaded in the flood; rows chosen by `version > 1` | each cleared | the last is left |
| a forecast that runs out | 3 of 14 cleared | left |
| two slow tables, of 60 and 70 s, in a steady storm | cleared and raised by turns. The release kept it open | mended |
| one of a place's two gauges fails to zero, with a `step` | cleared once the other fell | mended |
| a river falls while its gauge is down, with a `step` | never cleared | mended |
| a slow gauge fails, or is above its rating | passed for known between samples | the second is left |
| `covered_by` over a list of points | 3 of 4 spellings raised nothing, and gave no warning | it warns |
| skips under outer and anti joins, jitter, bursts and rates of rise; tipping gauges through five kinds of fault; thresholds; restarts, rollbacks, pauses and replaced texts; retirements; cuts of 75 minutes; the sampled radio | all held | |

The first fix was tried on 10 fresh stories. Two still cleared, and two alarms that had no rating now never cleared, as any lookup table was taken for one. The second fix mended three of the four, and failed both of two more.
So the kind is not closed: whether a reading has fallen off a table is still guessed.

30 random runs mixed floods with skips, faults of nodes and of the base, new texts, tables and rules, and acknowledgements, with windows leaving memory after five minutes. Six were on the sampled radio.
None crashed, none of their 66 all-clears was false, and the right alarms were open at the end. They ran before the fixes.

## The changed tests

The stories of alarms and the tests of the shelf are as strict as those that they replace. So is the import's test of a zone among units.
The upgrade test may ignore `mildest_severity` in the fixture of `66b8218`: no page of that commit names it, though its API gave it, and the release has no such field.
`tests/support/floods.py` stubs the gathering of evidence, so the tests that use it prove the order of pages, and nothing of clearing.

**The swarm's model is weaker than the release's.** It is stricter on false all-clears. But a base that never clears an alarm was run on seeds 9830001 to 9830007:

| | seeds that failed, of 7 |
|---|---|
| the release's model | 3 |
| at `6b776904` | 0, and 0 with `--floods` |
| at `dc6e4916`, where a calm must be followed by an all-clear or a reason | 1, and 2 with `--floods` |

- An alarm that gives a reason, true or not, is excused for ten minutes after any fault anywhere, and for good after one that never ends. These trials have 17 to 42 faults in about 20 minutes. A second flood at an open alarm has the same excuse.
- It no longer checks that a raising comes with its report, nor that a place which matches now is in alarm.
- The trials that were saved earlier run a base that asks for no evidence (`Unasking`). So they do not show that the default product keeps their deadlines while an alarm clears.

The second has since been put back, and the third now holds only of the large trials.

## What is left

All five have since been [fixed](../decisions/stated-covers.md).

| known issue | cause |
|---|---|
| `reading-off-a-table-clears` | A table with one row for a station is taken for a threshold. A stretched band reaches only to the next row, though an inequality rules that out. And where the `worst` is the `lowest`, readings are capped from below, though the river rose |
| `spent-forecast-clears` | A forecast counts as spent only if the source can no longer match at all |
| `points-are-not-covered` | `covered_by` knows a range by its form |
| `thresholds-pass-for-a-rating` | A place that matches with lower readings, but not with zero, is taken to have left its table |
| `slow-gauge-passes-for-known` | A window with no sample due is examined as quiet, which drops the reason |

Two all-clears follow the documents, and may still surprise a desk. Under `LIMIT 1`, a flooding place clears when a smaller node ties with it. And a sensor that has failed to zero is believed again after any upward jump.

**Not reached:** real processes, the console, receivers and CAP; windows of over a day; sensors with several columns or NULLs; moved nodes; a standby; large meshes; the warning of unwatched sources.
The pooled emulator's and the sampled radio's own promises were listed, and not checked.
