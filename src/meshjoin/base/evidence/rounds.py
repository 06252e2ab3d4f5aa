"""What the batches of each round vouch for.

A batch speaks only for the blocks that its plan ran, and for one that ran in the mesh, only for the windows
that ended in its round. There a covered source has nothing left to say: it failed its own predicate, or it
met all its partners on the way, or its readings came with the batch. Batches are translated from their plan's
numbers as they arrive, so nothing here depends on a plan.
"""

from bisect import bisect_right, insort
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np

from meshjoin.planner.placement import BlockKey
from meshjoin.planner.rounds import LONGEST_ROUND_MS
from meshjoin.query.logical import Partials
from meshjoin.wire.band import Band
from meshjoin.wire.digest import Bag
from meshjoin.wire.plan import NO_WINDOW, Fragment, Mode, Window

_Output = tuple[BlockKey, int]
"""A block, and the start of one of its windows."""


class Ran(NamedTuple):
    """How a block ran."""

    mode: Mode
    window: Window = NO_WINDOW
    has_digests: bool = False
    is_at_base: bool = False  # no pair was joined on the way

    @classmethod
    def of(cls, fragment: Fragment) -> "Ran":
        return cls(fragment.mode, fragment.window, bool(fragment.keeps), fragment.is_at_base)


class Coverage(NamedTuple):
    """One batch, by station."""

    start_ms: int
    end_ms: int
    blocks: Mapping[BlockKey, Ran]
    covered: tuple[int, ...]
    unread: tuple[int, ...]  # their readings came, but continued some that the base lacks
    bands: Mapping[int, Band]  # for a block behind bands, all that these quiet sources have said
    results: Mapping[_Output, Partials]
    digests: Mapping[_Output, Mapping[int, Bag]] = {}  # that were still held, for flags and totals
    bounds: Mapping[_Output, Mapping[int, Band]] = {}  # of the passing readings that any digests stood for
    quiet: tuple[int, ...] = ()  # of the covered, those whose readings did not come. Only `history` reads it

    def as_json(self) -> list[Any]:
        parts: tuple[Mapping[_Output, Mapping], ...] = self.results, self.digests, self.bounds
        nested = [[(output, list(each.items())) for output, each in part.items()] for part in parts]
        mappings = list(self.blocks.items()), list(self.bands.items())
        return [self.start_ms, self.end_ms, self.covered, self.unread, self.quiet, *mappings, *nested]

    @classmethod
    def of_json(cls, data: list[Any]) -> "Coverage":
        if len(data) != len(
            cls._fields
        ):  # of an earlier version. The logs are asked instead, which is always right
            return cls(data[0], data[1], {}, (), (), {}, {})
        start_ms, end_ms, covered, unread, quiet, blocks, bands, *nested = _tuples(data)
        ran = {key: Ran(Mode(mode), Window(*window), *marks) for key, (mode, window, *marks) in blocks}
        results, digests, bounds = ({output: dict(each) for output, each in part} for part in nested)
        return cls(start_ms, end_ms, ran, covered, unread, dict(bands), results, digests, bounds, quiet)


@dataclass(eq=False)
class Round:
    """All the batches of one round that ran the same blocks."""

    start_ms: int
    end_ms: int
    blocks: Mapping[BlockKey, Ran]
    read: np.ndarray  # by station: covered, and its readings, if any came, could be read
    batches: list[Coverage] = field(default_factory=list)
    bands: dict[int, Band] = field(default_factory=dict)

    def spans_of(self, key: BlockKey, start_ms: int, end_ms: int) -> list[tuple[int, int]]:
        """What it vouches for within one window of the block: the round, if the base joins the block; the
        window itself, if the mesh joined it in this round; or else those of its panes that were due."""
        window = self.blocks[key].window
        if window == NO_WINDOW:
            return [(self.start_ms, self.end_ms)] * (self.start_ms < end_ms and start_ms < self.end_ms)
        spans = (
            (at_ms, at_ms + window.size_ms) for at_ms in window.due(self.end_ms - self.start_ms, self.end_ms)
        )
        return [span for span in spans if start_ms <= span[0] and span[1] <= end_ms]


class Rounds:
    def __init__(self, stations: int) -> None:
        self._stations = stations
        self._rounds: list[Round] = []  # by their ends

    def add(self, coverage: Coverage) -> None:
        same = (
            r
            for r in self._ending_after(coverage.end_ms - 1)
            if (r.start_ms, r.end_ms, r.blocks) == coverage[:3]
        )
        if (round_ := next(same, None)) is None:
            round_ = Round(*coverage[:3], np.zeros(self._stations, bool))
            insort(self._rounds, round_, key=_end_of)
        round_.read[sorted(set(coverage.covered) - set(coverage.unread))] = True
        round_.batches.append(coverage)
        round_.bands |= coverage.bands

    def vouching(self, key: BlockKey, start_ms: int, end_ms: int) -> list[Round]:
        """Those that say something of this block in this span."""
        found = []
        for round_ in self._ending_after(start_ms):
            if round_.start_ms >= end_ms + LONGEST_ROUND_MS:
                break
            if key in round_.blocks and round_.spans_of(key, start_ms, end_ms):
                found.append(round_)
        return found

    def digesting(self, key: BlockKey, end_ms: int) -> tuple[int, int] | None:
        """The round in which a window that ends then is due, if the mesh has lately joined it by digests."""
        latest = next((round_ for round_ in reversed(self._rounds) if round_.blocks), None)
        if not (latest and key in latest.blocks and latest.blocks[key].has_digests):
            return None
        round_ms = latest.end_ms - latest.start_ms
        return (start_ms := (end_ms - 1) // round_ms * round_ms), start_ms + round_ms

    def covered(self, end_ms: int) -> set[int]:
        """The stations that are in any batch of the round that ended then."""
        rounds = (round_ for round_ in self._ending_after(end_ms - 1) if round_.end_ms == end_ms)
        return {station for round_ in rounds for batch in round_.batches for station in batch.covered}

    def forget_before(self, floor_ms: int) -> None:
        del self._rounds[: bisect_right(self._rounds, floor_ms, key=_end_of)]

    def _ending_after(self, time_ms: int) -> list[Round]:
        return self._rounds[bisect_right(self._rounds, time_ms, key=_end_of) :]


def counted(rounds: list[Round], key: BlockKey) -> list[Coverage]:
    """Of the batches for one pane, those whose results count. Flags may be repeated freely. Of partial sums
    that share a source, only the larger counts: one is nearly always a copy of part of the other."""
    chosen, taken = [], set()  # type: ignore[var-annotated]
    for batch in sorted(
        (b for round_ in rounds for b in round_.batches), key=lambda batch: -len(batch.covered)
    ):
        if batch.blocks[key].mode == Mode.FLAGS or taken.isdisjoint(batch.covered):
            chosen.append(batch)
            taken.update(batch.covered)
    return chosen


def _end_of(round_: Round) -> int:
    return round_.end_ms


def _tuples(data: Any) -> Any:
    return tuple(map(_tuples, data)) if isinstance(data, list) else data
