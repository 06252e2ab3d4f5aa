# A rule states what its tables cover

*A rating's top is now also found with no analysis: see [headroom](headroom.md).*

**The problem.** A river above its rating gives no row, just as a dry one does. [The measured all-clear](measured-all-clear.md) searched for that: it stretched bands, capped readings at those of the flood, and tried a forecast at five moments.
Each search cleared the alarm if it found nothing. So each spelling that it missed was a false all-clear, and two rounds of fixes both [failed on the next fresh inputs](../checks/2027-01-10-all-clears.md).

**No test can settle it alone.** `mm > 0 AND mm < lim` is a low level, which is over when the reading passes `lim`. `mm > 5 AND mm <= hi` is a flood, which is then at its worst. Both match on one interval, and the reading is above it.

## Options

Only the last was built. The others were worked through against the known stories.

| option | |
|---|---|
| answer the flood's readings again at today's time | a forecast that ran out during a flood which needed none still clears. It also fetches the flood |
| sweep the readings from zero, and look for a match below today's | it samples, so it fails open. It misses a hole above a safe band, and a rating of a difference. To find holes, each column of the table must be swept too: some 200 answers for each window |
| demand a match at the extreme reading | it fails closed, but a rate of rise has no extreme, and a backstop such as `OR mm > 50` passes for one |
| the table's own least and greatest | it does not say which column is the stage, nor its unit or datum |
| always demand a statement | the smallest, but every existing table of thresholds would stop clearing |
| **a statement, which is proposed only where the text proves it** | chosen |

## The design

- `covers` is one condition in SQL on a reading. The examination runs it over the readings that it has fetched anyway, and `covered_by` runs the same.
- It belongs to the rule, since how far ahead a forecast must reach depends on the query. It reads the table, so a new rating or forecast needs no new rule.
- With none, `query/answers/covers.py` proposes one for thresholds that all point one way, and for plain bands. It is printed when the rule is set.
- **Anything else is unknown,** with the remedy as its reason, and no reading is fetched for it. So SQL is still analysed, but a spelling that the analysis lacks now costs a statement, and not a flood.
- A window in which no sample was due is judged by the reading before. That was `slow-gauge-passes-for-known`.

It deleted the stretching, the capping, the fetching of the flood's readings, and the tracer's handling of times and single readings.

## Tried afterwards

The spellings were written by a model, after the code and knowing it. All are in `tests/query/answers/test_covers.py`.

| | first try | now |
|---|---|---|
| 49 ways to rise out of a table | 48 not covered. The other grouped a union of readings and the table's rows | all |
| 6 forecasts that are spent in part | all not covered | all |
| 24 ordinary thresholds and watch lists | 22 needed no statement. `USING` had made `node` pass for a table's number | all |
| 12 plain ratings and forecasts | 9 were proposed in full | all |
| the older tests of changed tables | 3 of their queries stopped clearing: a threshold under `LIMIT 1`, a rank, and `BETWEEN 8 AND lim` | all clear |
| 17 more ordinary rules | 8 needed no statement. A numbered `catchment` had passed for a threshold | 15. Not a union of low and high, nor `CASE … IS NOT NULL` |
| 39 more ways off a table, 10 of them droughts, aimed at the analysis itself | 30. It took a square of a difference to rise, trusted unknown functions beside an upper bound, and took the class `drought` for a flood's | 38. The last is a drought whose `value` and `worst` say that high is bad |
| the 55 queries of `hydrology` and `tarrow` | none needs a statement | |

**A wrong guess:** that a test on the table alone can be copied into the proposal. `version > 1` must be, but with `more > 9` a dry forecast would never clear. Such a test is now left out where the bands do not overlap without it, and all the tests point one way.

## What it costs

- Interpolation, a band with `OR hi IS NULL`, a band on a sum and a forecast that is summed ahead used to clear by themselves, rightly or not. They now need `covers`.
- So does a table of thresholds beside a fixed limit the other way, as in `mm > lim AND mm < 500`, unless the rule's `value` shows that high is bad.
- Above a rating is never safe by default, so a drought that ends above its table needs it too.
- **More code, not less.** 330 lines of searching went, and about 820 came, of which 720 propose. A statement alone would take about 100.
  Letting the tracer mark provisional rows too would have saved 130 (`6b68a7c6`). It called two rows firm that were not, so it was rejected, and those two faults of the tracer were fixed.

## What is left

- A statement is believed. `covers = true` over a rating gives the false all-clear back.
- A limit that is written into the query with no table, as in `mm BETWEEN 5 AND 12`, is the query's own meaning.
- So is `worst`: a drought rule must say `lowest`.
- A forecast that is joined by no time cannot be known to be stale, unless `covers` says so.
- The analysis can still be wrong where it says yes, as it was in 10 of 94 hostile spellings, none of them a usual one but the class. It takes a function of readings alone to rise with them, unless it sees otherwise.
