# Resuming a run

**The problem.** After `kill -9` the store and the nodes' logs were on disk, but the only way on was `--force`, which
deleted them. The medium kept the time, the accounts and the outages in memory, and an unclosed Parquet file cannot be read.

| option | why not |
|---|---|
| save every program's RAM, and go on as if nothing had happened | a killed process saves nothing, and a real mesh could not do it either |
| replay from the seed | real processes do not answer in the same order twice |
| a snapshot every so often | a report published since would rest on frames that the record lacks, and the clock would go back, which reuses nonces |
| **a write-ahead log, and the stop recorded as a crash of every node** | chosen. The checks need nothing new, because an outage is already part of the record |

The log is written before each event that goes to the base, and each second. What it can miss is made good: readings
are looked up in the flash files, energy since the last accounts is worked out from the frames, and a fault that was
in force strikes again, which changes nothing the second time.

`creek`, `creek-chaos` and `creek-old-disk` were killed eight times in all, once in the warm-up and once as a
rollback ended. `meshjoin verify` and the referee find every promise kept.

## A node that stayed paused

On four machines, one was frozen for 12 s, and one of its nodes never woke. The medium had paused the machine's nodes,
and the SIGSTOPs waited until it answered again. One reached a node that still owed an answer. The clock waited for
that answer, so the end of the pause, a millisecond later, never came. After 20 s the node counted as silent, and only
an answer could end that. Now a process that owes an answer is never stopped.
