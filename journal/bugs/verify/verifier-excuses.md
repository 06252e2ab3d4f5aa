# `meshjoin verify` excused a retired node's readings, and half of every log

**How it showed.** An engine that was made to leave out a living, retired gauge passed. And in a total of over a day, any hole older than 45 hours passed, where a steady sensor's log lasts nearly five days.

**Found by.** [An independent check](../../checks/2027-01-08-strictness-2.md).

**Cause.** A retired node could be named with no other excuse, and any query could be answered as if it had never been. Every sample was taken to need two records, or a whole burst.

**Fix.** A first report may name a retired node only as it may any other. Only a query that reads `nodes`, or a retirement by an earlier release, may do without it. A log's reach is counted from the node's own samples: 91 hours for a steady one, as the verifier grants the log three quarters of the flash.
In a run that served its API, each new text, stop, table and change of the fleet needs a request in the audit log, which is written before the base's loop sees it. They are only counted, as that log has the wall's time.
**Still open:** a deployment's store is believed. Its audit log can lack a true request, after retention or a restore with a surviving commit log.

**Test.** `tests/verify/test_excuses.py`. Its last test is expected to fail.

**Cost.** None known.

**Tried and failed.** To withdraw the old answer alone changed nothing: the same report passed as one that counts the gauge and excludes it.

**Since then,** a deployment is held to its audit log too, from the store and the file together. Three kinds of change need no request: the first text of a name in `queries.sql`, a change of the fleet that a gateway gave back, and one whose request retention may have removed.
A request that was answered with 4xx excuses nothing. `tests/service/test_verified_requests.py` replaces a test that told the verifier to take changes on trust, and then wanted one blamed.
Requests are still only counted, and a resumption is not. By reading, a change is blamed if a restore by `a52fd728` lost its line.
