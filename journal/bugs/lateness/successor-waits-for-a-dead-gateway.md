# A base that took over waited ten seconds for a gateway that was down

**How it showed.** On a busy machine, three failovers near a deadline gave first reports after 60 to 65 s. In two, a gateway was down.
In virtual time, with one of two gateways dead, a failover 38 s after a window's end gave a first report that named three reachable sources. It was complete after 63 s.

**Found by.** An independent check of the release `a52fd728`, which suspected this cause.

**Cause.** A base that starts gives its gateways 10 s to dial. Until all have, it neither calls the roll nor turns the gradient away from a dead one. A successor did the same, although its wires are open already.

**Fix.** A successor gives them the 2 s that it already waited for their buffers. One that is slower counts as lost, and becomes a root again when it speaks.

| failover, s after the window's end | 20 | 26 | 30 | 34 | 38 | 44 | 47 |
|---|---|---|---|---|---|---|---|
| complete after, before | 34 | 34 | 43 | 47 | 63 | 71 | 74 |
| with the wait cut to 2 s | 29 | 34 | 39 | 43 | 47 | 63 | 64 |

Those are single runs of eight sources, with a gap of 6 s, in which the old base had heard nothing of the window.

**Test.** `tests/base/test_failover_with_a_gateway_down.py`.

**Cost.** A gateway that takes over 2 s to speak to a successor costs the mesh two changes of its roots.

**Tried and failed.** None of 28 such failovers in virtual time put the first report itself past 60 s, even before the fix. So the wait need not be the cause of the 60 to 65 s, which has not been tried again on real processes.
