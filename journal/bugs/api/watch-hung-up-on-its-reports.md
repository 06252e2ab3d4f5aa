# A lagging watcher missed a run's last reports

**How it showed.** With no fault, a consumer that took 0.45 s a report got 90 of 120, and a `query watch` that was suspended until after the end got 42. A slow watcher also lost windows to a wipe that struck while it reopened its stream.

**Found by.** An independent tester, attacking `95bbca4`.

**Cause.** To say how far it had got, `Client.watch` closed its stream and opened another. That threw away what had been delivered, and the service had gone with the run.

**Fix.** It opens the new stream first, and closes the old only once the new has brought a report or a keep-alive. If that fails, it reads on in the old.
The console still closes first. It takes each read at once, so it lags only while its tab is suspended, and if the run ends meanwhile it shows that the base is away.

**Test.** `tests/serve/test_client.py::test_a_watch_that_lags_gets_all_that_it_was_sent_before_the_run_ended`. Since [stand-ins](../../decisions/stand-ins.md) replaced cursors, a watch has no reason to reopen its stream.

**Cost.** A watcher has two connections for up to a second, and holds the cursor back for that much longer. Without `--keep-serving`, one that lags by more than its socket's buffer still has to read the rest from the run's folder.

**Tried and failed.** Nothing.
