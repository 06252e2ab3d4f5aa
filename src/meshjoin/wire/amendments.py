"""The record by which a query plan follows a change of the fleet. A fleet that never changes sends none.

The windows before a change and those after it are worked out side by side, so each fragment is needed twice:
over the old sources, and over the new. An amendment says that in a few bytes, as copies of earlier records.
It changes no number and no meaning that the plan has given, so batches of earlier editions stay readable.
"""

from bisect import bisect_right
from collections.abc import Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple

from meshjoin.deployment import MAX_NODE_ID
from meshjoin.wire.bits import BitReader, BitWriter, zigzag

Pairs = tuple[tuple[int, int], ...]


class Patch(NamedTuple):
    """A new column, as an earlier one with some differences."""

    column: int
    shifts: Pairs  # from each value on, what is added. A new text moves the codes of those that follow it
    cells: Pairs  # then, sources and their values

    def applied_to(self, values: Sequence[int]) -> tuple[int, ...]:
        starts, added = [start for start, _ in self.shifts], [0, *(by for _, by in self.shifts)]
        patched = [value + added[bisect_right(starts, value)] for value in values]
        for source, value in self.cells:
            patched[source] = value
        return tuple(patched)


class Amendment(NamedTuple):
    """Its parts take effect in this order."""

    tables: Pairs = ()  # new ones, each with its period in ms and its number of columns
    sources: Pairs = ()  # new ones, each with its node and table. Earlier columns have 0 for them
    toggled: tuple[int, ...] = ()  # the sources that join or leave, for all the fragments that follow
    patches: tuple[Patch, ...] = ()
    copies: tuple[int, ...] = ()  # fragments, whose copies have the patched columns in place of the old


def write_amendment(out: BitWriter, amendment: Amendment) -> None:
    _write_pairs(out, amendment.tables)
    _write_pairs(out, amendment.sources)
    _write_steps(out, amendment.toggled, 6)
    _write_steps(out, [patch.column for patch in amendment.patches], 1)
    for patch in amendment.patches:
        _write_pairs(out, patch.shifts)
        _write_pairs(out, patch.cells)
    _write_steps(out, [number - at for at, number in enumerate(amendment.copies)], 0)  # a bit each, in a run


def read_amendment(source: BitReader) -> Amendment:
    tables, sources, toggled = _read_pairs(source), _read_pairs(source), _read_steps(source, 6)
    patches = [Patch(column, _read_pairs(source), _read_pairs(source)) for column in _read_steps(source, 1)]
    copies = tuple(number + at for at, number in enumerate(_read_steps(source, 0)))
    return Amendment(tables, sources, toggled, tuple(patches), copies)


def _write_pairs(out: BitWriter, pairs: Pairs) -> None:
    _write_steps(out, [first for first, _ in pairs], 8)
    for _, second in pairs:
        out.golomb(zigzag(second), 6)


def _read_pairs(source: BitReader) -> Pairs:
    return tuple((first, source.signed(6)) for first in _read_steps(source, 8))


def _write_steps(out: BitWriter, numbers: Sequence[int], order: int) -> None:
    out.golomb(len(numbers), 0)
    for earlier, later in pairwise((0, *numbers)):
        out.golomb(zigzag(later - earlier), order)


def _read_steps(source: BitReader, order: int) -> tuple[int, ...]:
    return tuple(accumulate([source.signed(order) for _ in range(source.count(0, MAX_NODE_ID))]))
