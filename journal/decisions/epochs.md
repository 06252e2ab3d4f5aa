# A loss of reports begins an epoch, and readers are told once

**Problem.** Three mechanisms tried to hide a loss of the store from its readers, and eight known issues were their edges.

| mechanism | lines | what was wrong with it |
|---|---|---|
| [stand-ins](stand-ins.md), and windows reported afresh | 707, and hooks in some 30 files | They rested on a list of the lost reports, which the emulator read from the store just before it wiped it. No deployment ever had that list |
| [renumbering](../bugs/store/backup-brings-back-discarded-reports.md) a better copy's reports | 101, and spans at the gateways | It rewrote published reports, held the loop for 10 s, and gave up beyond 50,000 |
| [the broker's bookmark](../bugs/store/restore-repeats-mqtt.md) | 60, and 40 elsewhere | It needed a second topic, a retained message and a gateway. A broker without retained messages hung up on it every 100 reports |

**These are promises withdrawn, and not bugs mended.** A reader of a wiped run no longer gets the windows that it lacked: it is told which they are.

## The design

- An epoch takes a number from the sequence of the reports. So a cursor stays one integer, says which epochs its reader has passed, and every old cursor is still valid.
- Its announcement has a place among the reports. It names the last report that stands, and for each query the last window that does not come again.
- It is worked out from the store, and only five numbers are recorded.
- A cursor that names nothing in the store proves a loss, though the base has not noticed one. That reader gets the same announcement, and its cursor is put back to the last report that stands.

## Options

| question | option | |
|---|---|---|
| how a cursor carries its epoch | `EPOCH-NUMBER` as the id | every program that reads an id as a number would break |
| | **a number in the same sequence** | chosen |
| when an epoch begins | at every start | a restart would look like a loss, and readers would learn to ignore it |
| | only when the base knows | a snapshot that no gateway shows to be old would be missed |
| | **when it knows, or a cursor proves it** | chosen |
| the time | one for all queries | after a rollback it must be the latest of theirs, so a client would count as lost the windows that were only about to come |
| | **one, and each query's own beside it** | chosen |
| a superseded copy | refuse it | worked through, with spans of numbers at the gateways. A base finds out only when a gateway dials, so it would stop after it had begun to report. And to restore Monday's backup by mistake would lose Friday's archive for good |
| | **begin a new epoch on it** | chosen. Its old epoch is never resumed and nothing is sent again. The windows that only it has are named to a reader of the other history, like any others, and are in its exports |
| a backlog for the broker, after a restore | skip it, and announce that | a report that was never sent would be lost to push consumers |
| | **send it again** | chosen: it is right in both histories, and a repeat has the same `id` |
| telling the broker | a field in each report only | a consumer would need the API to learn the time |
| | **a message on `PREFIX/epochs`, and the field** | chosen. An access list may refuse the new topic, so a refusal of it holds up no report |

## Measured

| check | result |
|---|---|
| `creek-empty-disk` and `creek-old-disk`, under an independent checker | every promise holds. 495 and 523 days, and 15.2 and 14.1 J, as with the release |
| clients recorded from outside through a wipe, and twice through a rollback and a wipe | no breach. Each of three streams was told once of each loss |
| the six saved trials that wipe or roll back the base | all hold |
| 18 fresh seeds that do so, with the swarm's four readers | no reader missed a window or got one twice untold. 17 hold; in 7700022 (`--gateways`) a query is refused for the base's memory |
| a poll of `/reports` after a wipe, median of 150, twice on a loaded machine | 2.4 and 3.4 ms, against the release's 2.2 and 2.8 |
| a broker with no retained messages, and a backlog of 230 | one connection |

## Wrong guesses

- That a superseded copy has to be recognised. The first interface had three calls for that. But a reader of the other history has a cursor that this store lacks, which is all the proof needed, and readers of this history lack nothing.
- That the epoch's number could be reserved as other numbers are, by raising the catalog's version. A store that has gone back would then refuse the replay of its lost changes as older than its own.
- That the server could name the windows that a reader lacks. A number does not say which window it was, once the store is gone. The server gives the upper end, and `Client` the lower.

The `epoch` event is written `data:{…}`, with no space. That is valid, and the released client, which takes every line that begins `data: ` for a report, passes over it.

## What is left

- `lost-store-takes-back-complete-windows`: a window that comes again may lack a source that has gone since. The reader has been told that it comes again.
- After a rollback or an empty start, the floods in the windows that come again were raised again. [That is mended](../bugs/alarms/wipe-tells-a-flood-again.md).
- After a run's wipe, a flood at a gauge that was cut off before the wipe is not raised by a revision, and a count towards `raise_after` begins anew. Those windows are named as lost.
- A snapshot that takes only the last five seconds' reports, or only ones that no gateway could be told of, begins no epoch. Streams and pollers are told by their cursors. An MQTT consumer has only `follows`, and a receiver of alarms has nothing.
  At first that span was ten minutes, to spare the gateways' flash, and an independent check lost a minute unannounced. The receipt now follows new reports. That is by estimate 3,000 to 6,000 writes a day with rounds of 30 s, and 17,280 at most: at 4 KiB each, 70 MB, or about two cycles a day of the 32 MiB that the reference needs anyway. To keep the last number in RAM would spare even that, but needs two new messages, and forgets it in a power cut.
- A reader is told twice if its cursor proves a loss before a gateway shows it to the base. The second announcement voids nothing.
- `meshjoin verify` no longer judges the folders `stand-ins/` and `afresh/` of an earlier release's run.
