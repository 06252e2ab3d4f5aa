# A store that is lost whole: what the base can find out, and what nobody can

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
- **To wait for a gateway before answering** would leave a base whose wire is cut without its console, just when that is needed. It would help only where a gateway had seen the change. [Such a case is open](../bugs/store/removed-user-acts-before-the-receipt.md).
- **To put the changes back** needs their contents. One table or layer can be larger than the 32 KB that a gateway keeps, and a query without its table would give wrong rows. A restore is also how an operator undoes a change.

**Cost.** A gateway writes its deposit every ten minutes, and can read the names in it. The fleet's changes have 128 bytes less room. If they leave none for the digests, the base still finds that it has gone back, but must doubt everything, and removes all users from before the receipt.

## What no design can do

Each row gives two histories that leave every survivor the same, and that need different answers. The arguments are a model's own.

| entry | one history | the other | so |
|---|---|---|---|
| `rollback-that-no-gateway-saw` | the wires are cut, a snapshot is taken, and the base stays off | the same, but it runs, confirms a change, and its disk goes back | nothing can tell. To confirm changes only through a gateway would close this, but then no token could be revoked while the wires are down. A second disk or a standby closes it |
| `lost-store-loses-changes`, for users | after the backup nothing is changed, and the disk is lost | a user is removed while no gateway is connected, and the disk is lost | the same token must work in one and fail in the other. It fails, unless the owner gives `--keep-users` |
| `log-wraps` | a source measures one value while cut off, and overwrites it | it measured another | its flash holds fewer bits than it has measured |
| `store-grows` | a node is destroyed | it is switched off, and returns next year with its log | its windows must be kept for the second. Only the operator knows, and says so by retiring it |
| `lost-store-takes-back-complete-windows` | | | [shown before](../bugs/store/lost-store-takes-back-complete-windows.md) |

The rest are about a run whose base the emulator wipes. After that, a window comes again for all readers or for none, and the base must choose before they ask.

| entry | one history | the other | so |
|---|---|---|---|
| `nameless-clients-share-a-cursor` | one client asks for what follows 5, and then 9 | two clients ask, one for each | the requests are the same. Windows 6 to 9 are repeats in one, and owed in the other |
| `wipe-repeats-a-window` | a client has taken what its stream sent | it is frozen, with that in its socket | likewise. The base repeats |
| `subscriber-loses-rows-in-a-wipe` | a subscriber has had a report, and wants no rows | it is away, and will want them | the broker's acknowledgement is the same |
| `leave-overtakes-a-request` | a client is killed, or its request is overtaken by its `/leave` | it is frozen, or asks again after leaving | the base hears the same, and holds the place |
| `departed-reader-is-owed-everything` | the last client never returns | it returns tomorrow | to be late is better than to lose its windows |
| `wipe-before-the-first-reader`, `wipe-ends-a-dropped-query` | nobody ever reads | a first reader comes after the wipe | the contract forbids those windows in the first. [The attempt `369c09a`](../bugs/store/wipe-trusts-what-was-sent.md) brought them back, and broke it |

In none of these is a reader with a cursor left unaware: the next report's `follows` is below the last number that it has seen.
`viewer-releases-a-place` had no such pair, and [is fixed](../bugs/api/viewer-releases-a-place.md). The [unreadable first page](../bugs/store/failed-read-fails-the-watch.md) had gone with an earlier change.

## What is left by choice

These were first listed above. An independent check pointed out that they are limits of this design, and that another could do better. None was built.

| entry | one history | the other | so |
|---|---|---|---|
| `lost-store-loses-changes`, for other changes | one file of a megabyte is loaded | another is | 32 KB cannot tell all such files apart. Small changes could come back: that is not built, for the reasons above |
| `latent-damage` | a row holds one value, is garbled in the log, and the store is lost | it held another, with the same checksum | the row is gone. The undamaged rows could be salvaged, which is not built |
| `restore-repeats-mqtt` | the backup has a backlog, and the broker stays away | the broker returns and takes it, and its subscribers do too | the backlog must be sent in the first. A retained message with the cursor would tell them apart, but needs a new topic and the right to read it, and is not built. This is one way to over 100 repeats. Whether it was the way of [those that were seen](../checks/2027-01-08-together.md) is not known |

## Is there one rule for all readers?

Not within the promises. This is an argument, a model's own, and nobody has checked it independently.

A stream gives exactly the store's reports after a cursor (P27), and every report after a wipe has a higher number than any before (P28). So all readers of a query get the same reports after a wipe.
First reports come in window order (P13), so the base must choose its first window before it reports any, and the deadline (P14) does not let it wait for a reader that is away.
Take one reader that lacks a window, and another that has it. If the window comes again, the second gets it twice. If not, the first misses it. No knowledge of the readers changes that.

So the choice is only which way to err. A repeat is the lesser harm, and [the bounds on a silent client are gone](../bugs/store/wipe-outruns-a-silent-stream.md) for that reason.

| design | what it would give | what stands against it | built |
|---|---|---|---|
| every window in the logs comes again | no cursors, and no miss | the contract: "a query goes on from the first window that had no report" | `369c09a`, for recent windows. It was undone |
| the same, but each stream leaves out what its reader had | no repeat either | the same sentence, and P27. The broker has one topic for all | no |
| a reader's old cursor makes the base fetch what it lacks | no cursors before the wipe | P13, and every other reader gets those windows twice | no |

One loss remains by choice: a named client's place lapses after an hour of silence. To hold it for good would make every later wipe repeat all windows since any client was last killed.
