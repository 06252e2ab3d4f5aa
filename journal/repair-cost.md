# Making repair cheap

**Problem.** With faults, repair took three quarters of the hottest node's energy. `tarrow` lasts 570 days, and the same basin under `chaos` lasted 229. Behind the single link of `villages` it was 97.

**Method.** We charged every frame at the five hottest nodes to its kind of message, round by round, beside the faults. For single sources we listed every request and answer. Each row below is what that showed.

| what we saw | the wrong assumption | the mend |
|---|---|---|
| 100 s without a base cost each of its neighbours 600 mJ, a fifth of the whole run | that a batch which one neighbour cannot deliver may get through by another, and that any word of health answers a roll call | a detour that comes back to a node which has given the base up is parked at once. Hourly news gets no more tries than a batch |
| after an outage, each source was asked in three rounds running | that a series can be read only once its whole tuple is known | the round before is enough to decode it, so one answer mends the chain |
| each source was asked for the latest windows, and then for the older ones | that the two are separate needs | adjoining spans go in one request |
| a wave stood behind the answers that the base had asked for, so it asked for that wave too | that the base's scheduler alone can keep the air free for the wave | in every queue, answers give way to batches |
| 830 requests brought 740 answers from 160 sources, in four rounds | that an answer which takes longer than usual is lost | as in TCP's RACK, a request is not repeated while its branch is still delivering, unless a later one has overtaken it |
| a lost round took four times the bytes of its wave | that only the sources' logs still have it | relays keep their latest batches on flash, and replay them |

Days by the referee, on seed 1 unless a range is given:

| design | villages | chaos | long-valley-damage | scatter |
|---|---|---|---|---|
| at the start, mean of three seeds | 98 | 229 | 166 | 185 |
| digests, the fitted code and [the mends for lateness](still-late.md) | 97 | 236 | 172 | 191 |
| and the chain mended by one answer | 98 | | | |
| and the other three mends to asking each source | 107 | 262 | 181 | 189 |
| and replays | 112 | 267 | 181 | |
| and no repeats while the branch delivers, seeds 1 to 3 | 117 to 142 | | | |
| and the two mends below, seeds 1 to 10 | 105 to 136 | | | |

Mending the chain gained nothing by itself, as the duplicates grew to fill the air that it freed.

## Replays

A relay whose batch covers 16 sources or more writes it to one of 24 slots at the end of its flash. That is 24 KB, or a twentieth of the log. The base takes the tree as it was in each lost round, and asks the highest
relays of whose subtrees nothing came. A replayed batch is evidence like any other, so the rules that keep a copy from counting twice hold for it too.

We weighed keeping batches only where a node has noticed that its parent is gone. But waves are not acknowledged, so a whole district, or the base's neighbours, may never notice. We also weighed pushing old batches
when the way opens. That has no flow control, just when a live window needs the air. An outage of more than 20 rounds is fetched from the sources, since one long answer from each is then as cheap: about 35 bytes for 13 rounds, against 44 by replay.

**The first version with replays broke a promise** on three of ten seeds of `villages`. Both causes were older than replays.

- A wave came from behind a relay that had been given up. Batches do not name their relays, so the base went on believing the district cut off, took the next window for excused, and let it wait for the replay. A wave now shows that its relays
  are back. And a window whose excuse is only likely does not wait for a replay.
- A base that had just started took five seconds for the usual delay of a wave, and asked for a large one that was still on its way. After a silence it now allows half a round.

The first mend cost 7 of the 135 days that we had measured on six seeds. The promise comes first.

## Why `scatter` and `villages` stay short

- **`scatter`, where 230 days were asked for.** While 90 scattered nodes are away, each window needs fresh proof that they still are. The version that probed each of them lasted 185 days, and those that call the roll 189 to 197. A roll call costs each neighbour of the base 30 mJ.
  Over 200 nodes that crash together also need 440 new parents. A call that only those who missed the last two need answer would save about 8%, by the same accounts. It is not built.
- **`villages`, where 140 were asked for.** Waves are now the largest share, at 41%. After each outage, every source that sends readings is still asked once, because the live window cannot wait for the replay to mend its chain.
- **A node that is dead for good** is still probed in every round for 22 minutes, if a window needs it. That is the price of naming only those who were out of reach in their own window's time.
