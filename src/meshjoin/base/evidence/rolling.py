"""What digests prove of one window of one rolling join.

A source is *known* if a batch that counts covers it, or the ledger has all of it that could pass, or it has
sent its digests by themselves. One of those stands for it in the whole window, so no reading counts twice. A
pair is settled if one batch covers both, or both are known, or either is known to have nothing that passes.

A digest is of the readings outside its source's holes, and comes with those. So holes take no part in the
proof: a report names their source and states them as gaps, unless no partner could have matched anything.

What is salvaged of a hole, or of a source that is not known, is joined with its partners' digests. The mesh
holds those all the way for a source that it has not covered, or that has a long hole.
"""

from collections.abc import Callable, Collection, Mapping, Sequence
from copy import copy
from functools import cached_property, reduce

import numpy as np

from meshjoin.base.evidence.joined import Joined, Sliced, Sorted
from meshjoin.base.evidence.omissions import Omissions
from meshjoin.base.evidence.proof import Unsettled
from meshjoin.base.evidence.rounds import Said
from meshjoin.base.evidence.salvage import Salvage, lost_spans, salvage
from meshjoin.base.evidence.views import Spans, View, merged_spans, of_indexes, outside
from meshjoin.digest import Digest
from meshjoin.planner import boxes as box
from meshjoin.query.boxes import Boxes, Readings
from meshjoin.query.folding import folded
from meshjoin.query.join import Join
from meshjoin.query.logical import Matches, Partials, ends_of
from meshjoin.wire.band import NOTHING, hull
from meshjoin.wire.sections import HOLES


