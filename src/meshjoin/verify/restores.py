"""What it means for the other faults that a backup, or nothing, was put in the place of the base's store.

The emulator lists that as a rollback, to where the backup ends. Unlike any other, it brings back what later
wipes and rollbacks had taken, so to the base those were only crashes. And the store's history begins anew,
so that no later rollback goes back further than the backup. Nor does one go back beyond a deletion of it.
"""

from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import replace

from meshjoin.deployment import BASE
from meshjoin.scenario.model import Fault
from meshjoin.verify.outages import FOREVER_MS, LOSES_LOG

STOP_MS = 5_000  # of mesh time, from a stop until the resumed run boots


def as_restored(
    faults: Sequence[Fault], restored_ms: Collection[int], shortened_ms: Mapping[int, int]
) -> Iterator[Fault]:
    losses = [fault for fault in faults if BASE in fault.nodes and fault.kind in LOSES_LOG]
    kept_ms = {f.start_ms: f.start_ms - f.back_ms for f in losses if _is_restore(f, restored_ms)}
    for fault in faults:
        own, earlier_ms = fault, [at_ms for at_ms in kept_ms if at_ms <= fault.start_ms]
        if fault in losses and _is_undone(fault.start_ms, kept_ms):
            own = replace(fault, kind="crash")
        elif fault in losses and earlier_ms and not _is_restore(fault, restored_ms):
            own = replace(fault, back_ms=min(fault.back_ms, fault.start_ms - kept_ms[max(earlier_ms)]))
        if fault in losses and fault.start_ms in shortened_ms:
            own = replace(own, back_ms=min(own.back_ms, shortened_ms[fault.start_ms]))
        if own != fault and (others := tuple(node for node in fault.nodes if node != BASE)):
            yield replace(fault, nodes=others)
            own = replace(own, nodes=(BASE,))
        yield own


def stops_among(faults: Sequence[Fault], nodes: int) -> Iterator[int]:
    """Older releases listed no stops, but each is on record as a short crash of every node."""
    for fault in faults:
        if (fault.kind, fault.end_ms, len(fault.nodes)) == ("crash", fault.start_ms + STOP_MS, nodes):
            yield fault.start_ms


def _is_restore(fault: Fault, restored_ms: Collection[int]) -> bool:
    return fault.kind == "rollback" and fault.start_ms in restored_ms


def _is_undone(loss_ms: int, kept_ms: dict[int, int]) -> bool:
    """Follows the last store back through the backups that it came from."""
    until_ms = FOREVER_MS
    for at_ms in sorted(kept_ms, reverse=True):
        if at_ms <= until_ms:
            until_ms = kept_ms[at_ms]
            if until_ms < loss_ms < at_ms:
                return True
    return False
