# A machine that was taken back with its memory kept its vote (open in part)

**How it showed.** Member b was cut off, and a and c committed. Then a was lost, and c went back to a snapshot. b and c formed a quorum without that commit.

**Found by.** Reading, and then a test with real members. No real virtual machine was tried.

**Cause.** [The rule at a start](../../decisions/member-recovery.md) does not reach a machine that never starts.

**Fix.** Such a machine has lost time. Each member notes the others' uptimes through etcd. One that has had no quorum for 5 s, while a machine takes no connection, stops its etcd. It goes on once it has heard both others, or one whose uptime has kept pace with its own.

| option | verdict |
|---|---|
| after any loss of touch, wait for both others | not built. With one machine under repair, five seconds without a network would stop all alarms until somebody came |
| compare how long each has been without a quorum | not built. A loaded member's probes can fail alone, and the loss of one machine would then stop the service |
| **compare uptimes** | chosen. A cut, an overload or a frozen process costs no uptime |

A gateway's receipt also names the log's cluster. A base whose store lacks a commit of its own cluster notes that in the log and stops, and so does each that takes over. The machine that was away still has the commits in its store, and the deployment is founded again from that. Before, the two went on, and every new commit made it dearer to go back.

**Still open.** Take two histories. In one, a is lost, and nothing else happens. In the other, b's whole machine is paused and c's is copied at that moment, a and c commit, a is lost, and b and c's copy are resumed together.
b and c have the same memory, disks and uptimes in both, and a failover is promised in the first. Only an outside clock or a gateway can tell, and neither can be required for a failover. The gateway's receipt then shows the loss, and a's base keeps its store.
The rule also misses a machine that is back within those 5 s, and a frozen member whose etcd votes as it thaws, before it can be stopped.

**Test.** `tests/standby/test_vigil.py`, and `tests/standby/test_gone_back.py` with a made-up receipt. What is open is the expected failure in `tests/standby/test_member.py`.

**Cost.** Each member writes to etcd once a second. While one machine is down, pausing another whole stops the service until `standby lost`. A log that has gone back stops it until an operator founds another.

**Independent check.** In about 40 sequences of kills, freezes, reboots and cuts, no single fault stopped the service, and it was back within 9 s of a quorum being possible.
The two histories are sound for the paired pause alone. It suggested the receipt, which is now built. It also suggested comparing uptimes before a term. By then etcd has voted, so that could only stop the service as the receipt does, and it is not built.
