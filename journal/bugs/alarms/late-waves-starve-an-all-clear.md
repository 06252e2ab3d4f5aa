# Late waves starve an all-clear

**How it showed.** With settings for bursty links that were later rejected, five runs had an alarm clear over 180 s after its place was quiet.

**Cause.** `Cycle._backlog` leaves out what alarms need in the last third of a round, as it does for questions, since the answers are long. But the backlog gets its turns once the wave is in, and a forced one only if it has had none for 30 s. If every wave takes over two thirds of its round, every turn falls in that last third.
The source is then never asked, and never counts as overdue either, since only what is offered in a turn can be owed.

| a gauge beside the base, and a line of probes | the far reports take | the alarm clears, after the rain |
|---|---|---|
| 14 hops of 0.5 s | 8 s | 80 s |
| 20 of 0.7 s | 15 to 23 s | 110 s |
| 14 of 1 s | 15 to 23 s | 170 s |
| 20 of 1 s | 23 to 42 s | not in 600 s. It says that it waits for the log |
| that, with alarms asking in every turn | 41 to 86 s, just then | 90 s |

So bursts were only what made the waves late. That these five runs had the same cause is inferred: they were not run again.
With today's settings it did not show on `gusty`, with seed 7101 for the air: 80 all-clears took a median of 0.8 s after their report, and 11.4 s at most.

**Fix.** Alarms ask in any turn once they have been passed over for a minute. To ask in every turn also cures the test, but puts long answers before every wave.

**Test.** `tests/stories/test_slow_all_clears.py`.

**Cost.** On such a mesh, the readings for an all-clear share the channel with the next wave.
