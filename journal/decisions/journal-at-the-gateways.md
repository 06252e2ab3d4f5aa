# The gateways keep a journal of what operators change

The catalog as one thing, the quorum of half and most of "What is left" are replaced by [changes-by-name](changes-by-name.md). This replaces the first half of [lost-store](lost-store.md).

**Problem.** By default both copies of the store lie on one disk. With that went every query, table, rule, receiver and user since the last backup. The gateways kept 32 KB: the fleet's changes, and a digest of everything else.
The fleet was merged back fact by fact, with rules for heirs, restated values and texts that no longer fit. That code was behind a dozen entries in `bugs/store/`, and still left `lost-store-loses-changes` and `returned-change-waits-for-a-later`.

## Where the copy goes

| option | verdict |
|---|---|
| a mirror of the commit log on a second machine, which `init` demands | not built. It saves reports too, but a default deployment has no second machine, and an option is no fix |
| **the gateways** | chosen. Every deployment has one, and what operators set is small: reports can be made again from the nodes' logs |

## What is copied

| option | verdict |
|---|---|
| the requests | not built. A replay would judge them again, against another mesh at another time |
| the commits that change those tables | not built. They also hold evidence and alarms, and make sense only on the rows that they were written on |
| **the rows, as a snapshot and differences** | chosen. A hook in the commit compares a few rows, so a new route or a new field of a rule needs no code here. The catalog goes back in by `Store.restore`, as a run's does |

## Which copy is newer

The first plan was a counter and "the longest journal wins". It fails twice. Two bases that go on from one backup give two changes the same number. And a counter that is written after its change can be missed by a backup, which then looks as if it had a change of its own.
So each change is stamped in its own commit with its life and a count: a dotted version vector. The order in which journals come then does not matter.

The plan also said that a base with any change of its own takes back only removals. With stamps it costs nothing to ask that of each *thing*: a user, a receiver, a layer, or the catalog. So to add a receiver in an outage forfeits no query.
The catalog stays one thing. A text that was admitted beside the old fleet would call windows complete without a new gauge, and to renew it is the merging that this replaces.

Four cases were not in the plan:

- **The base changes things by itself.** After `--start-empty`, or from a backup taken before the first start, it submits `queries.sql` before any gateway has dialled. That would have counted as a change of its own, and forfeited everything. A stamp says whether an operator was behind it, and the base's own texts give way until they have reports.
- **Stores of earlier releases have no stamps.** They are stamped as one life, counted by the store's last write. A commit's number would not do: a restore makes a few commits first, and could pass the store that was upgraded.
- **One gateway is not enough for a removal.** If the one that has it is away after a loss, another vouches for the user. So a removal is saved by a majority, and users wait for half. To wait for all would shut every user out at each restart while one gateway is dead.
  A first version let a base that was still unsure mark a gateway as no witness, so three restarts in a row never reached the half. The mark now stays until the gateway loses its journal.
- **`meshjoin verify` holds changes against the audit log,** so changes that came back looked unasked. The log's last lines now travel too, which an authority wants anyway.

A restored base now refuses every change to the catalog until a gateway has shown its journal. It used to take new queries and batteries, which would now forfeit the rest. With no gateway it has no readings, so no flood waits for that. The owner can overrule it with `serve --no-wait`, which is not the default because one repeated query would cost every saved change.

**Several bases** never doubted their store, so a backup that was restored with its users and then given standbys let a removed user load a table. They now doubt it once.

## What an independent check found

It wrote its own stories and records, and found these within twenty minutes. The drill below had found none of the first five.

| bug | cause | fix |
|---|---|---|
| a removed user came back for good at the third restore | a removal that the journal no longer listed was given the dot of her addition, and a newer stamp with an equal digest was not taken | stamps are taken whole, or dropped. The property test replayed once, and now chains restores |
| a removed user loaded a table after an early snapshot | a store that had heard no node waited for nothing | users wait in any store that has some |
| a removal that changed no row was called saved, and then undone | no row, no stamp | such a request stamps its user, receiver or layer. For the catalog that would overrule everything, so its answer warns |
| a journal with a record left out passed | records were sealed one by one | each thing must come to the digest in its stamp |
| users were locked out after an upgrade with a gateway down | no gateway was a witness yet | a store that has never been vouched for takes the first gateways' word, as the last release did |
| `--start-empty` lost the catalog if a blank gateway came minutes before the good one | the base's own texts had reports by then | they give way all the same, and stay only so that those reports can be read |
| each start advised the owner to repeat lost changes, which now forfeits the rest | an old notice | reworded |

A second loss also took the list of what the first had set aside. Such a list is now a thing in the journal, like a user.

Two more were found by reading. A change that came back late let the old text go on revising windows that it had handed over, by the old fleet. And a second gateway that dialled and then hung held back every report.

## What it costs

A five-node mesh on the wall clock, with an emulated gateway on the same machine, through `Client`. Medians in ms, of each of three runs. `cdc81c10` ran beside it each time, on a machine with a load of 30.

