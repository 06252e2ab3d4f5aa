# A broken disk on one machine of a cluster ended the whole run

**How it showed.** A machine came back from a power cut unable to write `MESHJOIN_STATE`. The medium ended, with the base and
all the other nodes.

**Found by.** The audit of `fc189c9`.

**Cause.** Any exception in a machine's actor was fatal. A disk that broke under running nodes would have counted against
their programs.

**Fix.** After the start, such a machine is lost like any other, and the reason is shown once. It is tried again each second,
in turn with any replacement. The actor checks its disk at every exchange, and a node waits when it cannot write.

**Test.** `tests/emulator/cluster/test_host.py::test_a_broken_disk_is_an_outage_until_another_machine_takes_over` and the one
after it

**Cost.** None.

**Independent check.** On a real Ray cluster on loopback, under load, a machine's folder was taken away for six seconds. Its nodes counted as crashed, booted from their logs when it was back, and every promise held. A quota was not tried: the nodes then wait, and count as paused.
