# An API process that hung as it started was never replaced

**How it showed.** No request was answered any more, while the base ran on.

**Found by.** An independent check of the clients and connectors.

**Cause.** Silence counted only once a process was ready.

**Fix.** It counts from the start, at a twelfth of the rate, so such a process is replaced after two minutes.

**Test.** `tests/serve/processes/test_supervisor.py::test_a_process_that_hangs_as_it_starts_is_replaced`

**Cost.** A machine on which a start takes over two minutes never serves.

**Tried and failed.** Nothing.
