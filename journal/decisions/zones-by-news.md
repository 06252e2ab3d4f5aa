# Health and repair cost what has changed, and not what the mesh is

**Problem.** A damaged round of province-damage took 16 to 20 processor seconds of 30. Any failure or return had the whole mesh searched six times, several times a second. Each of 15 zones then went through
arrays of all 10,000 stations in each step, and every waiting window was weighed again in every turn.

**Method.** A tape of province-damage was recorded at `920ef767`, and played up to second 1,650, where 500 nodes are destroyed. That process was forked for each trial, and the new source laid over it, so a trial took a minute and not ten.
Times are the loop's processor seconds without the planner, with compiled codecs, at a load of 35 to 50 on 32 cores. Parts are from samples of the stack.

## What each change gained

The four rounds from second 1,650, one run for each step. Noise is about 7%.

| | seconds a round | by what |
|---|---|---|
| `920ef767` | 16.3 | |
| searches carry on from the last time | 13.9 | `health/forest.py` mends a shortest-path forest where stations or links have changed. All else looks only at the stations out of reach. A poorer link no longer makes a new graph |
| a zone's step keeps to its own | 11.0 | failures and returns are tallied once for each change. Ways along the tree are walked for the missing alone. A route is sought again only if a trunk could change it, and only from the roots in use |
| windows are weighed only on change | 9.7 | a byte for each station holds all that the rules of waiting ask. A rolling join looks only at the readings of those that have spoken |

Old and new in turn, three times: 16.7, 15.5 and 16.6 before, and 10.2, 9.7 and 11.0 after. Over all eleven rounds of the damage, side by side:

| seconds a round | before | after |
|---|---|---|
| health | 2.8 | 0.4 |
| the zones' steps, with routing | 4.3 | 2.7 |
| first reports: judging, waiting, stating, answering | 5.3 | 3.7 |
| revisions and the rest of the backlog | 1.5 | 1.2 |
| intake | 1.3 | 1.1 |
| **all** | **15.9** | **10.1** |

The worst round fell from 21 s to about 13. The study's 7.5 s was not reached. What is left is flat: no line has over 3%.

**Frames, their times and reports were the same** in those eleven rounds, with the shared series of stamps put back. Whole simulations were the same, byte for byte, for 26 scenarios and saved trials, two of them of 900 nodes.
Three others differed. All three have zones, and so new stamps. A mended forest may choose another of two ways that cost just the same, which no tape showed.

**On 900 nodes** it costs no more. A tape of `chaos`, uncompiled, side by side, three times: 0.41, 0.41 and 0.42 s a round before, and 0.35, 0.35 and 0.34 after, with the same frames and reports.

## Stamps

All zones shared a hundred stamps a second, and none was stepped while the series was 500 ms ahead of the clock. In those eleven rounds 441 of the first 3,200 dispatches were that far ahead, and one 800 ms.

| option | verdict |
|---|---|
| each zone takes every 15th stamp | no more in all |
| a zone's number in each reply | a change of the wire, and a byte on every reply |
| **a series for each zone, and a stamp also follows the last through any station on its way** | chosen. No node sees one stamp twice, or sees them fall, so the proof that no loop can close still holds. A reply belongs to the zone that sent that stamp through its sender |

What that gains in lateness was not measured by itself.

## What the tapes could not show

On the wall clock, with 20 clients and half the gateways out, the base's process took 22.7 s of 30, of which the loop's own work was 9.6.

- **The wires' thread took 6.5 s,** half of it in the cipher library. Each emulated gateway whose wire was cut made two TLS handshakes a second. It now waits until it could say hello.
- **The status took about 4 s** while anyone polled it: 10,000 lines were made, compared and validated each second. Now only those that have changed are. It is still written out whole.

Neither gain was measured by itself. [The runs on the wall clock](../checks/province-with-three-bases.md) have both.

## Tried, and wrong guesses

- **Judging a wide window only once a second** (`303ce8db`): 9.3 s against 9.7, within the noise, and a partner is asked up to 0.8 s later. Rejected.
- **Longer steps for a large mesh** would halve most of what is left. But the measure of a full channel counts at most one frame for each step, so it would never see a jam. Not tried.
- **A guess was that routing was most of repair.** It was 0.7 s of 7.1. A smaller district would have changed routes, for a tenth of a second.
- **A zone's radio kept the gateways in a field,** to spare a lookup. A standby would then have taken over with copies of them. No test had both zones and a takeover; `test_failover_with_zones.py` has.

## What is left

Stations keep their mesh-wide indices, so each zone's step still makes a dozen masks of the whole mesh, and each view of the evidence has arrays of that size. Those parts grow with the square of the mesh, and at 30,000 nodes would
fill the round. That is projected, not measured. [Cells in worker processes](cells.md) are still the way there.
