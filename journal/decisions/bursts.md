# Bursty links: patience follows the measured bursts, and waves stay acknowledged

## The problem

In harsh air a neighbour was given up after 7 s, and a parent waited about 3 s for a late child. On `gales` (bursts of 1.5 s) about one acknowledged exchange in a hundred outlasts that.
That is several in each round, and each brought a detour, news and orders. The waves were under a fifth of the ring's energy, and the mesh lasted about 100 days.
On `gusty` (0.5 s) the cause is another: an acknowledged frame needs both directions, so the mesh sends more repeats than waves, and lasts 312 days.

## The design

Each node keeps the mean `T` of the silences that it has sat out (`net/bursts.py`). Nothing new goes on the air. In harsh air it goes by `T` once it has met a burst, or has twice failed four times in a row, until it has met none for 20 minutes.

| | |
|---|---|
| the pause between tries | 250 ms from the first, in place of 12, 24, 48 and so on |
| another way is tried after | 3 `T`, from 4 to 6.6 s |
| a link may be silent for | 5 `T`, from 7 to 11 s |
| a parent waits longer for a child | by 4 `T`, but only while its wave can be home within 24 s |
| a poll | is taken back once its wave has come |

## Measured

Both columns are of one commit, with and without all of this. Every promise held in every run, and all the large saved trials hold.

| | days without | with | longest wait without, s | with |
|---|---|---|---|---|
| `gales`, seeds 1 to 3 | 85, 87, 78 | 175, 150, 157 | 46.5, 52.0, 46.0 | 41.5, 52.0, 47.0 |
| fresh, 250 nodes, rolling joins, bursts of 1.5 s | 121 | 202 | 28.5 | 30.5 |
| the same with patchy links and a front, 2 s | 74 | 137 | 26.5 | 30.5 |
| fresh, 250 nodes, everyday queries and 5 faults, 1 s | 163 | 185 | 23.0 | 23.0 |
| four fresh gorges of 70 nodes with 20 faults, 1 s | 123, 155, 115, 132 | 184, 203, 146, 128 | 21.5, 15.5, 15.5, 15.5 | 42.5, 19.5, 16.5, 23.0 |

So `gales` has 161 days for 83, against a target of 180. **`gusty` gains nothing:** 308 days on seed 1, against 312 at the release and a target of 430.
**Patience is not free where relays die.** In the gorges the 90th percentile of the wait rose by about 3 s, and one window waited twice as long.

## Each part by itself

Seed 1 of `gales`, one run each, so a tenth is noise. The waits are the median, the 90th percentile and the longest, in seconds. `db62069f` has the first five behind settings.

| | days | J | waits |
|---|---|---|---|
| before | 94 | 955 | 9.8, 29.5, 46.5 |
| the first design, below: waves go once | 190 | 496 | 14.0, 35.0, 47.5 |
| the same patience, with waves acknowledged, pauses of up to 450 ms that grow, and polls put off by 2 `T` | 180 | 487 | 10.0, 27.5, 50.5 |
| that, but another way is tried after 4 s, and a level adds no slack | 146 | 585 | 11.1, 29.7, 48.5 |
| that patience again, with pauses of 250 ms, and polls at once | 165 | 623 | 8.4, 26.6, 45.0 |
| and the wait for a child ends by 24 s | 161 | 664 | 9.0, 27.6, 43.0 |
| and the pauses as before, from 12 ms | 148 | 700 | 10.4, 24.0, 42.0 |

So patience is nearly all of the gain. The small saved trials, which have faults, decided among these. Days, and then the median and longest wait:

| | 105764 | 110572 | 246379 |
|---|---|---|---|
| before | 77; 16.5, 48.5 | 112; 11.9, 45.0 | 40; 15.6, 45.5 |
| waves go once | 108; 20.5, 53.0 | 140; 15.9, 37.5 | 53; 17.2, 59.5 |
| acknowledged, long pauses, late polls | 105; 20.5, **late** | 121; 17.0, 56.5 | 53; 17.8, 47.0 |
| long pauses, and no longer wait for a child | 81; 19.5, **late** | 123; 14.7, 38.0 | |
| pauses of 250 ms, and the wait ends by 24 s | 119; 17.5, 37.5 | 118; 13.6, 44.0 | 58; 16.1, 45.0 |

