# A store that is lost whole: what the base can find out, and what nobody can

The receipts and the merging that this describes are replaced by [the gateways' journal](journal-at-the-gateways.md). The proofs still hold.

**Problem.** When both copies went back together, as with a snapshot of their disk, the base served the old state as if it were current. It even let in a user who had been removed.
The manual admitted that, along with other losses that need every copy to be gone. Each was taken up again here.

## Who could know better

| option | |
|---|---|
| the gateway's epoch | it is there already, but shows only a lost start, and nothing of what was lost |
| a client's cursor | a number that the store never gave out could be a mistake, or a viewer's invention. `follows` already tells that client of its own loss |
| the nodes' plan | it already gives a notice, but changes only with the queries' fragments |
| **a receipt in the gateway's deposit** | signed, kept already for the fleet, and needs no change to a gateway. Chosen |

A receipt names a commit and its life, with a digest of each query, table, map layer, alarm rule, receiver and user. It is left at each start, at each change of those, and every ten minutes.
Only the last option was built.

## What the base then does

It says when the lost commits were seen, and names what was otherwise. `status` warns until each has been set again, or for a week. A user whom the receipt does not bear out is removed at once.

- **To stop until an operator agrees** would turn a snapshot at night into hours with no flood alarms at all. An alarm on last week's threshold is better than none.
- **To wait for a gateway before answering,** for longer than it takes one to dial, would leave a base whose wire is cut without its console, just when that is needed. It would help only where a gateway had seen the change. [Such a case is open](../bugs/store/removed-user-acts-before-the-receipt.md).
- **To put the changes back** needs their contents. One table or layer can be larger than the 32 KB that a gateway keeps, and a query without its table would give wrong rows. A restore is also how an operator undoes a change.

**Cost.** A gateway writes its deposit every ten minutes, and can read the names in it. The fleet's changes have 128 bytes less room. If they leave none for the digests, the base still finds that it has gone back, but must doubt everything, and removes all users from before the receipt.

## What no design can do

Each row gives two histories that leave every survivor the same, and that need different answers. The arguments are a model's own.

| entry | one history | the other | so |
|---|---|---|---|
| `rollback-that-no-gateway-saw` | the wires are cut, a snapshot is taken, and the base stays off | the same, but it runs, confirms a change, and its disk goes back | nothing can tell. To confirm changes only through a gateway would close this, but then no token could be revoked while the wires are down. A second disk or a standby closes it |
| `lost-store-loses-changes`, for users | after the backup nothing is changed, and the disk is lost | a user is removed while no gateway is connected, and the disk is lost | the same token must work in one and fail in the other. It fails, unless the owner gives `--keep-users` |
| `log-wraps` | a source measures one value while cut off, and overwrites it | it measured another | its flash holds fewer bits than it has measured |
| `store-grows` | a node is destroyed | it is switched off, and returns next year with its log | its windows must be kept for the second. Only the operator knows, and says so by retiring it. The attempt `3eff294a` lets `keep_days` win: the store stops growing, and nothing waits for a node that returns, so `test_a_window_that_waits_for_a_node_keeps_all_that_it_needs_and_so_does_its_revision` fails. To keep only a log's length of windows fails too, since the node may have run on any of those days |
| `removed-user-acts-before-a-gateway` | the base stops and starts again, with the wires down | in between it runs and removes a user, and its disk goes back | until a gateway speaks, the disk and all that arrives are the same. Her token must work in the first, where she may be the duty officer |
| `returned-change-waits-for-a-later` | the same | in between a node is moved | the first owes reports by their deadline, so the base can [wait only so long](../bugs/store/snapshot-reports-by-the-old-fleet.md) |
| `latent-damage` | a row holds one value, is overwritten by noise in the log, and the store is lost | it held another, with the same checksum, and gets the same noise | no bit that is left depends on which. Only a third copy helps, which a standby is |
| `lost-store-takes-back-complete-windows` | a source measures one value, and then its log and the store both lose it | it measured another | only a client still knows. [More](../bugs/store/lost-store-takes-back-complete-windows.md) |

The rest is about a run whose base the emulator wipes. Six more "proofs" stood here, which assumed that the base must choose before its readers ask. [Stand-ins](stand-ins.md) mend those.

| entry | one history | the other | so |
|---|---|---|---|
| `wipe-repeats-a-window`, for a source that is away | reader A has a window complete. B gets its stand-in, which lacks a source. Both read on to N, A leaves, and the source returns | the same, but B leaves | one request comes, for what follows N. B is owed the window, and to A it is a repeat. To hold B below N until the source returns would keep it from every new report, perhaps for ever |

`viewer-releases-a-place` had no such pair, and [is fixed](../bugs/api/viewer-releases-a-place.md). The [unreadable first page](../bugs/store/failed-read-fails-the-watch.md) had gone with an earlier change.

## The independent check of those arguments

| entry | verdict | what was left to try |
|---|---|---|
| `log-wraps`, `latent-damage` | sound | |
| `returned-change-waits-for-a-later` | not sound: a report may be delayed | hold reports and changes until a gateway connects, at every start. And wait for every gateway, since the first may have an old deposit |
| `wipe-repeats-a-window`, for lost rows | not sound | give the stand-in's rows to that request alone. For a revision, the rows that it added cannot be told apart |
| the same, for a source that is away | sound only for readers that present just a number | mark the repeat, so that a client can drop it |
| `lost-store-takes-back-complete-windows` | partly: a wiped base knows which windows were final | send nobody an incomplete repeat of those. Whoever lacks its rows would then not get those that survive |
| `store-grows` | partly | remove what no waiting window needs. Reports go in the order of their numbers, so that takes a chain with gaps |
| `rollback-that-no-gateway-saw`, `removed-user-acts-before-a-gateway`, `lost-store-loses-changes` | sound only if the service must go on with no gateway | refuse named users' changes until one connects. The owner's token would still work |

What came of that:

| suggestion | outcome |
|---|---|
| hold reports at every start | [built, for 10 s](../bugs/store/snapshot-reports-by-the-old-fleet.md). Without a limit it stopped the reports of a plain restart |
| refuse named users' changes | [built](../bugs/store/removed-user-acts-before-the-receipt.md) |
| lost rows for the asker alone, and no incomplete repeat | [built for wipes](../bugs/store/wipe-repeats-final-windows.md). For rollbacks it [failed](../bugs/store/lost-store-takes-back-complete-windows.md) |
| confirm a change only while a gateway can take its receipt | built in `6d3665e5`, and rejected. A deployment with no gateway yet could not even drop a query, so two tests of `test_doubted_time.py` fail. Nor could one whose gateways are destroyed add another |
| remove what no waiting window needs | [built, and rejected](../bugs/store/store-grows.md), as the store still grows without bound. Each new window over the dead node's table waits for it, and needs its partners' readings |
| bring small changes back from the deposit | not built |

## What is left by choice

These were first listed above. An independent check pointed out that they are limits of this design, and that another could do better. None was built.

| entry | one history | the other | so |
|---|---|---|---|
| `lost-store-loses-changes`, for other changes | one file of a megabyte is loaded | another is | 32 KB cannot tell all such files apart. Small changes could come back: that is not built, for the reasons above |
| `latent-damage`, for the other rows | | | they could be salvaged, which is not built. A table's checksum does not say which of its rows is the damaged one |
