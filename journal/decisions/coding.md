# Coding a minute of readings

**Problem.** In a storm, series are most of what the hottest nodes carry. At 2 bytes a value and 2 a source,
six readings are 112 bits, before any timestamp.

A series is anchored on the source's previous round, so a reading on the sampling grid needs no time and no
first value. Errors of a prediction go in a Rice code, or as runs of zeros in a burst. Bits for six values,
on the readings that a storm makes worth sending:

| predictor | tarrow rain | tarrow soil | front rain | crosscheck soil |
|---|---|---|---|---|
| the last value | 15.1 | 23.1 | 11.1 | 34.7 |
| a running average | 24.3 | 21.0 | 17.8 | 32.5 |
| a running trend | 10.9 | 23.5 | 10.8 | 35.0 |
| the better of those two, and a bit to say which | 11.8 | 21.9 | 11.5 | 33.4 |
| chosen from the round before, by both ends: kept | 11.0 | 21.5 | 10.9 | 32.9 |

The gain in days was smaller than the noise between runs (tarrow 500 before, 512 after, 498 to 515 since).
That was the lesson: with series near 3 bytes, two thirds of the hottest nodes' energy goes on rounds, and
more than half of that is the fixed cost of frames that a dry round pays as well.

**What failed.** A lost round broke the chain of anchors for good if no window needed it, as in warm-up. The
first window then found every series undecodable and asked for all of them. The base now repeats the watch,
which makes the source start afresh.
