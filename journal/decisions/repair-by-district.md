# Repair as named steps, within one zone's district

**The problem.** The scheduler was one class of 343 lines whose steps shared a dozen fields and passed each other up to five flags. And each zone's repair worked on the whole mesh:
on 10,000 nodes under damage it took 13.5 processor seconds of each round of 30, much of it in up to four searches of all links for each dispatch.

**The steps.** `scheduler` now observes once, into a `Moment`, and then calls `live`, `mending` and `backlog` in that order. `sender` routes for all three. No rule was changed or removed.

**The district.** Routes are sought in the zone, the zones that border on it, the zones on the targets' ways home, and those of the gateways that last heard them. Stations keep their indices, so nothing is translated.
A mesh of one zone has no district, and sends the same frames as before. In a larger one, a route can no longer start from a far gateway merely because it is cheaper.

| option | |
|---|---|
| the zone alone | not tried: its nodes come home through neighbours whenever its gateway is out |
| numbering each zone's stations afresh | not tried: routes, probes and failures cross borders, and a mask of 10,000 stations costs microseconds. It is the links that cost |

**What else was confined to the zone.** No route is prepared while the congestion window is full. Whether a source is confirmed cut off is worked out only for the zone's own, and which areas are unsealed only once for each change.

**Measured** by playing a recorded base's input to the base alone, once each, on a shared machine.

| | before | after |
|---|---|---|
| `shire-damage`, 66 rounds, with no district: all that the base sent and reported | | the same, byte for byte |
| `province-damage`, under the profiler: routing and sending orders, in a round | 4.8 s | 2.0 s |
| of that, `routes_to` | 3.7 s | 1.1 s |
| all the work for live windows | 10.2 s | 7.2 s |

The second recording was made by an earlier version, so its answers no longer fitted the base's dispatches, and no parent was ever confirmed. It shows the cost of routing, and not that of a real round, which was not measured.
It also showed that `mending` has no bound: with thousands of parents owed it took 58 s a round, before and after, as each zone goes through all of the reconciler's orders in every step.

**What is still of the whole mesh,** besides those orders. `Monitor.reach` and `Ways` are worked out afresh after each change of any node's state, and each zone's `Calls` keeps arrays by station. A step is bounded by the congestion windows, but not by time.
