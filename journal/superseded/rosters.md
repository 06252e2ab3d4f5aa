# Names cost more than readings

> Replaced: rosters and slots are gone. A batch names sources by the query plan's directory, and is coded against the one before. See [docs/protocol.md](../../docs/protocol.md#waves-and-nacks).

**Problem.** With acknowledgements gone we counted the bytes at the base. Tarrow's rounds brought 45 KB, of which
about 24 were readings. The rest said *who* was speaking. Slots follow the first tree, so a relay's sources had been
a few runs; but every move that balances the batteries breaks the runs up, and after an hour a source cost three or
four bits to name, every round. Orders were worse: of 17.8 KB, three fifths were the addresses of their routes.

Our wrong guess had been that the series code was the thing to improve ([coding.md](../decisions/coding.md)).

**Each step on its own,** days (radio J), seed 1:

| | dry | tarrow | front | cloudburst | crosscheck | patchy |
|---|---|---|---|---|---|---|
| before (`b972461`) | 673 (36) | 527 (146) | 281 (130) | 462 (71) | 396 (142) | 415 (112) |
| a round's sources as a change from the round before | 678 (32) | 552 (135) | 292 (119) | 469 (70) | 432 (127) | 426 (91) |
| hops by their place in the relay's hello; bounds and asks said once | 666 (33) | 571 (132) | 311 (115) | 483 (66) | 459 (124) | 463 (90) |
| links priced for trust; more gauge readings near the base; shared trunks (`ec6fccf`) | 678 (33) | 576 (127) | 325 (111) | 475 (66) | 475 (120) | 510 (84) |
| the same without the trunks | 678 (33) | 569 (133) | 324 (113) | 496 (67) | 443 (125) | 481 (94) |
| the same without the extra gauge readings | 678 (33) | 576 (127) | 334 (111) | 492 (65) | 472 (119) | 455 (95) |

**Both codes rest on shared state, and a mistake would be a wrong answer,** not a lost packet: one source's readings
under another's name, or a slot given to the wrong node. A checksum would make that rare. We wanted it impossible.

- A receiver's roster can only be a part of the sender's, so equal sizes mean equal rosters, and the size is sent.
  The sender gives a roster up whenever that might not hold. An independent review found one more such case, a late
  round adding to a roster in use (`81cc4d0`).
- A node's hello from the survey never changes, and a node that reboots has none. It cannot misread an address; it
  can only fail to read it, and then says so.

**Not built.** Numbering the slots afresh would cost an order to every source, again and again. Hashed addresses need
no shared list, but save half as much and can collide.

**Where orders go.** Sharing trunks made one neighbour of the base the door for all orders, and it became the hottest
node. Sending heavy batches down the balanced tree instead was worse: 348 days on cloudburst against 456, as the tree
is balanced over an hour and not for one batch. We also priced routes for orders by what each node had spent, instead of by the
tree's own prices (`bdf6d7f`). Over five scenarios and seeds 2 and 3 that gave 454 days against 456, so it was removed.
