# The console denied an alarm that had been open, and a draft overwrote a colleague's rule

**Found by.** An independent check of [the last fixes](calm-peaks-and-order.md), in a browser on real processes. Those fixes brought both.

| bug | how it showed | cause | fix |
|---|---|---|---|
| `console-denies-an-alarm-that-was-open` | Beside a 15-minute rule, a 30-second rule was in alarm from 00:28 to 00:33. Then the list said "No place was in alarm at 00:30:00", and the tile "proved up to" that time | The alarms of the present were given the time of the slowest rule's window | If an ended alarm was open at that time, the list says only that every alarm has ended, and the tile speaks of the newest windows |
| `rule-draft-overwrites-a-colleagues-rule` | While one operator drafted a query's first rule, another set one. The warning went at the next keystroke, and Save replaced an `extreme` rule with a `warning` | The draft is kept as JSON, which drops an `original` that is undefined. So it was filled in anew, from the colleague's rule | `original` is taken only when a draft begins |

**Test.** The last two of `tests/serve/test_console_truth.py`.

**Cost.** None. The console knows only the last hundred alarms that have ended.
