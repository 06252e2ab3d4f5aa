# The gateways keep a journal of what operators change

This replaces the first half of [lost-store](lost-store.md).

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

## What is left

- After a snapshot's return with the wires cut, or with only a stale gateway, the owner may change the catalog. The saved changes to it are then listed in a file, and not put back.
- A fleet that has gained gateways since the copy counts its quorum by the old number, until one of the new ones has dialled.
- Every version of a lookup table is kept, so one that is loaded hourly fills a gateway in the end. Changes then say that they are not saved. Old versions could go with the texts that read them, which was not built.
- A store's migration must now also convert a journal's rows, or a base of the next release cannot replay this one's. No migration has needed that yet.
- Questions and acts on single alarms are not kept.
- An emulated gateway counts as another disk, though by default it lies in the deployment's folder: so do its nodes.

## The other losses

Nine known issues have become [limits](../../docs/promises.md#what-no-design-could-do), with their proofs. Their tests are unchanged. For `port-can-be-taken`, a socket unit of systemd was weighed again.
It would hold the port, but any scrape would then start a base that had been stopped for an upgrade or a restore.
