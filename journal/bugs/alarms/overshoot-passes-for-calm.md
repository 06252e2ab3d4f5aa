# An overshoot passed for calm

**How it showed.** Each of these gave an all-clear in a flood:

| name | the rule | what happened |
|---|---|---|
| `probe-over-100-clears-a-cloudburst` | `mm > 8 AND saturation <= 100` | the probe read 101 |
| `quality-flag-clears-a-flood` | `stage > 2 AND flag = 0` | the flag was set |
| `rain-above-its-band-clears` | `mm > 0 AND mm < 50` | it rained 60 |
| `flood-below-zero-and-above` | a band below zero, and another above | the reading rose out of the first |
| `long-total-above-its-band-clears` | a total of 25 hours between 50 and 200 | it reached 360, and the last hour was dry |
| `flooding-gauge-clears-when-another-ties` | `ORDER BY peak DESC LIMIT 1` | another gauge caught up |
| `skipped-samples-clear-a-rising-river` | the last reading less the first | both were skipped |

**Found by.** An independent check, on real processes.

**Cause.** The first four were guesses that low is bad: from a test that leans one way, from matches that reach zero, and from a likeness to a square. A long window was searched as if its last hour were all of it. Nothing asked about rivals. All of a column's missing samples got the same extreme.

**Fix.** High is bad unless the rule says otherwise (`base/alarms/bearings.py`). The readings are tried again without rivals, and with side columns at other levels (`trials.py`). A rule that needs a trial fetches its whole window. Missing samples are also tried rising, falling and in every mix of four. See [the decision](../../decisions/all-clear-by-trial.md).

**Test.** `tests/stories/test_hidden_floods.py`, `tests/stories/test_long_all_clears.py`, `tests/base/test_headroom.py` and `tests/lab/test_intents.py`.

**Cost.** A rule for low levels with a floor and no `value` needs `worst = lowest`. A band over a window that outlasts the logs needs `covers` to clear. The decision lists the other rules that clear later.
