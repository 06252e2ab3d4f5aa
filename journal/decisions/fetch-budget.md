# Spreading the plan: one budget for a fetch, and additions that are pushed

## The problem

In `border` nothing fails, a query comes or goes every minute, and a relay lasted 42 days. 97% of its energy went on chunks of the plan.
They were all for node 498, which hears a tenth of its own zone's frames, and hears the next zone well.
Six counters were meant to stop such waste ([the last repair](../bugs/lateness/lopsided-fetch-drains-a-relay.md)). Each knew one cause, and this was another.

The first guess was that the node paid ten times for each change. The frames showed 8,800 chunks, where that would be 600. It had never finished its *first* plan:
every change made it forget what it had fetched, and begin again. The base's courier did the same on its own route, and sent a whole plan to any node whose edition was over eight changes old.

Apart from that node, beacons and chunks were 55% of what the base's neighbours spent. An addition of 20 to 90 bytes went as a beacon of two or three frames, which is lost if any of them is, and so was followed by two or three plain beacons.
A longer one was advertised two or three times by every node, and fetched hop by hop. That took so long that batches of two versions met, and went up unmerged (10% of the ring's energy).

## The design

- **One budget** (`net/budget.py`). A node asks for no more chunks than it has saved. Only chunks that it lacked earn more. Missed chunks and requests that bring nothing cost, whatever the cause. When the savings run low it looks for another holder.
  It is kept by the one who asks, as only that node can tell progress: a server sees the same request whether its chunks were lost, were of another version, or were not sent yet.
- **A fetch keeps what it has** when the plan grows, or is stamped again. The checksum still has the last word.
- **The long pause on a poor link** is there for a better link to turn up. It ends once the node has looked for one.
- **An addition of up to seven chunks follows its beacon unasked.** A node leaves out each chunk that it has heard from a neighbour since it had them all. Chunks add up from several senders, as the frames of one long beacon could not.
- **The courier** finds a node's edition in the log itself, however old it is.
- **A gateway does not answer a beacon** whose version it is already fetching or weighing. A wiped base and its neighbour had answered each other 13 times a second: 884 beacons in the test, and now under 20.

## What each step gained

`border`, seed 1. Every promise held in every run.

| | days | J | the hottest node spends on |
|---|---|---|---|
| before | 42 | 549 | chunks for node 498 |
| the budget, and keeping what was fetched | 148 | 485 | the courier's whole plans |
| and a push in which a node keeps quiet only after two whole copies | 166 | 547 | the same |
| and the shorter pause, and the courier's old editions | 212 | 540 | node 498 itself, on comparing versions |
| and keeping quiet chunk by chunk; comparing at most once a minute | 231 | 388 | chunks for node 498 |

The push by itself, on the 217 nodes within 1 km of that map's base, in one zone, with the same schedule: 383 days and 74.5 J became 418 and 59.1.

That is the seed that was tuned on. Seeds 2 and 3, on a later commit, gave only 154 and 157 days (450 and 422 J), so the mean is 181, against a target of 300.
Their hottest nodes are again neighbours of the two lopsided ones, and were not traced.
On a map drawn afresh (250 nodes, patchy links, 24 queries of which most come and go), 400 days and 61.8 J became 411 and 49.2.

## What failed

- **Deciding once whether to push a whole addition** cost more than fetching: 466 J of beacons and chunks, against 384. Neighbours get the last chunk at the same moment, and had all queued their copies before the first was on the air.
- **Pushing a first plan** of a few chunks. On a line, a relay that had it already kept quiet, its one beacon was lost, and two nodes had no plan until their first window. A node with no plan sends no wave to give it away, so such a plan spreads as before.
- **Listening three times as long before pushing** gave 57.1 J and 402 days on the small map, and twice the fetches. Not kept.
- **Leaving a stranded node to the courier,** by asking for one chunk at a time over an unproven link. It never applied to node 498, whose link passes for proven after one answered solicit.
  Nor would it have been cheaper by much: a chunk costs each relay on the courier's route about 7 mJ, and those lie near a gateway.
- **Charging for every chunk that is asked for** was dropped on paper. While a long plan is spreading, a node asks again and again for chunks that its server does not have yet, which cost nothing.

## What is left

- A node that hears a tenth of its zone cost its server ten times each addition. It now [has a proxy](proxy.md).
- On a line, the next node has one or two beacons to hear of a pushed addition, where it had four or five. If it misses them it is found out by its next wave, or by a request. A node with few neighbours should never keep quiet. That was not tried.
- A holder whose flash has rotted is fetched from again and again, with a look for another after each plan. Its chunks pass for progress until the checksum fails.
