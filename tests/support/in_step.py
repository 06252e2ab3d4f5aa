"""A small tree whose waves have settled."""

from tests.support.basin import ROUND_MS, compiled
from tests.support.channel import Air

END_MS = 5 * ROUND_MS


def in_step(parents=None):
    """Just before the round that ends at END_MS, after some on a clear channel."""
    parents = parents or {1: 0}
    air = Air(*parents.items()).collecting(compiled("totals"), parents).run_to(END_MS - 1)
    air.log.clear()
    air.root.batches.clear()
    return air