- **A wrong guess: that patience was what made windows late.** It was the pauses. They add up along twenty hops, and gain few days.
- **A pause that grows to a sixth of the silence** (`6a01821f`) gave 186 days for 175 on a small mesh with bursts of 3 s, as means of four seeds. In nine saved trials it gave 103 for 102, and nine window ends waited over 45 s where one had. Taken out, though that run also took polls back, so the blame is not sure: with only that, six of those trials had seven such ends.
- **Taking a poll back** gave 208 days for 176 on that mesh with bursts of 1.5 s, and 160 for 164 with 3 s, on one seed. On the seven fresh maps it gave a mean of 169 for 163, which is within the noise. A poll was a quarter of what its hottest node sent and heard, and went on after its wave had come.
- **Pauses of up to 650 ms** gave 169 days for 174 on seed 2 of `gales`, and a median wait of 14.6 s for 11.2.
- **An alarm cleared late** in five runs of `gales` and `gusty` with other settings, three of them with waves that go once: over 180 s after its place was quiet. None of four runs of the design did, nor of four without it. The likely cause [was found later](../bugs/alarms/late-waves-starve-an-all-clear.md).

## The first design: waves go once

It lay behind a switch that was off, and is in `920ef767`. Waves went unacknowledged, a parent sent six NACKs before it polled, and the pauses were 0.3 `T`, from 0.1 to 0.45 s. Patience was as above, with no limit by the round.
It is the only design that helps `gusty`: 390 days on a later commit, where acknowledged waves give 317.

Seed 1. `T` is the node's mean silence. The waits are in seconds: the median, the 99th percentile and the longest. Every promise held in every run.

| `gales` | days | J | waits |
|---|---|---|---|
| before | 102 | 865 | 8.6, 26.0, 42.0 |
| waves go once in any harsh air; pause 0.3 `T`; 0.2 `T` of slack a level; a parent waits 1.5 `T` more (`ed5412a2`) | 184 | 566 | 13.4, 42.6, 55.4 |
| pause 0.2 `T`, slack 0.05 `T` | 171 | 544 | 11.2, 32.4, 55.4 |
| and a parent waits 4 `T` | 205 | 449 | 11.4, 31.6, 45.8 |
| and 6 `T`, giving up after 8 `T` instead of 5 | 227 | 412 | 11.8, 40.0, 57.6 |
| 4 `T` and 5 `T` again, with limits on all, and slack of at most 0.2 s (`18a1e3ed`) | 199 | 456 | 12.0, 37.4, 50.2 |
| **and only once the node has met bursts** | 221 | 429 | 10.6, 31.2, 45.8 |

On `gusty` the row with 205 gave 395 days, the row with 199 gave 438, and the last 424 (174 J; waits of 9.8, 16.8 and 23.0 s, against 7.4, 15.0 and 19.0).
Only seed 1 was run, and it is the one that was tuned on. Before, seed 2 of `gales` gave 99 days.

- **To wait longer for a child made windows earlier,** against expectation. A batch that misses its parent goes up by itself, in full and acknowledged, and the base asks for it meanwhile.
- **More patience still** gave the most days, and a window 2.4 s from its deadline. Not kept.
- **Slack in proportion to the bursts** pushed the wave past the 27 s for which the base collects, and its calls became 30% of all energy.
- **Changing over wherever the air is called harsh** broke admission. That prices bursts by the share of nodes that report one, and tries that are spaced out seldom fail seven times. A query that would not last the season ran on.
  Now each node first meets bursts with quick tries, as before.
- **One figure for the mesh,** pooled at the base and flooded, would be less noisy. It was not built, as it changes two messages, and real links differ from each other.

### Why it was off

Those two scenarios have no faults. In saved trial 110572 a relay crashes half-way along a chain of over 20 hops, in bursts of 1 s.
An acknowledged wave turns from a dead parent after 4 s. One that goes once waits for the relay's own parent to find out: the wave was due after 11 s, the NACKs took 3.4, and the poll 8 more.
By then the next round had begun, the wave was forgotten, and its window was late. On its own air and three others, the trial was late twice with the change, and never without.

So a wave is now acknowledged if it would be forgotten before such a rescue (`Bursts.rescue_ms`). 110572 then held. The days above are from before that rule, which takes some of the gain back.
With it, 22 of the 23 small bursty trials that were run held. 105764 was late in three windows, holds without the change, and was not traced.
Before that rule, 113565, 246379, 31333, 7100162 and the large 940012 and 940112 failed too. All hold with the switch off.

Four failures in a row are also too weak a hint. At 22% of steady loss they happen to one frame in 40, so a node in harsh air soon changes over with no bursts at all.

What might make it safe:

- Let only the waves of leaves and small branches go once. They are most of the frames, but not the hottest radio's.
- Keep a wave for two rounds on bursty links, so that a late rescue still finds it.
- Have the parent's parent broadcast its alert when its NACKs run out, and not when its poll does.

### Brief bursts pass for calm

With the switch on and bursts of 0.5 s, the base twice withdrew its word that the air was harsh in 1,100 s, on one seed of four. With it off, neither of two seeds did.
The test that looks at 1,400 s had passed by luck, and failed once the first plan spread differently. A node reported a burst after seven failures in a row, which spaced tries seldom reach. Now four count too, if the silence has outlasted what calm air allows, and the test holds.
