# One clock for a thousand processes

**Problem.** At ten times real time the hop latency is 5 real ms. If each process read its own clock,
a slow fsync or a base that plans for a second would look like a dead node, and the promises would
depend on the load of the machine.

**Chosen.** The medium keeps the only clock, and stamps each event. Mesh time may pass an unanswered
event by the hop latency, which is free because no frame could have started sooner, plus 30 ms, which
looks like a slow CPU. Strict lockstep was not built: it would run one process at a time.

**Measured**, with 901 processes and 40 queries, on a machine that was busy with other work:

| cores | asked | achieved | over |
|---|---|---|---|
| 2 | 40 | 20.5 | the first 31 minutes, dry |
| 32 | 30 | 30.0 | the first 24 minutes, dry |
| 32 | 10 | 10.0 | all 137 minutes, through a storm |
| 32 | 10 | 10.0 | 87 minutes of faults |

On 61 nodes under faults at 100 times real time, real processes and virtual time reported the same
402 windows, 123 of them complete at once, and the same 22,145 rows.

The 30 ms do show. Through the storm, a frame's median wait for the air was 62 to 72 ms, against 50
to 52 in virtual time.

**Memory** has [its own entry](process-memory.md).

**A failed program is restarted, and still counted.** At first an exception stopped the run, lest the
record of outages excuse bugs. But a real board would be reset by its watchdog, and one node's bug should
not end a run of a thousand. So it is now a crash and an outage, with the traceback in `failures.log` and
exit code 1 at the end. In virtual time an exception still stops the run.
