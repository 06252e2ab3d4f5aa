"""What the batches of each round vouch for.

A batch speaks only for the blocks that its plan ran, and for one that ran in the mesh, only for the windows
that ended in its round. There a covered source has nothing left to say: it failed its own predicate, or it
met all its partners on the way, or its readings came with the batch. Batches are translated from their plan's
numbers as they arrive, so nothing here depends on a plan.
"""

import marshal
from bisect import bisect_right, insort
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

from meshjoin.base.evidence.peaks import Peaks
from meshjoin.digest import Digest
from meshjoin.net.ports import NEVER
from meshjoin.net.timing import LONGEST_ROUND_MS, next_multiple
from meshjoin.planner.placement import BlockKey
from meshjoin.query.logical import Partials
from meshjoin.wire.band import Band
from meshjoin.wire.batch import Readings
from meshjoin.wire.plan import Mode, due_windows

PLAIN_MARSHAL = 2  # equal values give equal bytes


class Stretch(NamedTuple):
    """One source's own result over part of a window, in each block of its `Coverage`. Empty with no match."""

    node_index: int
    start_ms: int
    end_ms: int
    row: tuple[int, ...]


class Rolled(NamedTuple):
    """What the sources of a `Coverage` have said of one window of a rolling join, or of one slice."""

    key: BlockKey
    start_ms: int
    end_ms: int
    uses: tuple[tuple[int, ...], ...]  # that the digests were made by
    parts: tuple[
        dict[int, Digest], ...
    ]  # each side's digests, and the holes. None at all if they were withheld
    results: Partials | None  # None if it is one source's own word, which nobody has joined
    is_slice: bool = False
    long_holed: tuple[int, ...] = ()  # the sources for whose holes their partners' digests have been held

    def as_json(self) -> list[Any]:
        results = None if self.results is None else list(self.results.items())
        return [*self[:4], [list(part.items()) for part in self.parts], results, *self[6:]]

    @classmethod
    def of_json(cls, data: list[Any]) -> "Rolled":
        key, start_ms, end_ms, uses, parts, results, *rest = data
        digests = tuple({index: tuple(map(tuple, rows)) for index, rows in part} for part in parts)
        key, uses = _shared(marshal.dumps([key, uses], PLAIN_MARSHAL))
        return cls(
            key, start_ms, end_ms, uses, digests, None if results is None else _rows(results), *_tuples(rest)
        )


class Coverage(NamedTuple):
    """One batch, by index."""

    start_ms: int
    end_ms: int
    blocks: Mapping[BlockKey, tuple[Mode, int]]  # how each ran, and in windows of what size
    covered: tuple[int, ...]
    unread: tuple[int, ...]  # their tuples left out times or earlier readings, which the base lacks
    bands: Mapping[int, Band]  # for a block behind bands, all that these quiet sources have said
    peaks: Mapping[int, Readings]  # that came in place of readings
    results: Mapping[tuple[BlockKey, int], Partials]  # by block and the start of the window
    stretches: tuple[Stretch, ...] = ()  # of sources that a hole has kept out of every batch
    rolled: tuple[Rolled, ...] = ()  # their blocks are not among `blocks`

    @property
    def block_keys(self) -> list[BlockKey]:
        return [*self.blocks, *(each.key for each in self.rolled)]

    def only(self, keys: Collection[BlockKey]) -> "Coverage | None":
        """What it says of these blocks, each of one table, if anything."""
        blocks = {
            key: (mode, size_ms)
            for key, (mode, size_ms) in self.blocks.items()
            if key in keys and (not size_ms or due_windows(size_ms, self.end_ms - self.start_ms, self.end_ms))
        }
        if not blocks:
            return None
        results = {output: rows for output, rows in self.results.items() if output[0] in blocks}
        kept = self._replace(blocks=blocks, results=results, rolled=())
        return kept._replace(bands={}, peaks={}) if all(ms for _, ms in blocks.values()) else kept

    def as_json(self) -> list[Any]:
        results = [(output, list(partials.items())) for output, partials in self.results.items()]
        mappings = [list(mapping.items()) for mapping in (self.blocks, self.bands, self.peaks)]
        rest = [*self.stretches, *({"rolled": each.as_json()} for each in self.rolled)]
        return [self.start_ms, self.end_ms, self.covered, self.unread, *mappings, results, *rest]

    @classmethod
    def of_json(cls, data: list[Any]) -> "Coverage":
        start_ms, end_ms, covered, unread, blocks, bands, peaks, results, *rest = data
        return cls(
            start_ms,
            end_ms,
            _blocks(marshal.dumps(blocks, PLAIN_MARSHAL)),
            tuple(covered),
            tuple(unread),
            dict(_tuples(bands)),
            dict(_tuples(peaks)),
            {_tuples(output): _rows(partials) for output, partials in results},
            tuple(Stretch._make(_tuples(each)) for each in rest if isinstance(each, list)),
            tuple(Rolled.of_json(each["rolled"]) for each in rest if "rolled" in each),
        )


