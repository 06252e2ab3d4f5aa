# Serving many clients from the base's own process

**Problem.** The API shares one interpreter with the base, and the mesh's clock waits for the base. So
whatever a client costs, the mesh pays.

**Chosen.** The store is the only queue. A stream is a report number, and MQTT's state is one number in
a file, written after the broker's acknowledgement. A restart therefore needs no recovery code, and a
slow client holds no memory. A queue for each client was not built, as it would need both.

**What failed.** At first only the status was shared between clients. Every console worked out the
matches and read the list of queries for itself, and every stream read the store for itself. Measured
on 900 node processes and 40 queries in a storm, at 10 times real time, with 100 streams and 20
consoles polling, for 30 s on a busy machine:

| | mesh's speed | consoles' polls answered | median poll |
|---|---|---|---|
| no clients | 10.0 | | |
| only the status shared | 4.4 | 0 | |
| all that is polled shared, recent reports in memory | 10.0 | 417 | 0.12 s |

In the last row every stream got each report once and in order, and the slowest poll took 3.3 s.

**Plans.** At first, explaining or previewing a query ran on the base's loop. We took that for 1.9 s, and only
rationed it. But some queries take 12 to 19 s. Now the loop takes a snapshot, in 0.3 ms (5 ms for a preview, which
parses), and the request's thread does the rest. Measured on the demo, at 4 times real time on two cores of a busy
machine, with one client asking for plans and previews without a pause for 30 s:

| | mesh's speed | longest standstill of the base's clock |
|---|---|---|
| nobody asking | 4.0 | 0.1 to 0.3 s |
| on the loop (`05489a3`) | 0.3 | 10.9 s |
| on a thread (`f46000f`) | 3.8 | 2.1 s |
| and threads switched every 0.1 ms, not 5 | 4.0 | 0.9 s |

A thread alone was not enough, because the loop lets go of the interpreter at every large array, and waits a whole
interval to get it back. Another process would not share it at all, but needs a copy of every query's profile.

**Schemathesis** found three faults that the written tests had not: a 405 whose `Allow` named only one
of the path's methods, a 401 of an undeclared type, and `7.0` refused as a node id.
