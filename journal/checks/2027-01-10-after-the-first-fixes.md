# Where things stand after the first fixes to `9ef89c69`

Independent checks had found about a hundred bugs in that release, each with a script that drives the real programs. This page says what is mended, what is not, and what nobody has tried. [The known issues](../../docs/known-issues.md) have each open bug.

## What the checks found

Three checks of the release, of the core, the clients and the operator's tools, gave 20 more scripts. Each has held since its fix.
The record of the core had 93 promises held and 13 broken, and did not reach 221.

Five further checks then tried the fixes: of [data](2027-01-10-fixes-to-data.md), [answers](2027-01-10-fixes-to-answers.md), [alarms](2027-01-10-fixes-to-alarms.md), [logs and changes](2027-01-10-fixes-to-logs-and-changes.md), and [receivers](2027-01-10-fixes-to-receivers.md).
In about 20 minutes each they found 18 bugs, most of them in the new code, and fixed 15. **No further check has tried those 15 fixes.** Every check found something, so there are more.

They also found that three checkers had been eased. The change to the swarm's model of alarms was undone. `verify/derived.py` and `verify/stamps.py` are only partly as strict as they should be, and a new drill of lost disks excuses too much.

Of the release's known cases, only `slow-downloads-shut-out-other-viewers` is known to show still. Each of the others was run again after its own fix, but they have not all been run together on the last commit. Some hold by a refusal, and a new gauge's lost rain is named but not recovered.

## Not done

| part | what is left |
|---|---|
| lost data | A run does not recover as a deployment does: it loses open alarms, and `wipe-ends-revisions` and `wipe-restarts-raise-after` stand. Three kinds of undated life are never dated. The two oldest known issues on data are unchanged. Drawn losses: 75 with a lone base, none with three bases, archives or `keep_days`. Real power cuts: 14, with a lone base, and nothing lost |
| alarms | The judge by intent held on 88 fresh seeds, of the 1,000 aimed at, before the last fixes. The code that decides an all-clear grew from 3,266 lines to about 3,800, and one guess remains. Turns take 2.5 s in a flood at 300 places. Nothing was run on 900 nodes |
| answers | The ten rules agree across a swap only if the gauges do not overlap. The drawn orders are held against the most frugal strategy, not each. "What a file cannot show" was not tried again |
| changes | Tables and marks have one path. [The fleet and the replay do not](../decisions/one-path-for-a-change.md), and no request outlives a failover. Nothing was run at 10,000 nodes, and there is no benchmark of a season |
| lateness | Three traced causes are mended. The brake, the census, the colliding radio, the days that `scatter` lost and needless refusals are untouched. Two of the six cut-down cases are saved trials, and [the other four are as late as before](../bugs/lateness/three-traced-causes.md) |
| twins | None is built |
| the manual | Its contradictions and most faults that only the journal admits have not been gone through. Of the limits, an independent check has confirmed only that `brief-alarm-fires-on` has no fix. The source has grown from 117,000 lines to 123,000: the fixes added stored summaries, cursors, trials of rules, a judge by intent and the dating of undated lives, and deleted less than was hoped |

## For whoever goes on

- The wire has a new fact, `Undated`, and a verdict on requests, but its version has not been raised. A relay of `9ef89c69` drops those packets. Raise it with the next change of frames.
- The referee bounds a stamp's error by drift alone, and takes an undated life for a hole. So it will blame a run in which such a life is dated.
- `tests/outside/deployment/oracle/truth.py` still rounds corrected values, so that drill will fail falsely under a calibration.
- One promise is narrower than it was, and should be put back: in a total of over an hour, an early skipped sample between two zeros no longer holds an alarm.
- After a plain restart, pages wait up to 16 s for a gateway's journal.
- A stored rule whose threshold is milder than its query's filter stays unknown after the upgrade, so its next flood pages nobody until it is set again. The changelog has the step, but a migration would be safer.

## Leads with no script

- Dropping and adding a total again, or reverting its filter, may lose subtotals as a pause did.
- A replaced text's last window can page on rain that fell after its successor began.
- A power cut while a node dates its own life may lose the rest of that life.
- A standby's waiting edit of settings may overrule a later one at a takeover.
- Ended coverage alarms may be raised again after a restore.
- A guard inside a subquery's `FILTER`, and a filter behind a cast, may still clear a flood.
- `standby folder` does not copy the certificates of `[https]`, and a killed `init` may not be repeatable.
