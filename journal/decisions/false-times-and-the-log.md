# A false time and the log

**Problem.** When a node's time leapt back, it erased the stamps of the records that then lay in the future. That is right if it had been ahead. But it cannot tell that from a gateway that is now behind.
A gateway that stayed 50 minutes early took all 30 readings of a span that a gauge had saved. One that came up in 1970 would have emptied every log in the mesh.

**Decision.** A dated record is never written again. Each time that a node takes a time, it works out from the stamps alone which records fit it, and sets the others aside in RAM (`node/leaps`).
A wrong choice then lasts only as long as the time that it was made for.

| option | why not |
|---|---|
| erase the stamps, as before | loses true readings |
| flag each record on flash, and clear the flag later | a power cut during either write tears a true reading |
| vouch again once the time has passed the record | a day-ahead stamp is passed a day later, and would then oust true readings. So would the true ones be passed by a false time that lasts |
| note each leap and its size in the boot's record | a reboot hides a leap. Operators who correct a gateway may well restart nodes too |
| date the false readings again, since a leap's size is known | a reading would have two stamps in its life, and could count twice |

None of the last four was built. What tells the cases apart is that time passes: a run of records can be true only if the present time leaves room for all that was logged after it.
So each run has a *lag*, the sum of the gaps since, and the run whose lag is about zero was stamped by the present clock.

**The head of the ring** had been found by the latest stamp, which fails once stamps can fall. Laps alone will not do, since a cell that keeps no write shows a lap that comes round.
So a record that is written behind an earlier one's stamp says so, by a second set of 256 masks on its checksum. That takes one bit of the check, from 24 to 23, and leaves old flash as it is.
No single flipped bit turns one of the 512 masks into another, in records of 12 to 142 bytes. A bit of the doubt would have capped that at 4.5 hours.

**Cost.** 64 bytes of RAM. A log that has never leapt is read as before. One that has is read three more times at a boot.

## False stamps that are kept

Setting aside settled only the span that two runs both claim. Four stories showed false stamps that were vouched for with no doubt, in reports marked complete:

- a false time that lasted longer than its error, so that its run reached beyond the contested span;
- a guess that went wrong after a long outage, so that false stamps ousted true ones;
- a time that was early from the first, and then leapt forward while the node ran;
- a time that leapt forward, and came back during an outage.

**The wrong assumption** was that a run which keeps its span is true. All that a leap shows is that one side of it is false.

| option | why not |
|---|---|
| set the losing run aside whole | a gateway that has crept 30 s ahead and is put right would take five days of every log with it. After a reboot of about 30 s, the guess would turn, and take the true run |
| vouch for neither, where it is a guess | any outage of ten minutes after a false time would lose true readings |
| **keep what was kept, and state its doubt** | true runs are in doubt too, after a leap and then a long outage. That changes no row |

The first two were not built. Now every kept run whose lag is not about 0 is in doubt by the size of the log's leaps. A leap forward looks like an outage, so the boot's record says, in its first value, that the node was running.
Old flash has 0 there, and old releases do not read it. The doubt is in RAM only, and stops at six days, since the base lists a doubt in every report that is within its bound. No frame changes in a mesh whose time never leaps.

## Limits

- **`outage-hides-a-false-time`.** A node that is off for an hour leaves the same flash as one that reboots at once to a time that is an hour late, if that one is later off for an hour longer. The test compares the bytes.
  If the time leapt back in between, the two histories disagree on which run is true, and the one whose lag is about 0 keeps the span, with no doubt. Nothing is erased.
- The list of runs is held only during a boot, and is not counted in the node's RAM. It has one entry for each boot or gap in the ring.
