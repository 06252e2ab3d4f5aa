# Booking the air

**Problem.** The medium must hold frames apart without starving any, and without wasting the air
around the base, which every result has to cross.

**Options.** Sensing the channel and backing off can starve a frame that needs two neighbourhoods
quiet at once, so it was not built. Booking each frame into the earliest gap cannot starve anyone.
That left one choice: book a frame and its acknowledgement as one block, which silences both ends'
neighbours throughout, or as two halves, each with one speaker and one listener.

Measured with every good neighbour of the base sending it full frames without pause, and each of
them being fed by a node two hops out. Frames a second into the base, on two 900-node maps:

| booking | even links | patchy links |
|---|---|---|
| one block | 18.3 | 18.5 |
| two halves | 31.3 | 20.0 |

A frame and its acknowledgement take 32 ms, so 31.3 is all that one radio can take in. With halves,
the base's neighbours receive while the base does. Weak links reach further and interfere more, so
on the patchy map little is gained.

**What failed.** The first version relied on "my listener can hear me" to stop a radio from saying two
things at once. A property test over random directed maps found the hole: a frame to a node that
cannot hear its sender. A speaker now marks itself busy.

**Chosen:** halves. It is an upper bound on what a real scheduled MAC would carry.
