# Questions about the past

**Problem.** The readings are on the nodes, and an operator could not ask for them. The machinery was there: an incomplete
window already proves what it lacks, and fetches it from the logs in spare time.

**Options.**

1. *A query that owes one window, in the past.* It would share all of that machinery, and the reports, the stream and the
   downloads too. But the dossier has one floor for all windows. Moving it back a day would load all of that day's stored
   readings, up to 7.8 million on 900 nodes, for a question about one hour. Needs are gathered into one span for each
   source, so a source that also owed a live window would be asked for everything in between. And the planner, the
   stream, the metrics and the run folder would each have to learn to skip it. This was not built.
2. *A dossier of its own, with the same proof.* It holds only the question's span and sources. The base shows it the facts
   that arrive, and adds its needs to the backlog for the sources that owe nothing else.

**Chosen:** the second. What it fetches is saved outside the numbered chunks, because a listing's published rows are made
again from those, and must not change.

**Measured** on 200 nodes with 12 live queries in a storm, seed 1. Four questions were asked at once: totals over 40
minutes of soil, 25 minutes of rain readings, and two joins.

| | estimated | measured |
|---|---|---|
| radio energy | 26 J, each taken alone | 16 J more than without them |
| time until the last answer | 380 s | 138 s |
| live windows complete at their first report | | all 1,198, as without them |
| longest delay of a live window | | 38.0 s, against 36.6 s |

With 25 faults (seed 2) all four answers named what they lacked and were otherwise the truth, and every promise held.

**Left as it is.** The proof that stored readings are complete is let go after ten minutes, so older ones are fetched
again. A dead source holds each question up for its whole patience, and the others wait behind it.