Said = tuple[Coverage, Rolled]


@dataclass(eq=False)
class Round:
    """All the batches of one round that ran the same blocks."""

    start_ms: int
    end_ms: int
    blocks: Mapping[BlockKey, tuple[Mode, int]]
    read: np.ndarray  # by index: covered, and the base has all of its tuple, if any came
    batches: list[Coverage] = field(default_factory=list)
    bands: dict[int, Band] = field(default_factory=dict)
    peaks: Peaks = field(default_factory=Peaks)
    stretches: list[Stretch] = field(default_factory=list)  # of all its batches

    def span_of(self, key: BlockKey) -> tuple[int, int]:
        """That it vouches for: the round if the base joins the block, else the windows that end in it."""
        if not (size_ms := self.blocks[key][1]):
            return self.start_ms, self.end_ms
        due = due_windows(size_ms, self.end_ms - self.start_ms, self.end_ms)
        return (due[0], due[-1] + size_ms) if due else (self.end_ms, self.end_ms)


class Rounds:
    def __init__(self, stations: int) -> None:
        self._indexes = stations
        self._rounds: list[Round] = []  # by their ends
        self._vouching: dict[tuple[BlockKey, int, int], list[Round]] = {}  # until there is another
        self.rolled: dict[tuple[BlockKey, int, int], list[Said]] = {}  # by block and window
        self.slices: dict[BlockKey, list[Said]] = {}
        self.bridges: set[int] = set()  # the ids of those that have had any evidence

    @property
    def batches(self) -> list[Coverage]:
        return self.batches_ending_in(-NEVER, NEVER)

    def batches_ending_in(self, after_ms: int, until_ms: int) -> list[Coverage]:
        """Those that vouch for any block, and those of slices."""
        sliced = {id(b): b for own in self.slices.values() for b, _ in own if after_ms < b.end_ms <= until_ms}
        rounds = self._ending_in(after_ms, until_ms)
        return [*(batch for round_ in rounds for batch in round_.batches), *sliced.values()]

    def add(self, coverage: Coverage) -> None:
        self.bridges.update(key[0] for key in coverage.block_keys if key[0] < 0)
        for rolled in coverage.rolled:
            if rolled.is_slice:
                self.slices.setdefault(rolled.key, []).append((coverage, rolled))
            else:
                self.rolled.setdefault(rolled[:3], []).append((coverage, rolled))
        if not coverage.blocks:
            return
        same = (
            r
            for r in self._ending_in(coverage.end_ms - 1, coverage.end_ms)
            if (r.start_ms, r.end_ms, r.blocks) == coverage[:3]
        )
        if (round_ := next(same, None)) is None:
            round_ = Round(*coverage[:3], np.zeros(self._indexes, bool))
            insort(self._rounds, round_, key=_end_of)
            self._vouching = {}
        round_.read[sorted(set(coverage.covered) - set(coverage.unread))] = True
        round_.batches.append(coverage)
        round_.stretches += coverage.stretches
        round_.bands |= coverage.bands
        round_.peaks |= coverage.peaks

    def vouching(self, key: BlockKey, start_ms: int, end_ms: int) -> list[Round]:
        """Those that say something of this block in this span."""
        if (found := self._vouching.get((key, start_ms, end_ms))) is not None:
            return found
        self._vouching[key, start_ms, end_ms] = found = []
        for round_ in self._ending_in(start_ms, NEVER):
            if round_.start_ms >= end_ms + LONGEST_ROUND_MS:
                break
            if key in round_.blocks and max((span := round_.span_of(key))[0], start_ms) < min(
                span[1], end_ms
            ):
                found.append(round_)
        return found

    def forget_before(self, floor_ms: int, panes_ms: int | None = None) -> None:
        """Drops what ends by the floor. If `panes_ms` is given, the rounds go only up to that."""
        panes_ms = floor_ms if panes_ms is None else panes_ms
        del self._rounds[: bisect_right(self._rounds, panes_ms, key=_end_of)]
        self._vouching = {}
        self.rolled = {window: each for window, each in self.rolled.items() if window[2] > floor_ms}
        kept = {key: [s for s in each if s[1].end_ms > floor_ms] for key, each in self.slices.items()}
        self.slices = {key: each for key, each in kept.items() if each}

    def keep_only(self, keys: Collection[BlockKey], start_ms: int, end_ms: int) -> None:
        """Of the rounds that end in that span."""
        within = slice(*(bisect_right(self._rounds, ms, key=_end_of) for ms in (start_ms, end_ms)))
        kept = Rounds(self._indexes)
        for batch in (batch.only(keys) for round_ in self._rounds[within] for batch in round_.batches):
            if batch:
                kept.add(batch)
        self._rounds[within], self._vouching = kept._rounds, {}

    def _ending_in(self, after_ms: int, until_ms: int) -> list[Round]:
        first, last = (bisect_right(self._rounds, ms, key=_end_of) for ms in (after_ms, until_ms))
        return self._rounds[first:last]


