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
A tone carries nothing, so tones cannot collide, and a node that has no time yet can wake any neighbour with a long one. The first two rows were not built.

## How often to listen

*tarrow-field* is tarrow with a heavier storm and a longer warm-up, and *chaos-field* adds its faults. Both were played without drift, from time 0, and checked by the referee.
All tuning was on seeds 11 to 13. The scheduled radio gives tarrow-field 435 days (seed 1), not tarrow's 568: its hottest radio spends 0.244 mW on frames.
Each cell is one run, and runs that should be alike differ by about 10 days. *Try* is what timers allow for one hop.

| period, ms | try, ms | warm | days | hottest radio, µW: samples + the rest | report p50 / most, s | chaos: windows that name a reachable source, of 4,911 |
|---|---|---|---|---|---|---|
| 128 | 160 | no | 358 | 263 + 345 | 13.0 / 26.0 | 2, until a bug ended the run (below) |
| 128 | 108 | no | 307 | 263 + 461 | 10.2 / 23.8 | 29 |
| 192 | 224 | no | 349 | 179 + 448 | 15.0 / 29.2 | |
| 128 | 96 | yes | 379 | 270 + 299 | 8.8 / 17.2 | |
| 192 | 176 | yes | 370 | 186 + 399 | 14.4 / 28.2 | |
| 192 | 118 | yes | 420 | 184 + 322 | 10.4 / 20.6 | 13 |
| 256 | 211 | yes | 362 | 141 + 459 | 15.0 / 25.6 | |
| 256 | 121 | yes | 464 | 143 + 305 | 11.6 / 23.6 | 25 |
| 384 | 128 | yes | 456 | 102 + 356 | 13.2 / 28.6 | |

**A wrong guess: that timers should allow for the longest wait.** A wave is given about five tries for each level, and since some frame near the top is nearly always lost, it takes all of that.
From a try of 160 ms, fourteen levels come near the 15 s after which the base stops waiting, asks by source routes or floods, and children want acknowledgements. Bytes to the base rose from 224,000 on the scheduled radio
to 255,000 at 160 ms and 305,000 at 224 ms. So listening less often gained nothing at all (rows 1, 3 and 7).

**Short timers alone were worse** (row 2). A NACK and its repeat each waited for a sample, so the second NACK came before the first was answered, and then polls.

**Warm links made short timers possible.** After a unicast both ends sample in the next two slots, for 67 µJ each. A reply, a retry and the loser of a contention then wait one slot, and an exchange takes
a period and a little, not two periods. With the same change, contention went from four steps to eight, and the lingering after a frame from 5.4 to 1.8 ms. Those three were not measured apart.
Together they give 379 days against 307 at 128 ms. Unicasts that met a collision or a deaf receiver fell from 10% to 5.5%.

**The planner's prices** add 0.20 mJ to a frame at its receiver and 0.36 at its sender, which is within 5% of a lone frame's bill. By themselves they gained nothing: 420 days with them and 431 without.
They stay because admission and the forecast rest on them. On tarrow-field admission grants a season of 330 days and refuses 380, on both radios.

## The deadline chose the period

Tarrow alone would choose 256 ms, and so would chaos on seed 11. Two more seeds did not. *Alert* is how long a broadcast keeps the neighbours sampling the broadcast channel.

| period, ms | alert, s | seed | windows that name a reachable source | broadcasts | unicasts | days |
|---|---|---|---|---|---|---|
| 256 | 2 | 11 | 25 | 118,000 | 345,000 | 97 |
| 256 | 10 | 11 | 2 | 107,000 | 319,000 | 99 |
| 256 | 10 | 12 | 201, and 274 times a node that had come back was still named | 141,000 | 428,000 | 74 |
| 256 | 10 | 13 | 56 | 134,000 | 348,000 | 86 |
| 192 | 2 | 11 | 13 | 107,000 | 319,000 | 105 |
| **192** | **6** | 12 | 3 | 95,000 | 298,000 | 116 |

So the period is 192 ms, which gives up about 35 days. A flood's repeats come about 2 s apart, so with 2 s nearly every broadcast paid for a long tone, during which its sender is deaf.
A longer alert costs in samples what it saves in tones (creek: 196 days against 192), and sends a tenth fewer frames. Six seconds is a compromise that was not measured by itself.
In the three runs that were traced, all the late windows ended in the minute after 270 nodes came back from a partition, with the air around the base 60 to 100% full.
Of 40 small swarm trials at 256 ms (seeds 300 to 339), one was late, at 30% loss, and one showed the third bug below. None had a wrong row.


