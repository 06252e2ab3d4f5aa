# Marks are tables, and a marked station is kept out of the mesh's arithmetic

**Problem.** A jug test went to FEWS as reliable, and a blocked funnel made a catchment's rain too low and `complete`. To drop or scale readings at the base is not enough:
the mesh has filtered and added up raw values by then. A gauge at 7 mm with a gain of 1.25 passes `mm > 8`, and never sends a reading.

## Where marks are kept

| option | verdict |
|---|---|
| a table of their own in the store | a migration, a kind in the gateways' journal, a part of a run's copy of the catalog, and a rule for which marks a revision sees |
| one lookup table for all | each version holds every mark, so a year's would be quadratic, and two histories would clash on one name |
| **a lookup table for each node** | chosen. Versions, renewals, the journal, backups, standbys and a run's folder needed no line. A report's marks are those of its text, so a revision never changes them |

The price is a table's two minutes: a window that ends sooner than that does not honour a new mark. Its export is flagged.

## How the mesh is kept from deciding

| option | verdict |
|---|---|
| nodes apply marks | not built. It needs a new frame, a division in the predicate code, and every piece of evidence labelled by the marks that made it |
| rewrite the SQL to read a corrected subquery | not built. No rule would understand it, so the whole table would be shipped |
| treat the station like a leaver | not built. A request in every window, and its rules give up whenever a station's presence matters |
| always a listing, with weaker predicates | right, and kept for joins. A total of a week cannot be one, and an hourly total would ship every reading |
| **for one table, a second block with the marked stations** | chosen. The others' panes are inherited, so a week's total keeps its past |

Marks are applied where the sandbox builds its tables, so answers, questions, examinations and covers cannot differ. Only the listing of pairs and partials pass by that.

Radio energy in J/h, for the mesh and for its hottest node. There are 70 nodes in dry weather, with one gauge of middling distance marked for good. One seed, over one hour. A node idles at 1.19.

| query | no mark | a gain | bad |
|---|---|---|---|
| each gauge's hourly total | 0.48, 0.02 | 0.94, 0.16 | 0.94, 0.16 |
| each gauge's total of 15 minutes | 0.44, 0.02 | 0.88, 0.15 | 0.88, 0.15 |
| flags of a join of rain and soil, every 30 s | 6.32, 0.20 | 6.36, 0.20 | 6.17, 0.19 |

The join was not measured in a storm, where a listing costs more than flags.
One standing calibration costs an otherwise idle mesh a tenth of its days, since that station's path wakes in every round. To fetch its readings once a pane would be cheaper, and was not built.

## What failed

- **A wrong answer.** A bad mark on a plain filter left its block as it was, so the new text shared the old one's evidence. But that had readings without their times, which the new text passed over, and it called a third of a window complete. It was found by reading, after 43 seeds had missed it. Such a block now differs.
- A gauge that was marked as bad gave an all-clear in the two minutes before its text was renewed. The examination now looks at the newest marks.
- The planner ships a whole table's totals as readings if any block of it is a filter. That would have turned one marked gauge into all of them. The marked block is now exempt.
- A past mark would have kept its station's readings coming for ever. Each version now says when it was stored, and the base stores it again once that changes a plan.

## A long total's past

Any mark cost its station all of a long total that its log no longer held: a mark of an hour left a `hole` of 8.6 hours in two days, even once undone. Its panes were in the store, under the old block.

| option | verdict |
|---|---|
| inherit the untouched panes under the marked block's key | wrong. A second mark on that station keeps the plan and so the key, and would find panes that it touches |
| keep them under the first block's key | wrong. A live batch covers the marked station for every block of its plan, so it would pass for an empty pane |
| **keep all under the key that the station would have as a leaver, and choose for each window** | chosen. Undoing a mark and retiring the station then need no rule of their own |

The first draft added these panes before the leavers' conversion of scales, which drops every term if the marked station is the only other source. That was found by reading. They are now added last, and only if their key is the same with and without the leavers.
A pane that a mark touches, and that the log has lost, stays a `hole`: a sum cannot be corrected reading by reading.

The second block also made a total pass for a join in the readers' test of what can be traced. So one marked gauge and a move of any other named every gauge as a `hole`. An independent check found that on 900 nodes.

## Marks that are stored again

The doubt was that expired marks, stored again on a store that had silently gone back, would overrule newer ones at a late gateway. **It was wrong:** only an operator's change overrules, and the base's own is not stamped as one. Twelve stories, of snapshots and restores with one or two losses, all got the newer mark back.
Four of them showed another fault. If the gateway with the restated marks came second, they were listed as a clash, with advice to repeat them. A change that no operator was behind now clashes with nothing.

## The swarm

`swarm --desk` gives a seed's faults a mesh of up to 16 nodes, a query over reports, and an operator who marks, archives, and changes a table, a text and the fleet. The aim was 500 seeds. One takes half a minute on a busy machine, and these were run:

| seeds | code | result |
|---|---|---|
| 1,001 to 1,048 | before that wrong answer was mended | 47 held. Seed 1,020 was the trial's fault: a run's base is not built anew for a fleet that a wipe puts back. A run's base now starts on that fleet |
| 1,000,001 to 1,000,056, half of them with rolling joins | after | all held, over 5,751 windows |
| 9 with oddities and 5 with gateways, from a script | after | all held |
| 4 with drift, likewise | after | 3 failed the archive's check, which compares true times with stamps that are a millisecond off. It now goes by the stamps, as `--desk --drift` |
| 227 from 1,100,001 | `8c806efa` | One failed, by the draw's fault. Three tables that all burst were joined over ten minutes, which is 691 million combinations, and the base rightly refused that. Such a join now gets three minutes, so the long one is no longer drawn |
| 3 with drift, and 3 that retire a node and then wipe the base | just before `cf50cbc4` | all held |
| **138 from 1,200,001,** of the 500 that were aimed at | `cf50cbc4` | No false, missing or repeated row in 13,602 windows, and every archive was right. 35 retired a node. 1,200,071 failed as above, with five minutes: the draw's bound had been too high. It holds with the lower one. The rest were not run, as the machine's load was two to three times its cores |

With marks ignored on purpose, a first draw still passed, since dry gauges never passed its filter. The filter was turned round, and both seeds that were then tried failed.

## What is left

- A reader of reports cannot correct an input's published rows, so it only names the station. A 30-day total is then provisional there for 30 days.
- A node's marks are one name in the gateways' journal. If an operator marks that node on a store that has silently gone back, its lost marks are only listed.
- A marked source that is dead still keeps its windows open, though nothing of it would count.
- A bad span inside a standing calibration is refused as an overlap. The calibration must be ended and made again.
- While any mark exists, an answer whose order hangs on a sum of doubles is no longer trimmed to the readings that every strategy brings.
- `verify` excuses a marked source's naming for the whole window, and a query over reports may name any node that was ever marked.