def counted(rounds: list[Round], key: BlockKey) -> list[Coverage]:
    """Of the batches for one pane, those whose results count. Flags may be repeated freely. Of partial sums
    that share a source, only the larger counts: one is nearly always a copy of part of the other."""
    chosen, taken = [], set()  # type: ignore[var-annotated]
    for batch in sorted(
        (b for round_ in rounds for b in round_.batches), key=lambda batch: -len(batch.covered)
    ):
        if batch.blocks[key][0] == Mode.FLAGS or taken.isdisjoint(batch.covered):
            chosen.append(batch)
            taken.update(batch.covered)
    return chosen


def counted_stretches(batches: list[Coverage], start_ms: int) -> list[Stretch]:
    """Of the counted batches of the pane that starts then, so that no reading is in two results. In order.

    An empty one counts only if it outlasts the round in which the pane before ended. Stores hold such
    stretches that were worked out for that pane, and say nothing of this one."""
    stretches = sorted(
        each
        for batch in batches
        for each in batch.stretches
        if each.row or each.end_ms > next_multiple(start_ms - 1, batch.end_ms - batch.start_ms)
    )
    if not stretches:
        return []
    covered, chosen = {index for batch in batches for index in batch.covered}, list[Stretch]()
    for stretch in (stretch for stretch in stretches if stretch.node_index not in covered):
        if not chosen or (chosen[-1].node_index, chosen[-1].end_ms) <= stretch[:2]:
            chosen.append(stretch)
    return chosen


def batches_beyond(batches: list[Coverage], others: list[Coverage]) -> Iterator[Coverage]:
    """Those of the others that say something more."""
    keys = {key for other in others for key in other.block_keys}

    def said(batch: Coverage) -> set[tuple]:
        return {
            (key, *batch[:2], batch.covered, batch.stretches) for key in keys.intersection(batch.block_keys)
        }

    known = set[tuple]().union(*map(said, batches))
    for other in others:
        if (news := said(other)) - known:
            known |= news
            yield other


def spans_by_index(stretches: Iterable[Stretch]) -> dict[int, list[tuple[int, int]]]:
    spans = defaultdict[int, list[tuple[int, int]]](list)
    for index, start_ms, end_ms, _ in sorted(stretches):
        spans[index].append((start_ms, end_ms))
    return dict(spans)


def _end_of(round_: Round) -> int:
    return round_.end_ms


def _rows(listed: list) -> Partials:
    return {index: tuple(row) for index, row in listed}


@lru_cache(maxsize=512)
def _blocks(listed: bytes) -> Mapping[BlockKey, tuple[Mode, int]]:
    """Half of a record is these, and all the batches of one plan have the same."""
    return {_tuples(key): (Mode(mode), size_ms) for key, (mode, size_ms) in marshal.loads(listed)}


@lru_cache(maxsize=4_096)
def _shared(listed: bytes) -> Any:
    return _tuples(marshal.loads(listed))


def _tuples(data: Any) -> Any:
    return tuple(map(_tuples, data)) if isinstance(data, list) else data
