# After a loss of the store, a complete window can come again as incomplete, and an incomplete one can stay so

**How it showed.** In an independent check, windows that a client had seen `complete` were reported again after a rollback, incomplete and with fewer rows.

**Cause.** The base has one disk. A rollback takes a report together with the readings behind it, and the window is owed again within a deadline of the return, from the nodes' logs.

**Fix.** None is possible with one disk. A source that is away then must be named, and the window is complete again when it returns. If the source has lost its log too, the readings exist
nowhere in the mesh or the base. Putting them back from the emulator would be a second disk that no fault can strike, and word that the base never got over the air. A client that
holds a `complete` report should keep it: its rows are true.

A wipe has a sibling: a window that was incomplete is never revised, since a query goes on from its first window that had *no* report, and reports no others. The nodes may still hold
its readings, and a question about the past fetches them. Mending that needs a change to which windows are owed: [a wiped base may report none that had fallen due](../docs/scenarios.md).
A revision must also add only the rows that were lacking, and the store no longer knows which those are.

**Test.** `tests/stories/test_base_disk.py::test_a_complete_window_stays_complete_though_its_source_and_the_store_both_lose_it` and `test_a_window_that_was_incomplete_at_a_wipe_is_still_revised`, both expected to fail

**Cost.** None.

**Independent check.** Both verdicts stand. To keep either promise the base would have to be handed reports, and so readings and who was down, without hearing a frame.
