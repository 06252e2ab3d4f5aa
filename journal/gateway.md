# A base that is reached only through a gateway

**Problem.** The base was a function that the emulator called. It had no clock and no port, and since mesh time waited for it, it could not be late.

**Chosen.** One loop (`station/loop.py`) drives the base in `serve` and in `run` alike, and talks only [the gateway's protocol](../docs/gateway.md). Keeping the old datagram
line for `run` would have been less work, but then every fault test would have exercised a path that no deployment uses. The price is three packet types
that only an emulator needs, so that a fast run can still wait for its base. The tests of faults with real processes passed without a change to their checks.

| question | chosen | not chosen, and why |
|---|---|---|
| framing | SLIP, with a CRC-32 | a length prefix loses its place after one bad byte. COBS saves a few bytes on a line that is nearly idle |
| authentication | an HMAC on every packet, on serial lines too | TLS is much to ask of a radio, and gives a serial line nothing. Frames are already encrypted |
| a lost packet | counts as a frame lost on the air | repeating on the line would be a second retry layer under the first |
| who connects | the base | the gateway would otherwise have to know both bases, and which is active |
| TCP | a plain socket | pyserial's `socket://` cannot turn off Nagle's algorithm, which a fast run cannot afford |

**The clock.** Following the wall clock outright lets one wrong step forward publish a year of incomplete windows, which cannot be taken back. Ignoring it leaves a
suspended machine behind for good, with every frame rejected as being from the future. So the base runs on the steady clock, and jumps only when the wall clock and the gateway's agree.

**For ever.** Until now every mesh was switched on at time 0, and ran for hours. `tests/stories/test_long_life.py` forms one at six later moments, up to 17 years on, and crosses
2^17 s, 2^24 s, 2^31 ms and 2^32 ms with nodes asleep. Nothing had to be mended. A node that boots late makes no survey, so such a mesh learns its links from use.
That has a price, which has not been studied: with 900 nodes every window was complete at once, but over the first ten minutes of a storm the hottest node drew 0.43 mW, against 0.23 after a survey (one run each).

**What failed.** The emulator at first recorded a frozen base as down from its last answer, though its radio had gone on acknowledging until the standby claimed it. In a failover of 1,000 nodes in real time, the
verifier found six frames "heard by a radio that was off". Now the gateway drops a base whose heartbeats have stopped for 5 s, and the record says only when the radio really was off.

**Failover in real time,** with 1,000 node processes, 40 queries, a storm and PostgreSQL on one busy machine. The active base was frozen at 415 s and woken at 470 s, and the
next was killed at 603 s. The standby answered after 16.6 and 16.3 s, and `meshjoin verify` found every promise kept. But a new base needs 35 to 55 s for its first report. The window that
ended at 600 s came after 70 s, and 33 of its 40 reports were incomplete at first, and were revised to complete. In the run before, that window came complete after 55 s.

## Under load

`meshjoin load` has ten clients explain, preview and download without a pause, on 900 nodes in a storm at a speed of 1, and times 20 ordinary requests a second. These are
runs of 30 to 60 s on a machine that was busy with other work, so they show the direction only. [benchmarks.md](../docs/benchmarks.md#a-base-under-load) has a quiet machine's figures.

| | ordinary requests, p99 | slowest report |
|---|---|---|
| at first | 530 to 1,010 ms | 12 s |
| the same, just after a restart | 8,600 ms | 72 s |
| downloads in two other processes; a preview's costs worked out beside the loop | 606 ms | 10 s |
| recent reports from memory, encoded once | 337 ms | 10 s |
| the status and the list of queries renewed before they lapse; threads switched every 0.5 ms, not 0.1; no collection of what start-up loaded | 139 ms | 8 s |

All of it was contention for one interpreter. After a restart, the first preview priced all 40 running queries on the base's loop, which held up its calls for 10 s. With a switch every
0.1, 1 and 5 ms, p99 was 337, 240 and 393 ms. Moving the whole API to another process was not tried: it would isolate the loop better, but every change of a query would have to cross to it.
