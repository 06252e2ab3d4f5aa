# After a loss of the store, a complete window can come again as incomplete

**How it showed.** In an independent check, windows that a client had seen `complete` were reported again after a rollback, incomplete and with fewer rows.

**Found by.** An independent check.

**Cause.** The base has one disk. A rollback takes a report together with the readings behind it, and the window is owed again within a deadline of the return, from the nodes' logs.

**Fix.** None is possible with one disk. Take a window that was complete, whose source has lost its log and whose report the rollback has taken. Its readings are then in no flash and not in the
store, and no frame that is still to come depends on them. So the base cannot tell this run from one in which the source measured something else, and must do the same in both. It has three choices:

- It reports the window as complete. The rows are then wrong in one of the two runs.
- It leaves the window out. The store and the run folder then lack an owed window for good, and so does every client that had not yet read it. That loses the rows of the sources that *did* survive, to spare other clients a repeat.
- It reports what survives, and names the source. That is what it does.

Only a second copy tells the two runs apart. Putting one back from the emulator would be a disk that no fault can strike, and word that the base never got over the air.
A source that is merely away is named for the same reason, and the window is complete again when it returns. A client that holds a `complete` report should keep it: its rows are true.

A source that has only crashed, even just after the window, [can vouch for it again](../answers/crash-takes-back-a-word.md).

A run's wipe does not have this effect on windows, since that base goes on after each query's last report.

After a rollback it cannot know. In one history the gauge's readings arrive, the window is complete, and then gauge and store lose them. In the other the gauge loses them just before it would have sent them. Once the relays have rebooted, store and mesh are the same in both.
The second owes a report that names the gauge, with the other sources' rows and alarms, whether or not any client calls. To withhold it was built in `15ac2f7b`: five windows of the test below were never reported, even where the source came back.

**Test.** `tests/stories/test_base_disk.py::test_a_complete_window_stays_complete_though_its_source_and_the_store_both_lose_it`, as a limit. `tests/stories/test_lost_windows.py` holds what readers do get.

**Cost.** None.

**Independent check.** The verdict stands. To keep the promise the base would have to be handed reports, and so readings and who was down, without hearing a frame.

**It is now a [limit](../../../docs/promises.md#what-no-design-could-do).** The proof does not rest on there being one disk. However many copies a design makes, at the gateways too, the fault is that all of them and the source's log lose the readings.
More copies make that rarer, which a second disk and standbys do. To call a window complete only once a copy is off the disk would break the deadline whenever the wires are cut.

## A wipe ends revisions

It was doubted whether a flood is raised if its gauge was cut off, and the base then loses its store. `tests/stories/test_lost_windows.py` plays that:

| the store is | the flood is |
|---|---|
| rolled back | raised when the gauge returns |
| deleted, and the base is told nothing of its reports, as in a deployment | raised when the gauge returns |
| wiped in a run | not raised. Its windows are named as lost |

A wiped base is told each query's last report, and goes on after it. Take one history in which an earlier window was complete and its flood was told, and one in which the gauge's frames were lost. After the wipe and a reboot of the relays, both leave the same bits.
The first allows no further report or page, and the second owes both. So a design either repeats or misses: a deployment repeats (`wipe-tells-a-flood-again`), and a run, whose wipe is defined to repeat nothing, misses and says so. That is the limit `wipe-ends-revisions`.
To go on from the first incomplete window would need the emulator to read that from the store before it wipes it, which is why [the stand-ins went](../../decisions/epochs.md).
