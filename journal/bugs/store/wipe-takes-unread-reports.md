# A wipe of the base took reports that nobody had read, and ended the revisions of incomplete windows

**How it showed.** In an independent check, three windows reached no client: they were reported within 2 s before a wipe. Reports that waited for the MQTT broker were lost in the same way,
and a window that a client held as incomplete was never revised.

**Found by.** An independent check.

**Cause.** A query went on from the last report in the wiped store. What matters is the last word that reached a reader.

**Fix.** What outlives a wipe is the nodes' logs, and what the readers know. The service keeps a cursor for the broker and one for its clients, each written only after a report has been handed over
(`serve/cursors.py`). At a wipe the emulator, as the operator, lists the windows whose latest report was beyond a cursor, or not final. The base is given their starts and nothing else. It fetches
them from the logs and reports them afresh, from revision 0, before it goes on. A report of the last second counts as still on its way, in every run.

A query that has never had a reader goes on from its first window without a report, as before: nobody holds a report that could be revised.

**Test.** `tests/stories/test_wiped_readers.py`, `tests/serve/test_cursors.py`, `tests/serve/test_mqtt.py::test_windows_that_waited_for_the_broker_reach_it_after_a_wipe`,
`tests/stories/test_base_disk.py::test_a_window_whose_report_is_wiped_before_anyone_reads_it_is_reported_again`

**Cost.** The windows are fetched twice, as far back as the logs reach. On 16 nodes with a gauge dead for four hours, 2,355 windows came again within 200 s, the new ones were on time, and the
hottest radio spent 70% of what it had in those hours. A client may get a window again that it, but not the broker, had read. The store's schema is version 4, and `run.json` may have `owed_again`.

**Tried and failed.** Judging all of those windows at every step took 92 s of processor time, and grew with the square of their number. Now 20 of a query wait for the mesh at once, which took 11 s.

This was not enough: see [wipe-trusts-what-was-sent](wipe-trusts-what-was-sent.md), which replaces the rule for clients.

**Since then.** `ac33b7f0` replaced readers' places and cursors by [stand-ins](../../decisions/stand-ins.md). `test_cursors.py` and `test_places.py` went with them.
