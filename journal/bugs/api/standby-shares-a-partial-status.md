# A standby gave a status that lacked nodes

**How it showed.** While a console polled a standby, a plain `GET /status` there got `only_changes` and few nodes or none. A client with an older mark lost changes for good.

**Found by.** Reading the relay for its costs, and an independent check.

**Cause.** All clients share the answer to one client's request. A standby passed that request on with its `since`, and the active base cut the answer down.

**Fix.** Each API process keeps a copy of the status, and asks with that copy's mark.

**Test.** `tests/serve/processes/test_peers.py::test_a_standby_gives_every_node_to_one_client_just_after_another_has_asked_for_the_changes`

**Cost.** None: [it halves the cost of polling](../../checks/province-with-three-bases.md).

**Tried and failed.** Nothing.
