# Several gateways

## The problem

There could be one radio with a wire, and its few neighbours carried everything: `front` lasted 323 days. A scenario with a `gateway` in it was refused.

## What a gateway does when its wire is cut

It sees only silence, and a base that is down looks the same. The right things to do are opposite.

| it could | if its wire is cut | if the base is down |
|---|---|---|
| stay a root, and buffer | it swallows its district's rounds, and acknowledges them | right: nothing has to be asked for again |
| switch its radio off | its children find out as from a crash. But a node whose only way out leads through it is reachable, by the promises, and would be named | the whole mesh looks for detours |
| always turn into a relay | right | the same |
| **turn into a relay on hearing a flood that it did not start** | right, since the base floods as soon as it has lost one | right: nobody floods |

Only the last was built. The others were judged on paper. The relay is the node's program, unchanged, on the same flash. To the neighbours, each change of role is a reboot.

## What else had to change

- **Nodes took node 0 to have begun every flood,** heard or not. A dead root's neighbours would then pass each flood on with a cost of one hop, and draw the district's detours.
  With gateways no root has that favour. This is the only use that a node makes of `Settings.has_gateways`: dropping the favour everywhere would change the frames of one base.
- **A gateway that hears nobody reports its children as broken.** The base would have blamed them one by one. So it tests its own hearing, and says so with the flag that it already had for soliciting.
- **A gateway outbid any version of the plan that it did not hold,** as being from an earlier life of the base. Two would have outbid each other for ever, even over the same plan stamped a second apart.
- **Nonces needed nothing.** The sender's id is in each, and each life and role draws a new counter.
- **The join needed nothing.** Batches that come through two gateways are like those of two children of one.

Neither the frames' format nor the gateway's protocol changed.

## A wrong guess

That a failed probe shows a node to be cut off. With one base it does, even in a partition, as the far side is lost in any case. With gateways both sides can be reached.
In trial `20-gateways`, a gateway probed its child across a partition, and the window went out naming a node that another gateway could have asked.
Now, while there are several roots, a source is given up only once it has ignored a flood as well.

## Measured

Days by the referee, for seeds 1, 2 and 3. Every promise held in all 18 runs. The runs of seed 1 in the first column, and of `front-gateways` in the second, are from before the fix above.

| | with the old repair and code | with the new repair and the range coder | the aim |
|---|---|---|---|
| `creek-gateways` | 418, 458, 459 | 453, 468, 473 | |
| `front-gateways` | 452, 456, 468 | **514, 525, 514** | 520 |
| `scatter-gateways` | 318, 330, 332 | 375, 372, 365 | 300 |

`front-gateways` misses on two seeds. Its hottest radio would have to draw 0.151 mW, and draws 0.156. That is only 1.3 times the median node's drain, and the tenth hottest lasts 528 days, so little is left to gain from the tree.

`meshjoin swarm --gateways` held on 99 of seeds 1 to 100 with the old repair (the other is the trial above), and on all of 101 to 200 with the new. One large trial, 9001, was run, and held.
Laying a district afresh was not measured against only mending it, nor was the cost of the added floods by itself.
