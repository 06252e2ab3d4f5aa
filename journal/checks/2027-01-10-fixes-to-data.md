# An independent check of the fixes to backups, the archive and the journal

The checker had not written the changes since `9ef89c69`. It read them, and tried the likeliest faults for half an hour
on a deployment of real processes, with two gauges and one gateway.

| tried | result |
|---|---|
| `9ef89c69` runs with an archive, an alarm and a webhook, and is upgraded | holds: the archive keeps its rows and goes on |
| `backup --since` before and after that upgrade, and a restore of the last | holds |
| The disk is then lost, and the old release's backup restored | holds: a shelved alarm and a table come back, no flood is told twice, and the archive is fetched again |
| A lone base on the wall clock is killed, and restarts with no gateway | holds: it sends the page that it owed within 10 s, and pages the lost gateway. An act and a question say that they are not saved |
| Its backup is restored with no gateway | holds: 409, and with `--no-wait` the alarms |
| A question that reads a table from after the backup | holds: it is answered again under its id |
| A restore, after a flood's peak has passed and it has been acknowledged | [paged again](../bugs/store/restore-pages-an-answered-flood.md). Fixed |
| A restore while an acknowledged flood's gauge is cut off | paged again: the same entry. Fixed |
| A restore of a backup from between a setting's edit and its restart | [undid a later edit](../bugs/store/backed-up-edit-undoes-a-later.md). Fixed |

Standbys, several gateways, full journals and large archives were only read.

## Changed tests

Each changed test of these parts was read against its old form, and none was eased.
In `test_quorums.py` both restores keep the old demand, and only the new snapshot cases allow a user who can but read.
The old patch in `test_desk.py` did take three arguments of four.

## Leads, from reading

- An alarm that comes back may still ask again if its lost windows are never reported, as when its query is put back
  as a new change.
- The coverage cursors go back with the store, so an ended alarm for uncovered readings may be raised again.
- An edit that waits at a standby overrules a later one from another base, whenever that standby takes over.
- If an origin is added at one base, the others may refuse their store before they follow its settings.
- Past alarms fit a journal wholly or not at all, and their absence is told only when somebody acts on one.
- After a change of an archive's step, a file that is deleted from the old folder counts as moved, and leaves the store.
