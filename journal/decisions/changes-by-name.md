# Lost changes come back name by name

This replaces "the catalog stays one thing", and the quorum of half, in [the gateways' journal](journal-at-the-gateways.md).

**Problem.** Queries, tables, rules and the fleet had one stamp. So one change before the newest journal came set every saved change aside: in [4 of 8 losses](../checks/2027-01-10-losses-of-the-disk.md) with busy writers.
A copy from an abandoned history did the same (`abandoned-copy-sets-changes-aside`). Both are one case: two histories of the catalog, of which neither goes on from the other.

## Options

| option | verdict |
|---|---|
| the union of both histories' rows | wrong, by reading. A text sees every table's version below its own number, and a station's index is its order of enrolment. A lost version that is put in below would change what stored reports and readings mean |
| cut the store back to where the histories part | not built. It deletes published reports, and the owner's later changes would need the same merge |
| date rows, and let the latest win | not built. A row that is set again needs a new time for its windows and its old one for the next comparison |
| only the latest states, always | not built. After a plain restore, the windows since the backup would be answered by the old tables |
| **a stamp for each name, on a state that has no id or time** | chosen. The stamps and their proofs were there for users already |

Which state counts is now one rule for everything. How it gets into the store has two cases, as with a fast-forward and a rebase. A store that is only behind takes the rows as they are.
Any other sets each state again, now, through the catalog's own operations, on a throwaway catalog inside one transaction. The mesh's budgets are not asked again. Only what cannot be planned, or is too much for the base, is listed as a clash.

- **A query that is begun again lacks the windows between.** To date it back would answer them by the wrong tables. So the epoch records those texts, and its announcement says from when they report.
- **A request that changes nothing** used to be safe once the catalog had any change of its own, which overruled all. Now it says that it is unvouched until every gateway has shown.
- **Old versions of tables** are things of their own, named by their digests, and the first to be left out. A backup that has them, or lacks only recent ones, still gets the very rows. An older one gets the latest states.
- **Removals are never forgotten,** at about 60 bytes for each name ever used. Only a gateway's head, which has 32 KB, is cut to the last 200, and leaves out the catalog's names.
- **An export** leaves out the windows that a text has given up, so it has each once after a late replay.

A wrong guess: that a record could hold only the stamps that changed. A record that was left out then took its stamps with it, and the journal passed. An old test caught that, and each record now has a digest of the whole.

## Who may vouch for a user

A copy counts gateways by its own fleet, and the quorums of two fleets need not meet (`old-fleet-vouches-for-a-user`).

| option | verdict |
|---|---|
| users always wait for node 0, which is never retired | a single point of failure at every restart. That was bug 6 of the independent check |
| joint consensus, as in Raft | it needs a record of which changes of the fleet are complete, which a restore takes back. With most of the old gateways dead, no removal would ever be saved again |
| **a removal needs a quorum of every fleet that there has been, or all that is left of it** | chosen. It keeps no state, and a fleet that is all connected always suffices |

Half of the gateways now vouch only with node 0 among them, so any two quorums of one fleet meet. A gateway that is connected as it is retired is told that it is no witness.
**The cost:** with two gateways and node 0 down, named users wait at a start, where either one did. And in a fleet that began with node 0 alone, a removal is not called saved while that is away.

What remains is the limit `retired-gateways-vouch`. A test goes through every pair of fleets of up to five gateways: a quorum that misses a saved removal has two or more gateways, all retired since.

## The drill

Its reader now excuses only its own query's windows, and no change that is set aside is excused. With `--busy`, most losses have wires cut and one to three names changed meanwhile.
A hundred losses from fresh seeds (711 to 714), on the final code and a machine with a load of about 40:

| gateways | losses | snapshots | in mid-change | wires cut before, after | changes tried in the cut | changes saved | journals wiped | a clash on one name |
|---|---|---|---|---|---|---|---|---|
| 1 | 25 | 12 | 20 | 5, 9 | 4 | 915 | 3 | 2 |
| 3 | 25 | 16 | 17 | 9, 5 | 2 | 1,183 | 3 | 1 |
| 2, `--busy` | 25 | 8 | 19 | 8, 19 | 16 | 1,181 | 4 | 3 |
| 3, `--busy` | 25 | 15 | 20 | 7, 22 | 20 | 1,851 | 5 | 2 |

Every name ended as its last saved change left it, or a later one. No removed user changed anything, in 82,000 tries, and the reader was told of all that it missed or got again, over 1,071 first reports. With no cut, all was back in 7 to 13 s.
A restored backup refuses changes during the cut, so only the snapshots among those losses made two histories. The drill neither adds nor retires a gateway, and its reader follows one query that never stops: those cases have only the tests in one process.

After 150 loads of a 120 KB table, 18 MB in all, the journal is 10 MB and each load is still saved. A load then takes 90 ms of the loop, against 11 ms at first, since every version is read again. Setting that table and eight queries again took 1.7 and 2.0 s.

## What is left

- **The code grew,** by about 330 lines, against an aim of under 1,565 in all. Runs still keep their own copy of the catalog. That copy is about 70 lines, and also holds questions and the last window of each text, which no journal has. So to share the path would not reach the aim.
- When states are set again, windows that this store still owes are answered by its own texts and tables, not by the lost ones. If such a query is stopped here and running in the journal, the announcement passes over those windows too.
- Each such text is planned on the loop, so a replay of many slow ones delays reports.
- If two histories each add a sensor table, the tables end in the order of the store that goes on.
- A gateway that keeps no journal cannot tell a copy from an abandoned history of a removal that is over 200 removals old.

## Later

**The drill with a changing fleet** (`--refits`). Twelve spare gateways are switched on throughout. Before most losses one or two are added or retired, some with wires cut, and the retired stay on.

**It found a loss of saved changes,** once in its first hundred losses (seeds 811 to 814). A gateway was the only one connected, and was retired while a record was on its way to it. The head that dismissed it gave the journal's old length, so no later base read that journal.
The records prove themselves, so a journal is now read whenever its head has news. `tests/service/changes/test_quorums.py` has the case.

A second hundred, with that mended (seeds 812 and 821 to 824, one to three gateways, forty with `--busy`), broke no promise:

| gateways added, retired | snapshots | in mid-change | wires cut before, after | changes saved | journals wiped | tries by removed users | first reports |
|---|---|---|---|---|---|---|---|
| 52, 56 | 47 | 67 | 28, 45 | 14,035 | 12 | 107,965 | 1,785 |

With no cut, all was back in 7 to 15 s, at a load of 50.

**Owed windows in a diverged store give no wrong answer.** A test has a text and a table that show themselves in each row. Every window comes once, with no gap, and its row is that of the text and the table that its report names. The lost ones apply from two minutes after the replay, and the notice now says so.

**The code cannot come under 1,565 lines without withdrawing a promise.** By whole files, as that figure was counted:

| what | lines | the promise that needs it |
|---|---|---|
| sealing, the talk with a gateway, its safe, and keeping in step | 515 | the journal itself |
| stamps, and reading what is set | 365 | no change without its stamp, by name |
| replay, of which 140 set states again | 400 | a change made during a cut loses no other |
| what is saved, and who may vouch | 305 | the answer says so; no removed user acts |
| epochs | 300 | readers are told once |
| told floods, and the audit log | 125 | no second page; who changed what |

The old 1,565 kept none of these: 707 lines of it worked only in the emulator. Without setting states again, and its lists, about 200 would go, and half of the losses under load would set saved changes aside. Marks and archive schedules came as lookup tables, and added no line here.
