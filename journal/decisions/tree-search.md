# Choosing the tree

**The problem.** With the join on the path, the tree decides both where partners meet and which of the base's seven
neighbours dies first. A shortest-path tree separates partners and loads those neighbours unevenly.

**The choice.** `planner/tree.py` prices a tree by a soft maximum of the nodes' energy, past wear included. It anneals
once, when the first rounds have shown the weather. After each round it weighs a few moves, and makes them only if
together they repay the dispatch that orders them within six rounds.

| step | before | after (days) |
|---|---|---|
| Moves must repay their dispatch; at first each was ordered as soon as it gained anything | `valley` 508 | 575 |
| A subtree may take a whole new route, which no single move finds when the way round a hot spot is long | `cloudburst` 443, `crosscheck` 497, `front` 260 | 543, 563, 356 |
| Requests avoid links that may work one way only | `creek-mast` 418 | 516 |

**Wrong guesses.** We expected much from the search's constants. Sweeping the repayment time, the horizon of wear, the
softness and the annealing moved `tarrow` by less than 10 days. We then suspected the base's accounts of the batteries,
and gave the planner the true levels in an experiment: `tarrow` 587 against 590, `front` 370 against 373, `patchy` 476
against 477. So the accounts are not the limit. The base's neighbours are already within a few per cent of each other,
and what is left is the number of bits. Limiting the tree's depth further cost 6 to 20 days on five scenarios of eight, and
was not kept. `patchy`, whose neighbours of the base have poor links, is 8% worse than under the first engine, and we
have not found why.
