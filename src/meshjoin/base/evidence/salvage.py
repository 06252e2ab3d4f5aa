"""What the base has of a source in the parts of a rolling window that the source cannot speak for: all of it
if it is cut off, and else the holes in its log.

Each moment is taken from one slice, or else from the ledger, or is left as a gap. So no reading counts twice.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from meshjoin.base.evidence.rounds import Rolled, Said
from meshjoin.base.evidence.slices import digest_in, serves
from meshjoin.base.evidence.views import Spans, View, merged_spans, of_indexes, outside
from meshjoin.digest import Digest, Row
from meshjoin.query.join import Join
from meshjoin.wire.sections import HOLES


class Salvage(NamedTuple):
    """By index."""

    digests: list[dict[int, Digest]]  # of each side
    gaps: dict[int, Spans]  # that are left


def salvage(
    join: Join, raw: View, slices: Sequence[Said], doubts: Mapping[int, Spans], barred: Mapping[int, Spans]
) -> Salvage:
    """`raw` is the ledger's view of the window, and `doubts` are those parts. Nothing `barred` is used."""
    offered = defaultdict[int, list[Rolled]](list)
    for coverage, each in slices if doubts else ():
        for index in doubts.keys() & coverage.covered:
            offered[index] += [each] * serves(each, join, index)
    rows, gaps, unused = [defaultdict[int, list[Row]](list) for _ in join.forms], {}, {}
    for index, rest in doubts.items():
        holes: Spans = []
        bars = barred.get(index, [])
        for each in sorted(offered[index], key=lambda each: _length_ms(lost_spans(each.parts, index))):
            span, lost = (each.start_ms, each.end_ms), lost_spans(each.parts, index)
            held = _without([span], lost)
            if held and not _without([span], rest) and _without(held, bars) == held:
                rest, holes = _without(rest, [span]), holes + lost
                for side, own in enumerate(rows):
                    own[index] += digest_in(each, join, side, index)
        logged = _without(rest, [span[:2] for span in raw.lacking(index)] + bars)
        gaps[index] = merged_spans(holes + _without(rest, logged))
        unused[index] = _without([raw.span], logged)
    readings = outside(of_indexes(raw.readings, np.array(sorted(doubts), int)), unused)
    for side, own in enumerate(rows):
        for index, digest in join.digests(side, readings).items():
            own[index] += digest
    by_side = zip(join.forms, rows, strict=True)
    return Salvage([{s: form.added_up(own[s]) for s in own if own[s]} for form, own in by_side], gaps)


def lost_spans(parts: Sequence[Mapping[int, Digest]], index: int) -> Spans:
    """Its holes that may have held readings. A pause held none."""
    return merged_spans([(row[0], row[1]) for row in parts[HOLES].get(index, ()) if row[2]])


def _length_ms(spans: Spans) -> int:
    return sum(end_ms - start_ms for start_ms, end_ms in spans)


def _without(spans: Spans, others: Spans) -> Spans:
    for from_ms, until_ms in others:
        ends = (((start, min(end, from_ms)), (max(start, until_ms), end)) for start, end in spans)
        spans = [span for both in ends for span in both if span[0] < span[1]]
    return spans