## Results, on seeds that were not tuned to

By the referee, at `65ce0d66`, which is before repair was given its brakes. The worst hour is by `verify`, of seed 1, and is the base's each time.

| scenario | seeds | promises | days | worst hour on the air |
|---|---|---|---|---|
| creek-field | 1, 2, 3 | all hold | 217, 201, 204 (scheduled: 380) | 0.90% |
| the same, as real processes at 20 times real time | 1 | all hold | 190 | |
| tarrow-field | 1, 2, 3 | all hold, and every window is complete at once | 438, 442, 428 (scheduled: 435) | 0.64% |
| chaos-field | 1, 2 | 4 and 0 of 4,911 windows name a reachable source; all else holds | 100, 109 | 4.54%; 89 radios over 1%, none over 10% |
| preset `storm`; `dry` | 1 | all hold | 554; 551 (scheduled: 594; 641) | |

## The roofline

Days are 250 / (0.09 + frames + listening), in mW.

| the hottest node pays for | mW | days |
|---|---|---|
| the scheduled radio's frames, and listening for free | 0.09 + 0.244 | 749 |
| the same frames, with the tones, contention and collisions that were measured | 0.09 + 0.30 | 640 |
| and the fewest samples that the wave allows, if a MAC is not told when it is due | 0.09 + 0.30 + 0.11 | 500 |
| **today** | 0.09 + 0.30 + 0.18 | 438 |

The third row is the limit under the unchanged `Mac` port: the wave needs about 80 chances to move (14 levels of 5.5 tries), within half a round, and repair needs some in the other half. That is 100 samples in 30 s.
To pass it, a node must tell its MAC when its children are due, as in Dozer, and sample rarely otherwise. That changes the port, and makes every repair slow, so it was left.

Two more designs were thought through and not built. Hot nodes could sample less often and say so in their headers, which would gain at most 60 days (worked out, for twice the period), but only in storms, and makes the nodes near the base slowest when they are
busiest. A receiver could sample at several offsets after a tone, to part hidden siblings, which costs about what the 3% of lost frames do.

## What `verify` needs

The frame log cannot show a preamble, or who was listening. So the medium logs every span of listening or sending, and `radio_time.csv` is summed from that log, which leaves one source for the bill.
It is 33 MB for tarrow-field and 78 MB for chaos-field. Samples that sense nothing, 40 million in a run, are counted and not played.

The referee's rules for this radio had met only doctored runs. They held on every real one here, and needed no change.

## Bugs on the way

- **An alarm that had been replaced still rang,** if its successor was for the very same microsecond. When that was a frame's end, the MAC finished the frame before the medium had settled it, and the run died with a `KeyError`.
  It took 550,000 frames of chaos-field to show. Alarms are numbered now.
- **345 wakings were not paid for** in tarrow-field, where the minute's closing of the books fell inside one. The referee cannot see that. `verify` found it.
- **Its fix made `verify` miss samples that had been paid for,** since they were then logged after the span that they preceded. Swarm seed 332 showed it.
- **The compiled MAC died on its first frame,** as mypyc took an attribute that had been set to `None` to be so still after a `yield`. No run showed it for an hour, because putting `listening` in the build had silently
  switched the whole build off. The test of the build now plays a sampled trial.

## Left open

- **In dry weather a few nodes spend three times what the scheduled radio's hottest does** (0.18 mW against 0.06, at node 731 of the presets), so `dry` lasts no longer than `storm`. It was not traced.
  The guess is that phases are fixed, so hidden siblings that collide once do so in every round, and the planner cannot see that. At 1.4 times the scheduled figure it would last 700 days.
- No hard trial of 900 nodes has been played on this radio, though `swarm --hard --sampled` can.
- Clocks were true in all these runs. [A later entry](clocks.md) keeps them within the MAC's guard, and says what that costs.
- Energy is sensed over every link, even one that loses nine frames in ten, and there are no false wakings by noise.
- Only node 0 is known to listen always. Another gateway is woken like any node, so it takes in one train in a period, unless it is warm.
- A run that is killed loses up to a minute of idle samples from its log of spans.
- The base's price for a question about the past, and for a dispatch, leaves out tones and contention, which are a third of a short frame's cost.
