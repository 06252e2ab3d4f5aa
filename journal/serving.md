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

**Plans.** Explaining or previewing a query took 1.9 s of the base's loop on that mesh. So a preview
needs the operator's token, the console fetches a plan only while it is on show, and repeated explaining
gets a tenth of the base's time. Planning in another process would remove the stall, but needs a copy of
the base's state.

**Schemathesis** found three faults that the written tests had not: a 405 whose `Allow` named only one
of the path's methods, a 401 of an undeclared type, and `7.0` refused as a node id.
