# A stolen node is shut out by one signed bulletin

**The problem.** All nodes held one key, which could not be changed. A story showed it: the key of any node spoke for a dead one, for ever. Acknowledgements had no tag, and one wrong tag a second made a receiver deaf. [keys.md](../../docs/keys.md) has the protocol that came of this.

**The target.** On 900 nodes in a storm, a revoked key is useless everywhere in reach within five minutes, and no window is late for it. While no key changes, no frame may change its size or its time, since the large saved trials hold partly by luck.

## How the new key travels

Only the last was built. The figures of the others are arithmetic.

| option | on the air, for one theft among 900 | a node that was away | a restored base |
|---|---|---|---|
| the base sends each node the key under that node's own, by source routes, and each confirms | 1,800 frames at the base: 90 s of a channel that carries 20 a second, in a storm | asks the base through relays, which must carry strangers' frames | must find out the mesh's key number before it uses one |
| neighbours agree on pairwise keys, with certificates | about 6 unicasts a node | asks a neighbour | needs a signed list too |
| broadcast encryption by complete subtrees, 17 keys a node | 450 bytes to everybody; 1.8 KB for ten thefts | asks a neighbour | as below |
| **by subset differences,** 136 labels a node | 94 bytes to everybody; at most 50 more for each theft | asks a neighbour | nodes refuse a bulletin that lacks a thief |

The first was the plan. It puts all its load on the one place that a storm fills, and it needs a second protocol for rejoining. A bulletin needs no state in its receiver, so spreading and rejoining are the same three messages. They need no clock either, so a node that has lost both key and time gets the key first and then the time, and the two layers need not know of each other.

**A hash chain of group keys** would have vouched for a key without a signature's 64 bytes. But then a serial fixes the key, so a restored base that used a serial again would wrap the mesh's live key for a thief that it had forgotten. The key now depends on the list of the stolen, and the list can only grow.

**Revocations are not in the gateways' journal.** That sets a change aside if it conflicts with one made since, and a list that only grows has no conflicts. The bulletin is its own journal, and every node has a copy.

## Smaller choices

- **The switch goes by the change's age,** which each offer carries, and not by a time of day. At first the age was in whole seconds. It lost up to a second at each hop, and on the sampled radio a story found the third hop still accepting the old key at 152 s. It is now in steps of 40 ms, plus a try for the hop.
- **A node that skipped a key, or booted in the midst of a change,** cannot open what its neighbours still send. Two rules were considered and dropped: switch at once on a skipped serial, and adopt the highest age heard. Either would spread, and take the two minutes of lead from the whole mesh. A baffled offer makes only its hearers switch.
- **The bulletin lies in a vault that wipes spare.** Beside the plan it would have cost no new hardware, but each wiped node would have believed the thief again.
- **Each node states its key.** At first any word that arrived 180 s after the change was taken to show it, to save about 5 KB of tagged confirmations. That was a wrong inference: a relay that rejoins passes on old word, and two nodes left the list so in 3 of 11 stories.
  A date on the word would not have helped, since a district that is cut off goes on making batches under the old key. The statement is a proof of the key that is the same for all nodes, so they share a heading, and it costs under 2 bytes a node.
  It rides in the answers to a roll call and to a ping. A roll call for each node that returns would have needed no ping, but costs every node three rounds.
- **The ration refills by a frame a minute.** At one in 10 s, forged offers cost a node 190 J a day on the sampled radio, and a season allows 120. Now it is a sixth of that, by arithmetic, and the story holds.
  A ration for each sender was dropped on paper, as anybody can claim any id. A tag on offers, under the old key, would shut outsiders out, but a node that has skipped a key could not check it, so the ration would still be needed.
  The price is that a node whose ration a forger has emptied asks for a real bulletin up to a minute later, which is inside the change's lead.
- **The master key follows from the TLS key.** `mesh.key` would have needed no plumbing, but every node of an earlier release has it. A new file would have been missing from every old backup and standby.
- **Wrong tags.** The allowance of one guess a second kept a forgery 136 years away, and was itself the cheapest way to deafen a node. Without it a 32-bit tag falls in 1.1 years of a full channel. Masking the counter would have added about 9 secret bits for known senders only, with a second MAC on each frame. Giving the CRC's two bytes to the tag costs no air, makes it 75,000 years, and deleted the rule. On a real radio, noise will now count among the rejected frames.
- **An acknowledgement does not wait for the frame's tag or age to be checked.** Its own tag covers the whole frame, so one for a forgery is worth nothing. To check the age would have changed the timing of every congested run.

## Measured

A node is destroyed, and a minute later retired as stolen, which is also a change of the fleet. 900 nodes, in the storm; one seed each. Times are from the command.

