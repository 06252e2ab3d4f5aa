# Alarms: any sign raises one, and only proof clears it

**The problem.** Tried as a duty operator would, the product could not name the three worst places or wake anyone. The manual sent users to Prometheus, whose
alert on `rows_total` knows no place, and resolves as soon as rows stop coming. That is just what happens when a flood takes the gauge.

## Three values, not two

Each window says of each place that it matches, is quiet, or is unknown.

| which missing sources make a place unknown | |
|---|---|
| any that the report names | rejected. On 900 nodes one is always dead, so nothing would ever clear |
| the place's own node | rejected as wrong. A report names one source of each unsettled pair, and that may be the probe beside the gauge |
| those that `Influence` says can meet the place's key | chosen. It already decides which rows are provisional, and errs toward doubt |

A place that no source reaches is unknown too. That covers a replacement or a table that drops the place, and would also fail safe if the two sides ever spelt a key differently.

## Revisions

Counters of consecutive windows were the first idea, and were dropped on paper. After a partition heals, revisions of old windows come in between the live ones. A counter is then reset by each quiet live window, and
never raises the flood that was missed. With `raise_after = 1` it raises and clears once for every revision.

The second idea was to ignore a match inside the span of an earlier alarm. That swallows a second flood in the same outage, and depends on revisions coming oldest first.

So the store keeps each window's finding, for 30 days, and a match raises an alarm if it is the one that brings its run up to the count. Whether one is raised then does not depend on order. Its severity did, until [spells](alarm-spells.md).
A run that is still going on is raised whatever came before, so a withdrawn alarm comes back if its place matches again.

## Which is the worst

The list first went by the highest severity that an alarm had had. Half an hour into the demo's storm, a gauge that had eased to 8.9 mm stood above one that had risen to 10.6, and still said "severe".
To lower `severity` itself would call people again each time a value wavered about a threshold. So the last match has a severity of its own, by which lists go.

## Where it runs

A follower of the store would have been simpler, but the report and its alarm could then be parted, and every reader would have to allow for that. They share a transaction.
The rows, of which a listing may have millions, are reduced to places on the worker that made the answer. The open alarms are kept in memory, and a transaction can fail after they have changed.
Rather than undo, the register compares the table's checksum with the one that it last left, and reads the table again if they differ.

Processor time for one window, on a busy machine, with 100 rows a place drawn from a Zipf law, and no sync:

| places | rows to places, on the worker | on the loop: all raised | all match again | all cleared |
|---|---|---|---|---|
| 300 | 3 to 14 ms | 49 ms | 18 ms | 29 ms |
| 3,000 | 21 to 79 | 439 | 181 to 245 | 314 |
| 10,000 | 63 to 129 | 1,528 | 681 to 835 | 960 |

Each open alarm is written again in each window that it matches. That is the next thing to cut, if whole meshes of 10,000 are to be in alarm under many rules.

## Telling people

| option | |
|---|---|
| a row for each message and receiver | rejected: a storm would multiply the commit of a report by the number of receivers |
| a cursor into the events, as MQTT's for reports | a digest that is sent again would have grown, and have another id |
| a cursor, and the end of the message in flight, committed first | chosen. It is two small commits a message, and a base that cannot commit cannot begin one |

What was read, and what it changed:

- Alertmanager's documents ask for an alert to be sent again every 30 s to 3 minutes. Without `endsAt` it is resolved after a timeout, so a dead base would send everyone an all-clear. Ours carry a day.
  Labels are the identity, so an escalation is a second alert, and ending the first would read as a resolution. Both fire until the end.
- RFC 5321, 6.1: a server that answers 250 to the data takes responsibility for the mail. That is where our promise stops. Apprise makes a new `Message-ID` at each try, so the stable id is in the body.
- CAP 1.2 forbids `Z`, and gives UTC as `-00:00`. `tests/serve/test_cap.py` holds each kind of message to OASIS's XSD, as the package `capvalidator` has it. The Atom around them has not been validated.
- Apprise calls a message failed if any one recipient refuses it. One mistyped address would so have sent the others the same mail every 30 s, and no later one. An address may name only one.
- The fuzzer of the API may not set receivers, as the base would call the addresses that it makes up.

## Checks

The swarm gives up to three queries of each trial a rule, and `lab/alarms.py` judges the events from the reports. Seeds 880001 to 880038 raised 260 alarms, 15 of them late, and cleared 89, with no complaint.
The model catches a judge that ignores doubt, one that never clears, and one that ignores revisions.
At `510dd05b`, seeds 881001 to 881029 raised 285, cleared 129 and made one unknown 439 times, with no complaint. With doubt ignored on purpose, `meshjoin swarm --seed 881006` failed, with 61.

In two runs of `make run NODES=200` on a busy machine, the three worst places were on a desktop's and a phone's page 1.4 and 1.9 s after the first report.

One bug came from a merge. A change of the fleet builds the base's parts anew, and the call-outs went on with the old list of receivers, so one that was added later was told nothing. The list now outlives the rebuild.
