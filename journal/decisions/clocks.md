# Clocks that drift

**Problem.** Every node was told the true time. With crystals of 40 ppm and no synchronisation, 155 of 2,771 flood pairs were false after 18 hours, in reports marked complete.
Stepping a clock by a millisecond made every window incomplete, as a late tick is a hole. A node that rebooted without the time was cut off for good, as the seal turns stale frames away.

**Decision.** A layer beneath the node, in three parts. [The manual](../../docs/clocks.md) describes what it does.

| part | lies | does |
|---|---|---|
| `net/timekeeper`, `net/reckoning` | beside the MAC | asks for the time, answers, and keeps an offset, a rate and a bound |
| `node/stamps` | between that and the program | gives a clock that keeps all that the log and the proofs assume |
| `node/timed`, `node/log` | around the program | keeps readings undated until there is a time, and only then starts the program |

No proof of the node or the base was changed.
