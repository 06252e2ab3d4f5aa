# Bursts of loss are measured in the survey

**The problem.** The base learnt of bursts only from nodes that met them while sending. That takes a minute or two of traffic, so a first query often had its first window before, and [ran on for half a season](../bugs/admission/silence-passes-for-calm.md).

**The choice.** The survey has measured them already. Each node counts 16 frames from each neighbour. A burst takes several from one way of a link alone, so the two counts differ more than scattered losses would make them. This is the mean of Pearson's chi-squared over the links, in 71 surveys:

| links | survey of 10 s | 16 s | 40 s |
|---|---|---|---|
| steady | 0.8 | 0.8 to 1.2 | 0.8 |
| lopsided, as `--patchy` draws them | | 0.9 to 1.4 | 1.2 |
| bursts of 0.5 s | 1.3 | 1.1 to 1.35 | 0.9 |
| of 1.5 s | 2.3 to 2.4 | 1.7 to 2.5 | 1.0 to 1.1 |
| of 3 s | 3.6 to 3.7 | 2.8 to 3.6 | 1.5 to 1.7 |

Over 1.35 by two standard errors, on 24 links or more, the air is taken to be wearing until traffic shows otherwise. The limit was chosen on these surveys. It costs no frame, and changes only admission.

Links whose two ways are drawn apart, each from 0.4 to 1, pass that limit too. So the base also looks at when it heard its own neighbours. If it lost enough frames to tell, and they do not lie in runs, there is no finding.

| other options | why not |
|---|---|
| Only the base's own runs of losses | They are too few. In one survey with bursts of 3 s it lost three frames |
| Pinging a quiet mesh before each admission | Not built. It is the only way to see bursts that begin later, in silence. It costs energy, and a submission would wait a minute |
| A bit in `Spell` for a long burst | Not built. It would tell brief bursts from long ones sooner, but changes the wire, and still needs traffic |

**Wrong guesses.** The first test of runs compared them with 1.2 times chance. One link that is lost for the whole survey then hides the rest. And a frame that waited for the channel was counted in the next step, which made a burst look scattered. Each cost one seed in four.

**What it cannot see.** Bursts that are shorter than the gap between a node's frames, which is 2.5 s after a warm-up of ten minutes or more; and any in a mesh of under 24 links.
