# Alarms that follow the reports

**Problem.** A flood appeared as 1,170 rows of node numbers, and nobody who was not watching learnt of it. An alarm has to be
as honest as a report: a place that falls silent in a storm is the last one that should be called clear.

**Where they are worked out.** In the transaction that publishes a report, an alarm could never lag it. But a plain listing's rows
would have to be made on the base's loop, and a mistake in a rule could stop the reports. So alarms follow the store with a cursor, on a thread of
the service, and commit the cursor with their changes. On 900 nodes in a storm, the demo's two rules take 4 to 23 ms for each
40 reports, and 0.7 s once, at the start. A look at the mesh's health takes 6 ms, and 23 to 52 ms with 450 nodes silent. `simulate` runs none of it.

**What blocks clearing.** Any missing node at all would be simplest, but then one dead probe holds every alarm in the basin open.
The analysis that marks a summary's rows as provisional already knew which nodes can meet in a row, so we project it onto the
place's columns. Random queries against DuckDB check that a place comes or goes only through those nodes.

**Provisional rows.** To ignore them all is safe against false alarms, but `GROUP BY catchment` would never raise while one node
of that catchment was down, which on a storm night is always. So `query/answers/growth.py` recognises the summaries whose groups more
readings cannot remove.

**Revisions.** An outage ends in dozens of revisions, oldest first, while the newest windows are already dry. Taken one by one, each would raise
an alarm and clear it. So an alarm owns its windows, and a revision inside them raises nothing. We first let an open alarm reach back only
across windows that were not known to be dry. Writing the model showed that a run beyond a dry window then belonged to no alarm. A second
alarm for it would have sent an all-clear for a place that was flooding, so the open alarm takes it in.

**Digests.** A fixed delay would hold back the first news, and a plain rate limit would let a message about a battery hold back a
flood. So the first news goes at once, and only something more severe breaks into the wait. On 900 nodes, with a storm, 120 nodes cut off, the base killed and
383 sensors stopping, 991 events made 5 messages for each channel. That run's second e-mail had 120 silent nodes above the flood, since it was ordered by
the kind of news. Severity now comes first.

**Apprise, but not for everything.** It takes a title and a body, so it has no place for a message's JSON, and no stable id to put in a header. Webhooks, SMTP
and MQTT therefore use httpx, smtplib and paho directly, and every other URL goes to Apprise.

**The model.** `verify/alarms.py` writes each place's windows as a string, forgets nothing, and searches it. It takes from the engine which sources matter and
which provisional rows count, and holds both to what later revisions show. In seeds 1 to 234 it agreed on 8,039 events, of which 234 were late raisings and 1,966
were alarms becoming unknown. That took 3.7% of the trials' time, and 0.4% in three trials of 900 nodes. Five planted mistakes are each noticed (`tests/lab/test_alarms.py`).
