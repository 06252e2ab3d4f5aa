# Floods: the gradient, the roll call and the request in one

**Problem.** Beside a partition, a source route finds the dead nodes one at a time, at 1.5 s each in calm air and 8 s in harsh air. A flood
finds every working route at once, but costs each node as much as two rounds, and its answers have no flow control.

**Design.** A flood is a beacon, or one or two frames that name a span and runs of sources. Either may also call the roll. Answers take detours.

| mechanism | what failed without it |
|---|---|
| A way from an older flood never beats a fresh one | Detours were drawn into the dead end beside a partition. |
| A link is dear until an acknowledgement proves it | Nodes sent to a base on a mast that could not hear them. |
| A node repeats a flood while its neighbours have not echoed it | Floods died in a neck. |
| Only a node with a route answers a solicit | Trial 641 never ended: 900 nodes answered each other. |
| **A roll call carries the request** for whatever is lacking | The base asked by routes, called the roll, waited 12 to 26 s for it, and only then flooded. With this, a shallow tree in harsh air and the next row, the large saved trials on three seeds of the air went from 9 late of the 111 that had finished to 6 of 123. |
| Failures are counted over 30 s, not by round, and twice the damage cuts a rest short | In trial 12055 a needless call had doubled the rest, and a partition of 262 nodes got no call at all. |
| A source does not answer a flood with readings that it sent a moment ago | In trial 246379 each span crossed a chain of eight hops three or four times. |
| Floods are twice as far apart in harsh air, and wait for a district's answers | They came every 6 s, and filled the one link that their answers needed. |
| A call that nobody passed on is no verdict; three are | Reachable sources were named after one lost flood. |
| No verdict from a flood if any node has come back since it was sent, and news of harsh air waits for a flood's answers | In trial 113281 the news replaced a flood on its way, and 48 sources were given up 30 s after their partition had ended. |
| Nodes that fell silent together are taken to be back together | A roll call at the end of a partition took the air that the district's readings needed. |
| A node that has never had a route solicits every 12 s, and a node whose links are unknown is given one more round | One that slept through the survey, and whose only link was not on the map, was named although it was reachable. The other mend was a flood in every round for as long as any node is dead from the start, which would treble the energy. One that is switched on late stops after 20 minutes, so the gap remains for it after that. |

**Wrong guesses.** Floods of four pages, spaced by the radio's latency: the air was the limit, not the latency. Probing every node on a partition's border.
A roll call whenever a source is lost, or a district returns. A verdict on a whole district while some of it was still answering, which broke the promise on `villages`.
Counting a broadcast fragment as a child's progress, which set off a storm of polls.
