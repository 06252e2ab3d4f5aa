# A reader could see a change that a loss of the store then took back

**How it showed.** An independent check read the queries after a submission was committed, and before the emulator's copy had it. On a full disk that can last long.

**Found by.** An independent check.

**Cause.** Only the request that made a change waited until it was safe. Readers do not wait, so that a full disk cannot block them.

**Fix.** Before each change the service notes the queries, the version of the tables and the questions. Until the change is safe, readers are shown those (`serve/unconfirmed.py`). They still never wait.

**Test.** `tests/serve/test_unconfirmed.py`. It replaces a test that looked at the base's own memory through `Host.look`, which no client can. That one could not pass beside its neighbour, which demands that the same
memory holds the change by then. The new one reads through the API, and covers every kind of change.

**Cost.** Each change first reads the latest hundred questions. While it waits, readers see no progress of a question.
