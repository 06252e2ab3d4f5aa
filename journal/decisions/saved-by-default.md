# Everything that a base keeps is declared, and what is irreplaceable leaves by the store

**The problem.** An independent check found nine ways in which a restore lost something confirmed. In each, a feature
had added a table, a key or a file, and nobody had added it to the journal's list.

**The design.** `service/changes/holdings.py` gives each table, key and file one of six fates. Tests fail on a table
in the schema, a key in the source or in a store that has been through a loss, a file in its folder, or a route that
changes something without waiting for its copy, if it is not declared. The keys that the journal watches come from
that declaration, and a key that is declared a `VALUE` needs no other code. Edited settings are put into the store,
so the standbys, the backup and the journal get them in the way that they get everything else.

## Alarms

| option | why not, or why |
|---|---|
| Only endings that all receivers have taken, as before | An open alarm comes back under another number, without its acts, and nobody ends the first |
| The rows of the open alarms | Each changes in every window: for 900 alarms, about 0.5 MB of a gateway's flash in every round. Not built |
| The rule's windows too, with their pages | Larger still, and the logs give them again. Not built |
| **The events, and each receiver's cursors** | An event holds the whole alarm, and a steady flood has none. Chosen |

Events are only ever added, so two histories merge by union. Three things need care.

- **Windows come again with no pages in them.** So a match that lies in a lost alarm's span is left out of its flood,
  and if that alarm is open, its page is put into the window. Only matches after its last event are judged anew.
- **A cursor cannot go back.** If the store has meanwhile sent a receiver later events, the lost ones that it was
  owed lie behind it. Such floods do not count as told, and are raised again.
- **Nor may it skip.** It takes the journal's place only if no event that this store alone has lies between.

Records are not stamped in the commit that makes them, as changes are, since that would read the whole catalog at
every event. They are looked at in each turn of the loop, and copied at most once a second, or at once for an act.
That is safe because no stamp decides between two records.

With 3,000 open alarms and 6,000 events, on a busy machine, in processor time on the loop: a look that finds nothing
takes 0.08 ms, one more event 65 ms and 680 bytes of flash, the whole journal 0.15 s and 0.6 MB, and its replay 1.4 s.
The first version checked the whole state table at every look, as the receivers' own reader does.

An alarm comes back before its rule does. So the removal of the old rule must spare it, and it is withdrawn if its own
rule is then set aside.

## Questions

A question is kept as it was asked, and answered again from the logs, as a run already did. An answer may be megabytes,
and like a report it is covered by the backups. One whose tables did not come back as they were fails, and says so.

## Settings

Which of a folder and its store has the newer text cannot be told from the two. A list of earlier digests in the store
fails when an edit is undone. So the folder has a note of what the two last agreed on.

## Which disk a gateway is on

Comparing devices would be more exact, but then no drill on one machine could save anything. The line is drawn at the
base's folder, which is what a restore replaces.

## The drill

`python -m tests.support.disk_losses out --gateways 2 --losses 14 --seed 11 --desk --busy`, on one machine: 9 snapshots
and 5 restores, 11 of them with wires cut afterwards. All of 853 changes, 55 acts, 22 questions and 39 marks that were
confirmed as saved came back, and none of 7 floods was raised again. It has no archive, `keep_days` or standbys, and
its kills spare the page cache.

Three more runs with `--desk` had 61 losses: 25 and 11 with one gateway (seeds 21 and 23), and 25 with three,
`--busy` and `--refits` (seed 22). They found two things.

- One saved mark was lost. [That is mended](../bugs/store/replay-goes-by-whole-names.md), and shown by a test. The
  long run has not been repeated since.
- Twice a told flood was raised again, by a base that ran while the gateways that knew better were cut off: once
  after a snapshot, which looks like a restart, and once after a restore that only two stale gateways reached. To wait
  for every gateway would let one dead gateway silence all pages. So this stays, and the drill now excuses it.

## Not done: a run's wipe

`wipe-ends-revisions` and `wipe-restarts-raise-after` need the windows from before a wipe to be judged again. A
deployment reports them again. A run may not: it goes on from each query's first window that had no report.

- To report them, and leave them out of the run's folder, would bring back the second set of reports that
  [epochs](epochs.md) removed.
- To give the rule's windows back from outside would tell a run's base what no gateway keeps.
- To count a lost window as a match would page for a shower.
- To judge those windows without reporting them would be right. But revisions, eviction and queries over reports all
  find a window by its stored report, so that is a change to the results. It has not been built.

A run also still gets back only the alarms that had ended, and not the open ones with their acts.

## Power cuts

**The question.** Does whatever a lone base has confirmed outlive a real power cut? And does whatever it has called
saved outlive a cut at the base and its gateway together, with the base's disk lost as well? A kill spares the page
cache, so one machine cannot show a missing sync. Two can.

The base ran on one machine and the emulated mesh on another, at `dc75af15`, with three clients at work. There were 14
cuts in ten minutes, each dropping all unsynced writes: 9 of both machines and 5 of the base alone. After 5 of the
former the base's folder was replaced by an older backup. After each cut, all that was confirmed was looked for.

**Nothing was lacking,** of 586 acts, 206 tables, 103 marks and 62 questions that were called saved, nor any report
that had been shown while the disk was kept. The file had each act's and mark's audit line. One alarm stayed open
under one number throughout, and each of five passing floods was raised once. An alarm that comes back goes unknown
and known again as its windows do, and receivers are told of that. Three bases, the archive and Alertmanager were not
part of it.
