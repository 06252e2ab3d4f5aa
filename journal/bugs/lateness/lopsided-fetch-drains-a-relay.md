# A fetch of the plan did not end, and drained the relay that served it

**How it showed.** A relay broadcast 11,000 frames, nearly all chunks, for over half an hour. It heard 93% of one neighbour's frames, and that neighbour 10% of its own.

**Found by.** An independent check of the release `a52fd728`, in one simulation. That run was not traced, so which of the causes below it met is unknown.

**Cause.** A `Fetch` of one frame costs up to 256 broadcasts, and does not say which version it wants. A version is advertised only when it is new. So a node went on asking one server in three cases:

| | chunks from the relay, for a plan of 217: before | after |
|---|---|---|
| It hears a tenth of the chunks. Each counts as progress, so it never tries the good holder beside it | 2,029 to 2,365, and then it ends | **still open** |
| The server has a later version, and its beacons are lost. Another neighbour has that too | 30,275 in half an hour, with no end | 1,683, and it has the plan |
| The same, with no other neighbour | 30,501 | 2,108, and then three for each request |
| It slept through a later version whose stamp has the same six low bits. It takes those chunks, the checksum fails, and it starts again without doubting the server | about 37,500 in half an hour, with no end | under 868, and it has the plan |

The last needs no poor link at all. It was found by accident, as a test's two plans happened to be 64 s apart.

**Fix.** A node that sees such waste sends one solicit, so that all its neighbours say what they hold. It does so

- once nine requests have brought only another version's chunks. From then on it asks for three at a time;
- when a whole plan fails its checksum. It then compares versions with the server too.

**Test.** `tests/net/test_endless_fetch.py`. The first case is an expected failure there.

**Cost.** Such a node sends a solicit with every fourth request, which its neighbours answer.
With the rule below as well, all 81 small saved trials held, and none of these rules fired in any. Of 23 that were compared, all but [7100162](gateway-forgets-its-stamp.md) had the same frames as before.

**Tried and failed.** At `68c3a9f9` a node also counted its server's missed chunks, by the gaps in their order. After 256, beyond three for each that came, it took the first other holder that answered a solicit.
That cut the first case to between 647 and 817 chunks. But it fired at 4 and 10 nodes in the first two trials of 900 nodes, 9062 and 1062. Both held, and whether those gaps were true losses was not traced.
So it probably changes the traffic of most large saved trials, of which some hold by luck. It was taken out until all of them have been run with it.

A stamp in `Fetch` would let a server refuse, and is the cleaner design. It was not built, as it changes the wire and the length of every request, and does nothing for the first case.
The limits are generous so that ordinary fetches keep their frames.
