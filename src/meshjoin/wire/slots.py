"""Sets of slots, as runs. Slots follow the tree, so the sources under one relay form only a few."""

from collections.abc import Iterable
from itertools import pairwise

from meshjoin.deployment import MAX_NODE_ID
from meshjoin.wire.bits import BitReader, BitWriter, Malformed
from meshjoin.wire.messages import Runs

SLOT_ORDER = 8


def runs_of(slots: Iterable[int], bridged: int = 0) -> Runs:
    """Gaps of up to `bridged` slots are taken in."""
    runs: list[tuple[int, int]] = []
    for slot in sorted(slots):
        joins = runs and slot - runs[-1][1] <= bridged
        runs.append((runs.pop()[0] if joins else slot, slot + 1))
    return tuple(runs)


def covering(slots: Iterable[int], room_bits: int) -> Runs:
    """Runs that hold all of these slots, and as few others as the room allows."""
    ordered = sorted(slots)
    runs: Runs = ()
    for bridged in sorted({0, *(later - earlier - 1 for earlier, later in pairwise(ordered))}):
        runs = runs_of(ordered, bridged)
        if runs_bits(runs) <= room_bits:
            break
    return runs


def runs_bits(runs: Runs) -> int:
    out = BitWriter()
    write_runs(out, runs)
    return out.length


def is_in(slot: int, runs: Runs) -> bool:
    return any(start <= slot < end for start, end in runs)


def slots_in(runs: Runs) -> list[int]:
    return [slot for start, end in runs for slot in range(start, end)]


def write_runs(out: BitWriter, runs: Runs, first_order: int = SLOT_ORDER) -> None:
    out.golomb(len(runs), 1)
    previous_end = None
    for start, end in runs:
        out.golomb(start, first_order) if previous_end is None else out.golomb(start - previous_end - 1, 1)
        out.golomb(end - start - 1)
        previous_end = end


def read_runs(source: BitReader, first_order: int = SLOT_ORDER) -> Runs:
    runs: list[tuple[int, int]] = []
    for _ in range(source.golomb(1)):
        start = runs[-1][1] + 1 + source.golomb(1) if runs else source.golomb(first_order)
        runs.append((start, start + source.golomb() + 1))
        if runs[-1][1] > MAX_NODE_ID + 1:
            raise Malformed("no such slot")
    return tuple(runs)
