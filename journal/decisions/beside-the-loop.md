# Answers beside the loop

**Problem.** The base worked out answers on the loop that serves its radio. A query that overran stopped everything for
3 s, and so did a hundred ordinary answers after an outage. That also held the budget for a window down to 1 s.

| option | why not |
|---|---|
| a shorter limit | refuses honest queries, and does nothing for a backlog |
| a thread for each query | each needs a sandbox process, at 110 MB and 0.5 s to start, and 40 windows end together |
| a fixed pool | as many slow queries as threads stop all the rest |
| two turns at a time, which slow work gives up after 0.25 s | chosen: two processes as a rule, and eight at most |

**Why it is right.** The evidence is committed when a window's statement is made, and the report afterwards. The report
names the chunks of that moment, so its rows are the statement's whatever has arrived since. A window has one statement at
a time, and what it learns meanwhile goes into its next revision. A crash in between loses only work. Threads never touch
the store. A query's first reports form one lane and its revisions another, so a backlog cannot make a live window late.

**Deadlines.** A live base makes its last statement earlier, by 1 s and twice what the query's latest answer took, but by
no more than a sixth of the deadline. After an outage it takes the whole sixth, since all the backlog falls due at once and no
sandbox has started. In those last seconds the loop also waits for the answers, a step at a time, which slows a fast emulator to
real time. Without these two, [an independent check](../../docs/checks.md) at `--speed 10` saw 56 reports come late after a crash of the base.

In virtual time the same code runs with answers that are ready at once, so a seed still gives one run.

**Not solved.** Eight slow queries at once do hold up a ninth, for up to 15 s. A query that is suddenly far dearer than its
last window, and has also waited until its deadline, is itself late. Admission still judges a query on the loop,
though a client's text is planned beside it: see [parser-hangs-base](../bugs/answers/parser-hangs-base.md).
