# A stolen node's keys worked until its retirement had been planned

**Found by** an independent check. At 10,000 nodes the keys worked for 415 s after the request, and once the request never began, behind another.

**Cause.** The revocation was committed with the change of the fleet. So it waited for planning, for a lull and for any other change, and any objection refused it too.

**Fix.** `shut_out` commits it first, in a turn of its own, for each reported node that the fleet has. It needs only the caller's right to ask.
A later refusal says who has been shut out. A stolen gateway loses its wire at once, since its retirement may now never come.

**Tests.** `tests/service/test_theft_first.py`.

**Cost.** A request that is refused may have changed the key. Until it is mended and repeated, the node is named as unreachable.
