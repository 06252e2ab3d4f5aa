# A check of the fixes to receivers, the status and the console

An independent check read the changes since `9ef89c69`, and tried the likeliest breaks on real processes, with Chromium and Alertmanager 0.25.0. It took 20 minutes on an overloaded machine, and ran no load.

## Finds

The fixes had brought all three. Each held with its trigger left out, and each is fixed.

| find | record |
|---|---|
| A copy of a backup, served with `--no-wait`, ended the real base's alerts | [copy-ends-the-live-alerts](../bugs/alarms/copy-ends-the-live-alerts.md) |
| The draft of a first rule overwrote a colleague's rule | [calm-time-and-first-draft](../bugs/console/calm-time-and-first-draft.md) |
| "No place was in alarm at" named a time when one was | the same |

The changes to Apprise and to the status's warnings were only read, and nothing was found.

## Changed tests

**`test_a_night_of_alarms` is as strict.** Only the awaited words changed, and the new ones need all that the old did, and no silent node.

**The drill of lost disks is no easier for anything that it drew at `9ef89c69`.** The desk is new, and is off without `--desk`. Without it the draws, faults and checks are the same.

**But what the desk excuses is a bug: `cut-off-journal-repeats-a-flood`.** The limit `flood-told-in-the-last-moments` covers a flood that no gateway heard of. Here one has, so what survives does tell the two histories apart.
A base that waited for every journal would not repeat it, though a dead gateway would then hold up every page. That is a trade-off, and no proof of a limit.
`test_windows_wait_for_the_only_gateway_that_heard_of_a_flood` is strictly expected to fail. It runs in one process: the drill was not run again.
The excuse is also wider than the bug. It takes in every alarm raised until the base has settled, even after the wires have healed, and even if a connected gateway knew the flood.

## Has any design a fix for `brief-alarm-fires-on`?

No sender has one, while Alertmanager's configuration is the user's. A flood that is over when the base learns of it must be sent as firing after its end, or never as firing.
These were sent to a real Alertmanager, with `group_wait` 4 s, `group_interval` 8 s and `send_resolved`:

| the alert | to a new group | to a group that has just paged |
|---|---|---|
| has already ended | nothing | listed as resolved, never as firing |
| fires for 2 s | nothing | not tried |
| fires for 2 s, with its start dated back | pages | listed as resolved, never as firing |
| is held for 20 s | pages | not tried |

So only an alert that outlasts the waits surely pages. The sender cannot choose its group, and Alertmanager's API does not say that an alert has paged.
Ending it on time keeps P82 and pages nobody, against P278. The check agrees that this is a limit. Reading the waits from the configuration could only shorten it.

## Leads, from reading

- `alerts_of` takes a 503 for an empty list. If the last sweep meets one, a lost alarm's alert fires for its day.
- An unknown alert ends after six minutes if any node is heard, even while its own gauge is cut off.
- A receiver that has failed, and is then set to want none of what waited, seems to keep its warning until it takes a test or a message.
- For up to a poll, the console can have a report and not yet the alarm that it raised.
