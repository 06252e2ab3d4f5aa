# Summaries in long windows were admitted, and emptied a battery long before the season ended

**How it showed.** Four five-minute summaries for each probe were admitted on 900 nodes, and the first battery lasted
117 days of 180.

**Found by.** The audit of `fc189c9`.

**Cause.** The forecast spread a window's bits over its rounds, and then counted only the one round in which the window
ends. So it priced a tenth of them.

**Fix.** The bits count in every round. Rows that are not sent in every round count for half as much again, since they
refer to no round before and go up in acknowledged parts. With one such summary on 900 nodes the first battery really
lasts 292 days, and with two 191.

**Test.** `tests/planner/test_prices.py::test_summaries_that_are_sent_only_every_few_rounds_are_priced_in_full`

**Cost.** On 900 nodes, one such summary is admitted and a second is refused. Plans and frames are as they were.

**Independent check.** The second summary on 900 nodes would have fitted, narrowly: 214 days against a price of 167, with
reports after 31 to 36 s, so that its wave outlasts the round. Air time refuses it too (30.1 s of 30), with no override.