| change | `cdc81c10` | with the journal |
|---|---|---|
| add a user | 30, 31, 33 | 49, 44, 44 |
| load a table of one row | 40, 37, 39 | 54, 46, 51 |
| load one of 120 KB | 148, 120, 111 | 160, 153, 171 |
| submit a query | 167, 174, 183 | 158, 156, 181 |
| load a map layer of 760 KB | 328, 360, 297 | 349, 378, 373 |
| a table, in the 5 s before a silent wire is given up | 64, 96, 70 | 2,037, 2,045, 2,046, and not saved |
| a table, with no gateway | 67, 73, 74 | 42, 45, 43, and not saved |
| from a restart until a query is admitted | 7,674, 8,715, 8,174 | 8,251, 7,914, 8,051 |

So a change costs about 15 ms and one round trip to the gateway, and one more for each 16 KB. A serial line should take 1.5 s for those, so a large table is answered as not saved there; that was not timed.
**Availability.** No change is refused for want of a copy. New queries and rules now wait at a start as tables did: up to 10 s with no gateway, 6 s with one missing, and until one connects after a restore. Users wait for half of the gateways, where one did.

With 5,000 submissions, 200 users, 60 versions of a 120 KB table and 40 gateways, in one process and in the loop's processor time: the journal is 3.5 MB and the head 4 KB. A commit that changes none of it costs no more than before, within the noise of 0.1 ms.
A change to a query costs 0.2 s, since all 5,000 rows are read again. To fill all 40 takes 1.7 s, and a replay 5.5 s.

**The code did not shrink.** That for lost stores was 1,565 lines. `service/changes/` alone is 1,100, and with the epochs and all that stays it is about 1,700. The 478 lines that merged and listed are gone, but a protocol, a quorum and an alarm came.
A run still keeps its catalog in the emulator, and shares only `Store.restore` with this.

## The drill

`tests/support/disk_losses.py`, on the wall clock. A loss takes about 35 s, and all was back 6 to 16 s after the start.

The first 102 losses, a third each with one, two and three gateways, let no removed user in, in 57,000 tries. But nine set saved changes aside. One was meant to: the owner changed the catalog during a cut.
The other eight followed such a conflict, by all signs: the drill restored a copy from the history that had lost, whose tables then overruled the later journal. That is `abandoned-copy-sets-changes-aside`, which the drill now counts by itself.
Its reader also complained four times of skipped windows. It had thrown away reports that stand after a late epoch, against the manual, and was corrected.

After the fixes above, 100 more were drawn, from fresh seeds:

| gateways | losses | snapshots | in mid-change | wires cut before, after | changes saved | journals wiped | saved changes set aside |
|---|---|---|---|---|---|---|---|
| 1 | 40 | 14 | 30 | 12, 11 | 1,159 | 8 | in 1 loss |
| 2 | 20 | 16 | 16 | 4, 3 | 896 | 1 | none |
| 3 | 40 | 18 | 29 | 12, 12 | 2,026 | 10 | none |

No removed user changed anything, in 66,000 tries, and the reader was told of all that it missed or got again, over 692 first reports. In nine losses the owner tried to change the catalog during the cut, and in one that set saved changes aside.
The drill can miss such a conflict, where the owner has changed the same things again. No abandoned copy did harm this time, which is luck: that bug stands.

## What is left

- After a snapshot's return with the wires cut, or with only a stale gateway, the owner may change the catalog. The saved changes to it are then listed in a file, and not put back.
- `abandoned-copy-sets-changes-aside`. A store with a table or a fleet that the journal lacks keeps its catalog, since its reports and the indexes in its readings may rest on them. To delete those that nothing rests on would pass the drill, whose copies are seconds old, and help no nightly backup. A cure must cut the store's reports back.
- `old-fleet-vouches-for-a-user`. The quorum is counted by the copy's fleet, and those of two fleets need not meet. A change of gateways would need a joint quorum, as in Raft.
- After a late replay, the store holds two texts' reports on some windows. Readers get a new epoch, but an export has both.
- Every version of a lookup table is kept, so one that is loaded hourly fills a gateway in the end. Changes then say that they are not saved. Old versions could go with the texts that read them, which was not built.
- A store's migration must now also convert a journal's rows, or a base of the next release cannot replay this one's. No migration has needed that yet.
- Questions and acts on single alarms are not kept.
- An emulated gateway counts as another disk, though by default it lies in the deployment's folder: so do its nodes.

## The other losses

Seven known issues have become [limits](../../docs/promises.md#what-no-design-could-do), with their proofs. Their tests are unchanged. An independent check [returned two more](../checks/2027-01-10-losses-of-the-disk.md#the-nine-limits). For `port-can-be-taken`, a socket unit of systemd was weighed again.
It would hold the port, but any scrape would then start a base that had been stopped for an upgrade or a restore.
