"""What a source says of a long window of flags or totals, when a hole in its log keeps it out of the batch.

A batch vouches for a whole window or for none of it. Without one, the base would have to fetch hours of
readings by the deadline, and after a stop of the whole mesh those of every source. So the source works out
its results for each stretch that its log does cover, and names the holes between them. Whatever gets lost is
fetched as usual.
"""

from collections.abc import Iterator

from meshjoin.node.fragments import Fragments
from meshjoin.node.join import start_batch
from meshjoin.node.log import Log
from meshjoin.wire.messages import Hole, Subtotal
from meshjoin.wire.plan import Mode

SHORT_WINDOW_MS = 300_000  # up to which a source's readings take hardly more bytes than these facts
MOST_STRETCHES = 8  # so that a node which keeps rebooting cannot fill its queue


def subtotals(plan: Fragments, source: int, log: Log, end_ms: int, now_ms: int) -> Iterator[Subtotal | Hole]:
    """The log must have vouched for the round. A hole that reaches into the round is left to its answer."""
    outputs = [
        (role.number, window_ms)
        for role in plan.roles(source)
        if len(role.fragment.tables) == 1 and role.fragment.mode >= Mode.FLAGS
        if role.fragment.window_ms > SHORT_WINDOW_MS and plan.partners(role, source)
        for window_ms in plan.windows(role.fragment, end_ms)
    ]
    if not outputs:
        return
    node, from_ms = plan.nodes[source], min(window_ms for _, window_ms in outputs)
    for start_ms, until_ms, readings in log.read(from_ms, end_ms, now_ms)[:MOST_STRETCHES]:
        if from_ms < start_ms <= end_ms - plan.round_ms:
            yield Hole(node, *log.hole_at(from_ms, now_ms))
        from_ms = until_ms
        batch = start_batch(plan, source, end_ms, tuple(readings), None)
        for output in (output for output in outputs if output[1] < until_ms):
            row = next(iter(batch.totals.get(output, {}).values()), (1,) * (output in batch.flags))
            yield Subtotal(node, max(start_ms, output[1]), until_ms, plan.checksum, output[0], row)
