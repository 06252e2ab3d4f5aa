# Aiming the swarm's faults

> Partly replaced: in the last table, absences are no longer saved, since a gap that ends in a reboot is never guessed at, and the mast is mended, since a link now counts only once it has worked both ways.

**The problem.** A relay holds an acknowledged frame for a fraction of a second in each minute, so a
fault at a random time almost never finds it doing so.

**Options.** A hook in the node that crashes it at that point would put test code in the node's
program, and the failure could not be written down as a scenario. Reading the moment from a fault-free
pass goes stale: any earlier fault changes all the later traffic.

**Chosen.** The rehearsal runs with all the trial's other faults, up to a random time. One handover
from its last minute is picked from the frame log, and a fault is added there. Simulation is
deterministic, so the real run is the same up to that moment. In 8 of 8 rehearsed trials that we
checked, the real run's log had the victim's acknowledgement in the millisecond before the fault. The
price is one such fault for each trial. The other aimed faults need only the clock.

**First results.** Seeds 1 to 300 took 122 s on 7 cores, a median of 2.2 s a seed. Nine failed, in two
ways. Six vouched, with no word from the sources, for windows that a predicate on `ts` made empty.
Three named reachable nodes under bursty loss of 25 to 30%. All nine are in
`tests/lab/once_failed/`.

**A weakness.** A seed names a scenario only while the generator stays as it is. After a change there,
the old seeds still run, but no longer reproduce their failures. So they are now kept as
[saved scenarios](saved-seeds.md).

## The first 640 seeds on the redesigned engine

About 35 failed. These 21 were traced to the assumption that was wrong. One seed for each of the first four is in
`tests/lab/once_failed/`.

| the assumption | what came of it | seeds | the mend |
|---|---|---|---|
| A rollback of the base may reach back past a wipe | The emulator brought back a store that the contract counts as lost for good | 6 (1426) | What a fault destroys goes from the backups too |
| Every batch ends on a round of its plan | **A wrong sum, called complete.** A relay changed plans and closed the old plan's round, empty. The base took it for a pane, and lost the pairs across its edge | 1 (1156) | Such a batch vouches for nothing |
| Asking a source again always settles something | One that had lost part of a window sent the same band every 2 s for ever, and its partner stayed named | 1 (1572) | It is named itself, and asked for its readings |
| A node without a hello is down if two links from the map fail | It had been heard, and both links worked one way only | 1 (1635) | That holds only for a node that was never heard |
| A node returns when its wipe or rollback ends | The verifier objected when a longer crash or pause overlapped it | 5 | It returns when it first runs again |
| The base need not remember who was away | After a restart, a late joiner looked wiped, and stayed excluded | 4 | Absences are saved |
| The base can tell a late joiner from a wiped node | Not if its own store was rolled back meanwhile | 2 (1169, 1317) | **None** |
| A neighbour that is heard is a way to the base, at 6 ETX | With a mast at the base, that beat the real way of 13 hops, and detours went round in loops | 1 (1227) | **None yet** |

**A late joiner and an old store.** A node that was off until 920 s, and one that ran from 400 s and was wiped, both
come back with an empty flash. Only the base could have seen the difference, and its store has been put back to 363 s.
The second must be excluded from a summary, so the first is too, although the contract says that it may not be.

**The mast.** Adding 30 ETX to every link that is not known to work both ways cut the late reports of 1227 from 63 to 7,
but two saved seeds (11974 and 103704) then failed. Adding it to links to the base alone left 14. A roll call
repeated for unknown nodes made matters worse. None was kept, and the seed stayed open until [links had to be proven](floods.md).
