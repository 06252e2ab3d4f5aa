# A fetch of the plan did not end, and drained the relay that served it

The counters of this fix have been replaced by [one budget](../../decisions/fetch-budget.md).

**How it showed.** A relay broadcast 11,000 frames, nearly all chunks, for over half an hour. It heard 93% of one neighbour's frames, and that neighbour 10% of its own.

**Found by.** An independent check of the release `a52fd728`, in one simulation. That run was not traced, so which of the causes below it met is unknown.

**Cause.** A `Fetch` of one frame costs up to 256 broadcasts, and does not say which version it wants. A version is advertised only when it is new. So a node went on asking one server in three cases:

| | chunks from the relay, for a plan of 217: before | after |
|---|---|---|
| It hears a tenth of the chunks. Each counts as progress, so it never tries the good holder beside it | 2,029 to 2,365, and then it ends | 647 to 817 |
| The server has a later version, and its beacons are lost. Another neighbour has that too | 30,275 in half an hour, with no end | 1,683, and it has the plan |
| The same, with no other neighbour | 30,501 | 2,108, and then three for each request |
| It slept through a later version whose stamp has the same six low bits. It takes those chunks, the checksum fails, and it starts again without doubting the server | about 37,500 in half an hour, with no end | under 868, and it has the plan |

The last needs no poor link at all. It was found by accident, as a test's two plans happened to be 64 s apart.

**Fix.** A node that sees such waste sends one solicit, so that all its neighbours say what they hold. It does so

- once it has missed 256 of its server's chunks, beyond three for each that came. It counts them by the gaps in their order, and takes the first other holder that answers. It goes back if that brings nothing;
- once nine requests have brought only another version's chunks. From then on it asks for three at a time;
- when a whole plan fails its checksum. It then compares versions with the server too.

**Test.** `tests/net/test_endless_fetch.py`.

**Cost.** Such a node sends a solicit with every fourth request, which its neighbours answer.
A node whose only holder is behind a lopsided link spends time on neighbours that have nothing: its fetch ended after 366 to 504 s, against 363 to 462. That holder still sends the plan ten times over.
All 81 small saved trials held, and none of these rules fired in any. Of 23 that were compared, all but [7100162](gateway-forgets-its-stamp.md) had the same frames as before.

The count of missed chunks does fire in meshes of 900 nodes: at 4 and 10 nodes in trials 9062 and 1062. Whether those gaps were true losses was not traced.
So it was left out at first, and came in when all saved trials had been run with it and [the changes to crowded links](waves-lost-on-crowded-links.md).

**Tried and failed.** A stamp in `Fetch` would let a server refuse, and is the cleaner design. It was not built, as it changes the wire and the length of every request, and does nothing for the first case.
The limits are generous so that ordinary fetches keep their frames.
