# One round length, which trouble never changes

**Problem.** At `3b79857`, 42 of the 114 saved trials were late. A round was as long as the deadline allowed, so a window
that began with its round had 29 s left for any repair. In trouble the base *hurried*: it published a plan with a shorter
round. That is a new edition, so every node woke its followers and enrolled again, and coding contexts were lost, just when the air was fullest.

**Options.** An outside study of those trials had measured hurrying, 15 s rounds and 30 s rounds, and we did not repeat it. We took
its advice: one round of half the deadline, or down to a third where that suits the windows better (`planner/rounds.py`).
Hurrying is deleted.

**What it cost.** `tarrow` fell from 587 days to about 550. One-minute flags and sums would have left the mesh, and lasted 304
days; [due-joins.md](due-joins.md) is the mend.

**The depth of the tree is part of the round.** The planner lengthens paths to spread the load, up to what a wave can cross in a
quarter of the time to the deadline. It priced a hop at five tries, or 0.4 s. Where links fail in spells of a second, a hop takes
over a second, and we found a tree 18 deep over a mesh of 78 nodes whose routes had 10 hops. Its waves took longer than a round.
In harsh air a hop is now priced at 0.7 s more, which in practice leaves the tree one level deeper than the shortest routes.