class RollingView:
    """Masks are by index."""

    def __init__(
        self,
        join: Join,
        raw: View,
        evidence: Sequence[Said],
        slices: Sequence[Said],
        filtered: Callable[[], View] | None = None,
        earlier: "RollingView | None" = None,
    ) -> None:
        """`raw` is what the ledger alone says of the window. `filtered` also knows where it lacks only
        readings that fail, as from before the join moved into the mesh.

        It takes the place of an `earlier` view of the window, whose evidence and slices begin these."""
        self._filtered = filtered
        self.join, self.raw, size = join, raw, len(join.sources)
        earlier = earlier if earlier and earlier.join is join else None
        self._sorted: Sorted = earlier._sorted if earlier else Sorted(join)
        self._sorted.follow(evidence)
        batches = self._sorted.batches
        is_same = earlier and earlier._joined.batches == len(batches)
        self._joined: Joined = earlier._joined if earlier and is_same else Joined(join, batches)
        self._sliced: Sliced = earlier._sliced if earlier else Sliced(size, raw.span)
        self._sliced.follow(slices)
        self.covered, self.withheld = self._joined.covered, np.zeros(size, bool)
        self._is_joined, self._parts = self._joined.pairs, tuple(map(dict, self._joined.parts))
        self._barred: Mapping[int, Spans] = {}
        self._logged = np.zeros(size, bool)  # the ledger stands for it
        is_summarised = not isinstance(join.block.result, Matches)
        if is_summarised:
            self._logged = join.sources & ~(self.covered | raw.unheard | self._may_pass(raw.unseen))
        self.known = self.covered | self._logged
        for coverage, rolled in self._sorted.unjoined:
            if not self.known[index := coverage.covered[0]]:
                (self.known if rolled.parts else self.withheld)[index] = True
                self._take(rolled.parts)
        if is_summarised:
            self._take_logs_with_holes()
        self._read_passes: np.ndarray = self._passes_by_readings(earlier)
        self._passes = self._sliced.passes | self._read_passes
        for side, passes in enumerate(self._passes):
            passes[np.fromiter(self._parts[side], int)] = True

    def _passes_by_readings(self, earlier: "RollingView | None") -> np.ndarray:
        """By side. Readings are only ever added, so it looks at those of the sources that have spoken."""
        join, raw, indexes = self.join, self.raw, self.join.indexes
        found = np.zeros((2, len(join.sources)), bool)
        if earlier and earlier.raw.ledger is raw.ledger:
            indexes = np.array(raw.ledger.changed_since(earlier.raw.version, *raw.span), int)
            found[:], indexes = earlier._read_passes, indexes[join.sources[indexes]]
        readings = of_indexes(raw.readings, indexes)
        for side, passes in enumerate(found if len(readings.ts) else ()):
            passes[readings.indexes[join.passing(side, readings)]] = True
        return found

    @cached_property
    def _readings(self) -> Readings:
        """Of those for which the ledger stands."""
        return outside(of_indexes(self.raw.readings, np.flatnonzero(self._logged)), self._gaps)

    def unsettled(self, reluctance: np.ndarray) -> Unsettled | None:
        """As `find_unsettled`."""
        (left, right), is_unknown = self._open_pairs, ~self.known
        rank = reluctance * is_unknown
        on_left = (rank[left] >= rank[right]) | is_unknown[left] & self._passes[1, right]
        on_right = (rank[right] >= rank[left]) | is_unknown[right] & self._passes[0, left]
        return Unsettled(left, right, on_left, on_right) if len(left) else None

    @cached_property
    def holed(self) -> np.ndarray:
        """Those that are known but for holes, in which they might have had a match."""
        left, right, has_hole = self.join.left, self.join.right, self._logged & self.raw.was_down
        has_hole[list(self._parts[HOLES])] = True
        may_pass, might_match = self._passes | ~self.known | has_hole, np.zeros(len(has_hole), bool)
        might_match[left[self._is_joined | may_pass[1, right]]] = True
        might_match[right[self._is_joined | may_pass[0, left]]] = True
        return has_hole & might_match

    def omissions(self, named: np.ndarray) -> Omissions:
        """`named` has one source of every unsettled pair, and none that is covered."""
        (left, right), is_awaited = self._open_pairs, ~(self.known | named)
        gaps = {s: spans for s, spans in self._salvage.gaps.items() if spans and (named[s] or self.holed[s])}
        excluded = {index for index in gaps if gaps[index] == [self.raw.span]}
        excluded.update(left[self._passes[0, left] & is_awaited[right]].tolist())
        excluded.update(right[self._passes[1, right] & is_awaited[left]].tolist())
        return Omissions(sorted(excluded), {s: spans for s, spans in gaps.items() if s not in excluded})

    @cached_property
    def contributing(self) -> np.ndarray:
        """Those whose readings may be in its results. To leave out any of another's changes nothing."""
        left, right, found = self.join.left, self.join.right, np.zeros(len(self.known), bool)
        may_match = self._passes[0, left] & self._passes[1, right] | self._is_joined & any(
            self._joined.results
        )
        found[left[may_match]] = found[right[may_match]] = True
        return found

    @property
    def left_out(self) -> Mapping[int, Spans]:
        """Of its results, whether or not a report need say so."""
        return self._salvage.gaps

    def without(self, gaps: Mapping[int, Spans]) -> "RollingView":
        """Leaves these out too, with each slice that they touch. No part of a window's digest can be."""
        if all(self.left_out.get(index) == spans for index, spans in gaps.items()):
            return self
        view, logged = copy(self), {s: spans for s, spans in gaps.items() if self._logged[s]}
        del view._salvage
        view._barred, view._readings = gaps, outside(self._readings, logged)
        view._gaps = self._gaps | {
            s: merged_spans(spans + self._gaps.get(s, [])) for s, spans in logged.items()
        }
        return view

    def partials(self, excluded: Collection[int]) -> Callable[[], Partials]:
        """What the mesh has worked out, and what it has not joined. Any thread may call the function."""
        join, counts = self.join, ~np.isin(np.arange(len(self.known)), list(excluded))
        is_counted, (more_lefts, more_rights) = counts[join.left] & counts[join.right], self._salvage.digests
        has_more = np.isin(join.left, list(more_lefts)) | np.isin(join.right, list(more_rights))
        readings = self._readings

        def joined() -> Partials:
            lefts, rights = (self._parts[side] | join.digests(side, readings) for side in (0, 1))
            parts = [join.of_digests(lefts, rights, np.flatnonzero(is_counted & ~self._is_joined))]
            for sides in ((more_lefts, rights), (lefts, more_rights), (more_lefts, more_rights)):
                parts.append(join.of_digests(*sides, np.flatnonzero(is_counted & has_more)))
            return folded(join.block, [*self._joined.results, *parts])

        return joined

    def unmatched(self) -> np.ndarray:
        """For a listing: those that are proved to have no match, so that their readings are not needed."""
        left, right, has_hole = self.join.left, self.join.right, self.holed
        may_pass, is_unmatched = self._passes | ~self.known, self.known.copy()
        in_doubt = may_pass[0, left] & may_pass[1, right] & ~(self.known[left] & self.known[right])
        in_doubt |= has_hole[left] | has_hole[right]
        is_unmatched[left[in_doubt]] = is_unmatched[right[in_doubt]] = False
        is_unmatched[[end for pair in self.partials(())() for end in ends_of(pair)]] = False
        return is_unmatched

    def _take(self, parts: Sequence[dict[int, Digest]]) -> None:
        for own, more in zip(self._parts, parts, strict=False):
            own.update(more)

    def _take_logs_with_holes(self) -> None:
        raw = self.raw
        if not (
            indexes := np.flatnonzero(raw.has_lost & self.join.sources & ~self.known & ~raw.unheard).tolist()
        ):
            return
        askable = box.empty(raw.unseen.lo.shape)
        bands = [reduce(hull, (s.unseen for s in raw.lacking(at) if not s.lost), NOTHING) for at in indexes]
        askable.lo[indexes], askable.hi[indexes] = box.of_bands(bands, askable.lo.shape[1])
        for index in np.array(indexes)[~self._may_pass(askable)[indexes]].tolist():
            self._logged[index] = self.known[index] = True
            self._parts[HOLES][index] = tuple((*span[:2], 1) for span in raw.lacking(index) if span.lost)

    def _may_pass(self, boxes: Boxes) -> np.ndarray:
        join, may_pass = self.join, np.zeros(len(self.covered), bool)
        for side, paired in enumerate(join.paired):
            may_pass[join.indexes] |= join.may_pass(side, boxes, join.indexes) & paired[join.indexes]
        return may_pass

    @cached_property
    def _open_pairs(self) -> tuple[np.ndarray, np.ndarray]:
        left, right, may_pass = self.join.left, self.join.right, self._passes | ~self.known
        is_open = may_pass[0, left] & may_pass[1, right] & ~(self.known[left] & self.known[right])
        return left[is_open], right[is_open]

    @cached_property
    def _gaps(self) -> dict[int, Spans]:
        return {s: spans for s in self._parts[HOLES] if (spans := lost_spans(self._parts, s))}

    @cached_property
    def _salvage(self) -> Salvage:
        doubts = {index: spans for index, spans in self._gaps.items() if not self._joined.is_spent[index]}
        doubts |= {s: [self.raw.span] for s in np.union1d(*self._open_pairs).tolist() if not self.known[s]}
        ledger = self._filtered() if doubts and self._filtered else self.raw
        digests, gaps = salvage(self.join, ledger, self._sliced.slices, doubts, self._barred)
        return Salvage(digests, self._gaps | gaps)
