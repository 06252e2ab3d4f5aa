# Bursty links: waves go once, and tries are spaced by the measured bursts

**This is behind a switch that is off** (`FOLLOWS_BURSTS` in `net/bursts.py`), as it [costs time when a relay dies](#why-it-is-off).

## The problem

In harsh air every wave was acknowledged, and tried again after 12, 24 and 48 ms, into a burst of 500 or 1,500. An acknowledged frame needs both directions, so it met a burst nearly twice as often as the wave alone would.
On `gusty` (bursts of 0.5 s) the mesh sent more repeats of waves than waves, and lasted 312 days.

On `gales` (1.5 s) it lasted 102, and the cause was another. The waves were under a fifth of the ring's energy. About one acknowledged exchange in a hundred outlasts the 7 s after which a neighbour is given up.
That is several in each round, and each brought a detour, news, and orders: 50 new parents in a round.

## The design

Each node keeps the mean of the silences that it has sat out (`net/bursts.py`), from its acknowledged frames and from its NACKs. Pauses, the wait for a child and the patience with a neighbour are multiples of it, each with a limit.
Nothing new goes on the air. In harsh air a node changes over once it has met a burst itself, or has twice failed four times in a row, and back when it has met none for 20 minutes. With `T` for that mean:

| | |
|---|---|
| waves | go once, and the parent sends six NACKs before it polls |
| the pause between tries or NACKs | 0.3 `T`, from 0.1 to 0.45 s. Between tries, it grows with the silence |
| another way is tried after | 3 `T`, from 4 to 6.6 s |
| a parent waits longer for a child | by 4 `T`, at most 8.8 s |
| a link may be silent for | 5 `T`, from 7 to 11 s |

## What was tried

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

## Why it is off

Those two scenarios have no faults. In saved trial 110572 a relay crashes half-way along a chain of over 20 hops, in bursts of 1 s.
An acknowledged wave turns from a dead parent after 4 s. One that goes once waits for the relay's own parent to find out: the wave was due after 11 s, the NACKs took 3.4, and the poll 8 more.
By then the next round had begun, the wave was forgotten, and its window was late. On its own air and three others, the trial was late twice with the change, and never without.

So a wave is now acknowledged if it would be forgotten before such a rescue (`Bursts.rescue_ms`). 110572 then held. The days above are from before that rule, which takes some of the gain back.
With it, 22 of the 23 small bursty trials that were run held. 105764 was late in three windows, holds without the change, and was not traced.
Before that rule, 113565, 246379, 31333, 7100162 and the large 940012 and 940112 failed too. All hold with the switch off.

Four failures in a row are also too weak a hint. At 22% of steady loss they happen to one frame in 40, so a node in harsh air soon changes over with no bursts at all.

What to try next:

- Let only the waves of leaves and small branches go once. They are most of the frames, but not the hottest radio's.
- Keep a wave for two rounds on bursty links, so that a late rescue still finds it.
- Have the parent's parent broadcast its alert when its NACKs run out, and not when its poll does.
- Take the longer patience by itself, with waves acknowledged. On `gales` that is where most of the gain seems to lie.

## Brief bursts pass for calm

With the switch on and bursts of 0.5 s, the base twice withdrew its word that the air was harsh in 1,100 s, on one seed of four. With it off, neither of two seeds did.
The test that looks at 1,400 s had passed by luck, and failed once the first plan spread differently. A node reported a burst after seven failures in a row, which spaced tries seldom reach. Now four count too, if the silence has outlasted what calm air allows, and the test holds.
