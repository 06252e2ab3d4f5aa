# A new actor repeats a wipe, and takes the readings of the node's next life

**How it showed.** A node's wipe and its boot went to its machine in one call, whose reply was lost with the actor. The node had meanwhile saved readings. The next actor wiped them, and only a crash was recorded.

**Found by.** An independent tester of the operator's tools, by reading the code.

**Cause.** Commands are repeated until they are confirmed. A wipe or a rollback is harmless to repeat only until the node has run again.

**Fix.** A node is started only once the spoiling of its flash has been confirmed.

**Test.** `tests/emulator/cluster/test_host.py::test_a_wipe_whose_confirmation_is_lost_does_not_take_the_next_lifes_readings`

**Cost.** One more round trip before such a boot, if the fault was shorter than a call.

**Tried and failed.** Nothing.
