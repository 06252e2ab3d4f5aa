# A request that names its fragment

**Problem.** Three known issues had one cause. A request for digests means "whatever runs now, for the windows that end in this span". So it gets nothing of a text that has ended, nothing of short panes, and only a pane's last eight stretches. The base then fetched hours of readings.

| option | verdict |
|---|---|
| take a request that ends in mid-pane to ask for the stretches before | built, `0cd904c6`, and failed its test. Repair widens and merges requests, so where one ends says nothing. It then fetched a minute at a time |
| give subtotals of short panes for every request for digests | each request for slices would fetch them too. Not built |
| list the ended fragments in the plan's selection | more editions, and an answer grows with each change of the fleet. Not built |
| **name one fragment, and its own span** | chosen |

The plan only grows, so a node still has every fragment that it ever ran. It answers under a plan that is cut after the first edition with that fragment, and runs only that one. The base makes the same plan, so intake reads the answer as that of any edition, and no proof changes. It finds the fragment by its contents, so that works after a restart too.

The name is only a hint. A source that lacks the fragment, or has another under that number, sends readings. So does one that is called by a flood. One whose readings all fail its predicate still answers with bounds.

**Cost.** About five bytes in such a request. A source that owes several texts is asked for one after the other. Other requests have the same bits, but for one with an empty span.

**Wrong guess.** That a need with a name could be merged with one that has none. The merged span was then fetched as readings.

**What still comes as readings.** A block that the base joins, or whose panes are shorter than a round or hold under eight readings. An ended text, once the plan has been written afresh. And the first answer of a source that is asked before it has fetched the newest plan.
