# Rounds without acknowledgements

> The idea stands, but its words and code have been replaced: a prod is now a NACK or a poll. See [docs/protocol.md](../../docs/protocol.md#waves-and-nacks).

**Problem.** A dry round is one short frame a link. Sending and hearing it costs 1.1 mJ, but the exchange costs
2.5: the acknowledgement is nearly as long as the frame, and 15% of them are lost and cause a repeat. On tarrow
that fixed cost was about two fifths of what the hottest nodes spent.

**Reasoned about, and not built.** Sending twice with no acknowledgement costs 2.2 mJ and loses 2% a hop.
Overhearing the parent's own frame is not possible on this radio.

**Built.** The parent knows when a child is due, so the child sends once and the parent *prods* for what has not
come. Days (radio J), seed 1:

| | dry | tarrow | front | cloudburst | crosscheck | patchy |
|---|---|---|---|---|---|---|
| acknowledged (`ac75456`) | 632 (55) | 508 (204) | 283 (161) | 433 (95) | 392 (189) | 455 (123) |
| the first try | 536 (80) | 434 (227) | 226 (200) | 400 (117) | 326 (250) | 382 (240) |
| a dozen prods, then give up | 666 (36) | 532 (146) | 280 (130) | 415 (102) | 362 (232) | 404 (184) |
| three prods, then one that is acknowledged (`b972461`) | 673 (36) | 527 (146) | 281 (130) | 462 (71) | 396 (142) | 415 (112) |

Radio energy fell by a fifth to a third outside patchy. Days rose less than the 6% that we expected, and patchy lost
some, which it won back once the planner priced links the new way ([rosters.md](../superseded/rosters.md)). Differences under 3%
are noise.

**What failed.** Each of these lost a branch's claims now and then, and the repair cost more than all the saving.

- A straggler, sent after the round, was taken for the child's last word, so the lost frame was never prodded for.
  Stragglers now travel in another lane.
- A later frame moved the parent's replay filter past the lost one, and every repeat was dropped as a replay.
- A dozen unacknowledged prods all fail now and then on a patchy link, and a living child was reported dead.
- On a feeble link the promise itself is lost. None is made there.
- Relays that had learnt how long a round takes gave up early, as a round now takes 2 s or 6 by chance. A relay
  now asks a late child whether it is alive before it gives up.

**The slot** is the time that each level gets to recover a loss. Mean days over the six were 460 at 2.8 frames, 462
at 3.5 and 454 at 4.5, where front's rounds took so long that they were halved. We took 3.2.

**The price.** Collecting a dry round takes 6 s instead of 2, out of the 30 that a long round leaves. And a child no
longer learns that its parent is dead: the grandparent does. So after a rally, and in bursty air, frames are
acknowledged as before.

**Two faults that showed only on a long road** (valley, seed 1, which had lasted 530 days).

- The wait for prods was counted as load, so rounds were halved: 466 days. It now counts once (`3852c1e`).
- That uncovered the second, at 399 days. A relay that told its parent not to wait, and then enrolled again, kept its
  promise, so nobody prodded for its lost frame. It now withdraws it (`a8e50c7`): 519 days, and 569 at `4e263c0`.