| scenario | all have the key | old key dead everywhere | list empty | unsealed frames | windows that name another node | slowest report |
|---|---|---|---|---|---|---|
| `tarrow`, 40 queries | 15 s | 152 s | 193 s | 5,274 | 0 of 492 | 18.8 s |
| `front`, 40 queries | 16 s | 153 s | 194 s | 5,436 | 0 of 492 | 16.2 s |
| `downpour` | 16 s | 153 s | 193 s | 5,348 | 0 of 84 | 21.6 s |
| `cloudburst` | 15 s | 152 s | 192 s | 5,285 | 0 of 40 | 17.0 s |

In `downpour` the five minutes cost 96 J against 27 J with no theft reported, and the hottest node 0.49 J against 0.24, of 21,600. That includes the change of the fleet and two roll calls.

**A wrong guess: that one lead would do for any bulletin.** A node passes a bulletin on only once it has checked the whole, so the time to cross the mesh grows with its length. With 100 stolen, the old key died first. Two changes were made together: the lead grows with the length, and pages are served as the plan's chunks are, with rests and none that another node has just sent. In `downpour`, with the key changed and the fleet left alone:

| stolen | bytes | all have the key | old key dead | unsealed frames | windows that name another node |
|---|---|---|---|---|---|
| 100, before | 3,244 | 161 lacked it at 300 s | | 90,785 | 48 of 72 |
| 100 | 3,244 | 322 s | 423 s | 58,137 | 0 of 132 |
| 30 | 1,064 | 87 s | 202 s | 18,131 | 0 of 90 |
| 12 | 476 | 44 s | 152 s | 9,804 | 0 of 78 |

The sizes are of other draws of as many ids. On an idle mesh the second change by itself saves 14 to 20% of the pages, and takes 8% longer from 12 stolen on. So the five minutes hold for up to about 60 stolen. Passing pages on before the signature is checked would lift that, and was not built.
Two cheaper cures fail on paper. Wrapping the key in 16 bytes instead of 24 still leaves 325 s for 100. A short bulletin that covers only the newly stolen, under the previous key, falls to two thieves together: the earlier has the labels, and the later the key.

34 fresh swarm seeds with thefts, 10 of them with gateways, kept every promise. None was on the sampled radio.

With no change of key, three swarm seeds (plain, sampled, with gateways) have the same 21,773 frames as before, by time, addresses, counter, size and hearers.

## On the radio that collides

**A drawn trial ended with the mesh split by its keys** (`--sampled --drift`, seed 40300010): 42 nodes in a gorge, five changes of key, and a bulletin of 2,826 bytes. In its last 13 minutes only three nodes still sent a key frame.
The wrong assumption was that only a forger empties a ration. A fetch took minutes, and all that while nodes answered each other's offers twice a second. The gateway alone had the bulletin, and with an empty ration would not offer it for 95 minutes.

| on that trial, one run each | findings of lateness | of those, named for over 600 s |
|---|---|---|
| as it was | 66 | 27 |
| each answer waits twice as long as the last, up to a minute | 29 | 3 |
| and gateways have no ration | 1 | 0 |
| **instead, 16 copies of each page and not 4** | 1 | 0 |

The last also covers a relay that is the only way. Both rules apply only on this radio, so that the scheduled one's frames stay as they were. Whether the same stall can happen there was not tried. That trial was used for tuning, and its two longest bulletins are still late.

**Wrong guesses, at the storm of asks** in seed 40200004. These are of 48 dense nodes and of 60 in a gorge, with 40 stolen, on two or three seeds. None was kept.

| change | dense: all have the key, s | frames | gorge, s |
|---|---|---|---|
| none | 56 to 70 | 1,079 to 1,414 | 224 and 236 |
| timers count a broadcast's 384 ms more | 110 to 118 | 876 to 1,135 | |
| and an overheard ask puts a node's own off | 106 and 126 | 910 and 1,110 | over 300 |
| none, while a district returns | 80 to 94 | 1,395 to 1,692 | 214 and 224 |
| there, no offer while fetching | 68 to 80 | 1,273 to 1,582 | 234 and 246 |
| and overheard asks count, and nothing is queued behind a broadcast | 70 to 84 | 1,359 to 1,639 | 216 and 226 |

What was kept gives 68 to 82 s there, and 234 and 238 in the gorge, so it does not speed a healthy fetch. In seed 40300067 a bulletin of 1,652 bytes took about 40 s for each hop, since a node passes on only what it has checked. So five minutes hold for fewer thefts here: 40 were too many in a lossy gorge (40300025).

## What is left

- **`one-key` is narrower, but not down to what no protocol could prevent.** Until it is revoked, a captured node can still speak for any source. Tags from each source to the base would bound that, at an estimated 10 to 15 days.
- A node that lacks the key believes the thief, and passes on what it still holds when it rejoins. A forged plan with the right CRC outlives the revocation.
- A dormant node that returns hears of the change only with the next frame, which may take 55 minutes.
- Pages have no tags of their own, so one forged page spoils a fetch. That is no cheaper than jamming the page.
- Node 0's radio cannot be revoked, and no more than 320 others.
