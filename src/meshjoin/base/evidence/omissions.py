"""What a summary leaves out of the sources that it names, so that the rest of its answer is exact.

The answer is over all the saved readings but those left out. So once they are gone every pair must be
settled, and as little goes as will bring that about. A named source loses, for as long as it is needed:

1. the spans of which nothing is known, such as a gap in its log, or the time since it was cut off;
2. the spans of which only bounds are known;
3. the whole window, if what the base has of it could match what a source that is not named holds back.

Taking readings away can only take matches away, so no pair that was settled becomes unsettled.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import reduce
from typing import NamedTuple

import numpy as np

from meshjoin.base.evidence.proof import Unsettled
from meshjoin.base.evidence.views import Spans, View, merged_spans, outside
from meshjoin.deployment import Station
from meshjoin.net.ports import NEVER
from meshjoin.planner import boxes as box
from meshjoin.query.boxes import Boxes, Readings
from meshjoin.query.join import Join
from meshjoin.store.tables import Gap
from meshjoin.wire.band import NOTHING, Band, hull


class Omissions(NamedTuple):
    """By index."""

    excluded: Sequence[int] = ()  # none of their readings count
    gaps: Mapping[int, Spans] = {}  # of the others: in order, and apart

    def kept(self, readings: Readings) -> Readings:
        """They must be in the order of their stations."""
        return outside(readings, {**self.gaps, **{index: [(0, NEVER)] for index in self.excluded}})

    def joined(self, other: "Omissions") -> "Omissions":
        """All that either leaves out."""
        excluded = {*self.excluded, *other.excluded}
        indexes = {*self.gaps, *other.gaps} - excluded
        gaps = {s: merged_spans([*self.gaps.get(s, ()), *other.gaps.get(s, ())]) for s in indexes}
        return Omissions(sorted(excluded), gaps)

    def by_node(self, stations: Sequence[Station]) -> tuple[tuple[int, ...], tuple[Gap, ...]]:
        """The excluded sources and the gaps, by node ids, as a report gives them."""
        gaps = (Gap(stations[index].node, *span) for index, spans in self.gaps.items() for span in spans)
        return tuple(sorted(stations[index].node for index in self.excluded)), tuple(sorted(gaps))


def find_omissions(blocks: Iterable[tuple[Join, View, Unsettled]], named: np.ndarray) -> Omissions:
    """`named` is a mask with one source of every unsettled pair."""
    left_out, excluded = defaultdict[int, Spans](list), set[int]()
    for join, view, pairs in blocks:
        unseen = Boxes(view.unseen.lo.copy(), view.unseen.hi.copy())
        involved = np.union1d(pairs.left, pairs.right)
        for index in involved[named[involved]].tolist():
            is_unknown = view.ledger.anything[index].__eq__
            left_out[index] += _leave_out(view, index, is_unknown, unseen)
        holding, _ = _in_doubt(join, view, unseen, named)
        for index in holding[named[holding]].tolist():
            left_out[index] += _leave_out(view, index, lambda _: True, unseen)
        _, matched = _in_doubt(join, view, unseen, named)
        excluded.update(matched[named[matched]].tolist())
        excluded.update(index for index, spans in left_out.items() if merged_spans(spans) == [view.span])
    gaps = {
        index: merged_spans(spans) for index, spans in left_out.items() if spans and index not in excluded
    }
    return Omissions(sorted(excluded), gaps)


def _leave_out(view: View, index: int, is_left_out: Callable[[Band], bool], unseen: Boxes) -> Spans:
    """Returns those of the spans that it lacks, and narrows `unseen` to the others."""
    lacking = view.lacking(index)
    rest = reduce(hull, (span.unseen for span in lacking if not is_left_out(span.unseen)), NOTHING)
    unseen.lo[[index]], unseen.hi[[index]] = box.of_bands([rest], unseen.lo.shape[1])
    return [span[:2] for span in lacking if is_left_out(span.unseen)]


def _in_doubt(join: Join, view: View, unseen: Boxes, named: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Of the pairs with a named source: the stations whose unseen readings could match, and those whose
    seen readings they could match."""
    pairs = np.flatnonzero(named[join.left] | named[join.right])
    left, right = join.left[pairs], join.right[pairs]
    both = join.may_match(unseen, unseen, pairs, view.span)
    if len(join.block.tables) == 1:
        return left[both], left[:0]
    on_left = join.may_match(unseen, view.seen, pairs, view.span)
    on_right = join.may_match(view.seen, unseen, pairs, view.span)
    return np.union1d(left[both | on_left], right[both | on_right]), np.union1d(
        left[on_right], right[on_left]
    )
