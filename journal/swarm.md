# Aiming the swarm's faults

**The problem.** A relay holds an acknowledged frame for a fraction of a second in each minute, so a
fault at a random time almost never finds it doing so.

**Options.** A hook in the node that crashes it at that point would put test code in the node's
program, and the failure could not be written down as a scenario. Reading the moment from a fault-free
pass goes stale: any earlier fault changes all the later traffic.

**Chosen.** The rehearsal runs with all the trial's other faults, up to a random time. One handover
from its last minute is picked from the frame log, and a fault is added there. Simulation is
deterministic, so the real run is the same up to that moment. In 8 of 8 rehearsed trials that we
checked, the real run's log had the victim's acknowledgement in the millisecond before the fault. The
price is one such fault for each trial. The other aimed faults need only the clock.

**First results.** Seeds 1 to 300 took 122 s on 7 cores, a median of 2.2 s a seed. Nine failed, in two
ways. Six vouched, with no word from the sources, for windows that a predicate on `ts` made empty.
Three named reachable nodes under bursty loss of 25 to 30%. All nine are in
`tests/lab/once_failed/`.

**A weakness.** A seed names a scenario only while the generator stays as it is. After a change there,
the old seeds still run, but no longer reproduce their failures. So they are now kept as
[saved scenarios](saved-seeds.md).
