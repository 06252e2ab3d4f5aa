# Bursty links: waves go once, and tries are spaced by the measured bursts

## The problem

In harsh air every wave was acknowledged, and tried again after 12, 24 and 48 ms, into a burst of 500 or 1,500. An acknowledged frame needs both directions, so it met a burst nearly twice as often as the wave alone would.
On `gusty` (bursts of 0.5 s) the mesh sent more repeats of waves than waves, and lasted 312 days.

On `gales` (1.5 s) it lasted 102, and the cause was another. The waves were under a fifth of the ring's energy. About one acknowledged exchange in a hundred outlasts the 7 s after which a neighbour is given up.
That is several in each round, and each brought a detour, news, and orders: 50 new parents in a round.

## The design

Each node keeps the mean of the silences that it has sat out (`net/bursts.py`), from its acknowledged frames and from its NACKs. Pauses, the wait for a child and the patience with a neighbour are multiples of it, each with a limit.
Nothing new goes on the air. A node changes over only once it has met bursts itself, so a mesh that a fault has made the base call harsh keeps its frames.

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

On `gusty` the row with 205 gave 395 days, and the row with 199 gave 438.

- **To wait longer for a child made windows earlier,** against expectation. A batch that misses its parent goes up by itself, in full and acknowledged, and the base asks for it meanwhile.
- **More patience still** gave the most days, and a window 2.4 s from its deadline. Not kept.
- **Slack in proportion to the bursts** pushed the wave past the 27 s for which the base collects, and its calls became 30% of all energy.
- **Changing over wherever the air is called harsh** broke admission. That prices bursts by the share of nodes that report one, and tries that are spaced out seldom fail seven times. A query that would not last the season ran on.
  Now each node first meets bursts with quick tries, as before.
- **One figure for the mesh,** pooled at the base and flooded, would be less noisy. It was not built, as it changes two messages, and real links differ from each other.
