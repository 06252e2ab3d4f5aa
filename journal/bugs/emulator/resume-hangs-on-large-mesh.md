# A resumed run of 900 nodes never started, and Ctrl-C did not end it

**How it showed.** After `--resume`, no node process started. The medium and the process that forks the nodes were both
blocked in `write`.

**Found by.** The audit of `fc189c9`.

**Cause.** The medium posted an audit for each node without reading the answers. Both directions of the pipe filled, and each
side waited for the other. The same blocking write made the medium wait for a frozen host or a base that was starting, and
made the base wait for ever for a planner that died before it had read the deployment.

**Fix.** A thread tends each direction of a child's pipe, so the medium never waits to post or to collect. A host that stays
silent for 30 s as it closes is killed. Audits with nothing in doubt are not sent. The planner gets the deployment as its
first job, through the pool's queue. The sandbox's pipes carry one request and one reply in turn, and cannot fill against
each other.

**Test.**
`tests/emulator/processes/test_host.py::test_a_host_takes_more_commands_than_a_pipe_holds_while_its_notices_go_unread` and
the two after it, and
`tests/base/control/test_runner.py::test_nobody_waits_for_a_process_that_dies_before_it_has_read_a_large_deployment`

**Cost.** Four mostly idle threads in the medium.

**Independent check.** The pipes were read for any wait that is left, and the case at 900 nodes was run again. Nothing was found.
