# A radio that collides and pays to listen

**Problem.** The medium held every frame back until the air was clear, and charged a flat 0.24 mW for listening. No real MAC does that.
A prototype of sampled listening had shown that repair's floods jam once frames collide, so the deadline had been judged on a radio that hides its main risk.

**Decision.** `mac = "sampled"`: a MAC (`net/sampled`) that knows only its node's id, the settings and its own radio, over a medium that only carries and bills.
Nodes sample one wake-up channel, and frames go on the three others. [The manual](../../docs/scenarios.md#the-two-radios) describes it.

## Why one wake-up channel

A sample is 1 ms of waking and 0.4 ms of sensing at 24 mW: 33.6 µJ. Tarrow sends no broadcast at all after its warm-up, so a regular sample for broadcasts is pure loss in calm.

| design, all with a hop's wait of at most 128 ms | radio on, each second | worked out |
|---|---|---|
| a sample of the node's own channel, and one of a broadcast channel every 250 ms (the prototype) | 16.5 ms | 0.40 mW |
| one waking that senses both | 15.6 ms | 0.38 mW |
| **one wake-up channel, and a long tone before a cold broadcast** | 10.9 ms | 0.26 mW |

The long tone costs its sender 9 mJ, so it is the cheaper until each node broadcasts, from cold, about once a minute.
