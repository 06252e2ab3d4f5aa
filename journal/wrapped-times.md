# A wrong answer from a packet that waited too long

**Problem.** Drawn trial 6114, with 900 nodes, reported false sums for three windows, and said that probe 250 had no reading where it had saved one. The fault came in with commit `6329330`, and was mended the same day.

**How we nearly missed it.** The trial was also hopelessly late, and our tallies showed only each failure's first problem. It was counted as late for half an hour. The wrong answer showed when we searched
the traces for other kinds of problem, and those traces kept only the first 300 of each trial. So the earlier runs in [still-late.md](still-late.md) cannot show that no other answer was wrong. The last runs counted every kind, and `meshjoin swarm` now shows a wrong answer before any other problem.

**The cause.** A packet gives its times relative to the second in which it was written, and that second is sent modulo 128. This is safe as long as no packet is read 128 s later. One lives for 30 s in a queue, and its frames
are accepted for at most 60 s more. But the link dropped expired packets only from the head of its queue, which assumes that the head is the oldest. That stopped being true when answers began to give way to batches.
In a jam of two minutes, an answer was passed again and again, and was sent when the jam eased. The base took the probe's readings of 1080 to 1140 s for those of 1208 to 1268 s.

**Wrong guesses.** We first suspected the two bits that name a relative wave's round, and then the chains of coded series. The clue was that the probe had a real gap of the same length, exactly 128 s earlier.

| option | |
|---|---|
| More bits for the second | It costs air in every answer, and only moves the limit. |
| Write a packet's times when it sets out | The queue would have to hold messages, not bytes, and an answer that old has been asked for again anyway. |
| No priority for batches | It restores the assumption, but loses what [the priority gained](repair-cost.md). |
| **Drop every expired packet, wherever it stands in the queue** | It is the rule that the wire format already rested on. |

`tests/net/test_link.py` holds an answer behind batches for up to 270 s. Without the mend, it arrives with times that are 128 s and 256 s too late. Another test there holds the three limits to their sum.
Trial 6114 is not saved, since it is still late and its luck has changed with the mend.
