# A node that hardly hears its zone fetches its plan across the border

## The problem

With [one budget for a fetch](fetch-budget.md), `border` lasted 231, 154 and 157 days on seeds 1 to 3. On seed 2 the hottest node spent 61% on the courier's parcels and 28% on chunks, and the next 68% on chunks.
Both lie beside one of the two nodes that hear a tenth of their own zone's frames. The frames showed more than dear chunks: node 498 could address no holder, so it had no plan until 2,300 s, and then fetched all 7 KB over such a link.

## The options

| | |
|---|---|
| draw zones by the measured links | Not built. Zones follow from the fleet's history alone, which is how a standby, a worker and an empty base agree on them. Every measured change would also cost two zones a whole plan |
| leave such a node to the courier | A chunk costs each relay on its route about 7 mJ, and those lie near a gateway |
| every border node keeps its neighbours' plans too | It needs flash for each, and all would pay for the few |
| **a neighbour across the border passes requests and chunks on** | Built (`net/proxy.py`). The proxy keeps one ward's id, a version and a bit for each wanted chunk |

A proxy also tells its ward of each new version, and hands on the chunks that it overhears being pushed. So an addition needs no request as a rule.
That news is a chunk with a reserved number. A beacon would have made the proxy pass for a node of the ward's zone, and a dispatch with parcels could have put a ward back into a zone that it had left.

## Measured

| `border`, seed 2 | days | J |
|---|---|---|
| before | 154 | 450 |
| a proxy is chosen at the second look for another holder | 148 | 445 |
| and at once, by a node whose only good links lead abroad | 252 | 437 |

**The wrong guess** was that a fetch's own budget would show who needs a proxy. It shows that only after the dear fetch, and never for a node that can address nobody and so fetches nothing.
That rule stays as the second way in, since a few lucky answers can make a poor link pass for good.

Seeds 1 to 3 now give 257, 252 and 252 days: a mean of 254, against 181 before and a target of 300. Every promise held.

| drawn afresh: 240 nodes, one seed each | without a proxy | with |
|---|---|---|
| three zones, and three border nodes that hear 12% of their own | 330 | 358 |
| another such map | 185 | 286 |
| two maps of patchy and misleading links | 393, 400 | the same, to the joule |

## What is left

The hottest node is now a neighbour of a gateway, as on any map. Chunks are 23% of its load and beacons 18%, so 300 days needs three fifths of those to go.
A change costs each node about 0.6 beacons, where one node in four would reach all. A node that pushes any chunk sends a beacon first, and another later unless it has heard three.
To leave those out would change the frames of every scenario with a schedule, and was not tried. Nor was one mechanism for small first plans and additions.

A ward is told of new versions only once it has fetched through its proxy, and a proxy that reboots forgets it. Until its next fetch it depends on the beacons that it happens to hear, or on the courier.
