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

## Limits

- Two histories look alike: an early time that ends during an outage, and a late time that is followed by an outage as long as its error. A late time usually began with a leap forward of the same size, and that decides it.
  If the log does not show that leap, or the outage is within ten minutes of the error, the wrong run keeps the span that both claim. Nothing is erased.
- Readings under a false time keep their false stamps. They are vouched for wherever no true ones claim the span, with no doubt stated. So it was before.
- The list of runs is held only during a boot, and is not counted in the node's RAM. It has one entry for each boot or gap in the ring.
