# A query that begins with the next window to end

**The problem.** A query owes no window that starts before it was submitted. So an alarm on a total of 24 hours was blind for a day after it was added or resumed, and a new threshold took a day to apply.

**What was there.** [A changed table](changed-table.md) already takes over windows under way, and `Forerun` fetches their earlier part from the logs. `at_once` on a query's record uses the same path, so no frame is new.

| choice | why |
|---|---|
| off for plain queries | the released contract says which windows are owed, and fetching costs energy |
| an old text hands over by the ends of windows | by starts, an old text of 30 s windows would give up windows that it has already reported |
| priced as a question about the past, with every source sending every reading | it is an upper bound, and the code exists. A question's limit of a million readings does not apply, since the window has passed the base's own budgets |
| a running query that has yet to report is submitted again when it is made an alarm | to move its first window in place would change what its record has always meant |

`meshjoin verify` works out the same hand-over by itself, and the stories check the first windows against the truth.
So did 24 random sequences of submissions, replacements, pauses and resumptions, with and without `at_once`, which broke no promise.

On a dry mesh of 300 nodes, a total of six hours for each of 100 gauges was submitted 350 s before a window's end. Its first report came 6 s after that end, complete and exact. A day on 900 nodes in a storm has not been measured.
