# A busy base dropped a viewer's request to leave

**How it showed.** By reading, in a search for tests that race. `Client` waits a second for the answer to `/leave`. If the base took longer, the viewer's place was held for an hour, and a wipe in that time brought back windows that every other client already had.

**Found by.** An independent check.

**Cause.** A viewer's request waits for its turn, and is dropped if its client has gone by then.

**Fix.** `/leave` takes no thread, so it waits for no turn and is always carried out.

**Test.** `tests/serve/test_connections.py::test_a_viewer_gives_up_its_place_though_it_cannot_wait_for_a_busy_base`

**Cost.** None.

**Tried and failed.** Nothing.

**Still open** (`leave-overtakes-a-request`, in `tests/serve/test_places.py`). A request that is served after its client's `/leave` takes the place again, for an hour, as if the client had been killed. A wipe in that hour repeats windows.
To ignore a name once it has left would lose windows for a script that uses it again.

**Since then.** `ac33b7f0` replaced readers' places and cursors by [stand-ins](../../decisions/stand-ins.md). `test_cursors.py` and `test_places.py` went with them.
