"""Bands of all stations at once, and the search for the widest ones that are safe."""

from collections.abc import Callable, Iterable, Sequence

import numpy as np

from meshjoin.deployment import NARROW_BITS, VALUE_MAX, VALUE_MIN, Deployment, limits_of
from meshjoin.memo import kept_with_first
from meshjoin.query.boxes import Boxes
from meshjoin.query.join import Join
from meshjoin.wire.band import Band

DOUBLINGS = 7  # an edge that has doubled its step this often tries to go all the way
MOST_STEPS = 28  # and one for each bit by which the room is wider than a narrow column
_LACKING = limits_of(NARROW_BITS)  # the bounds of a column that a table does not have

Clashing = Callable[[Boxes], np.ndarray]
"""By index: whether its box is unsafe."""


def unbounded(deployment: Deployment) -> Boxes:
    """No wider than each column is, since a predicate's arithmetic is known to be exact only so far."""
    return Boxes(*(edges.copy() for edges in _unbounded(deployment)))


@kept_with_first()
def _unbounded(deployment: Deployment) -> Boxes:
    return of_bands([limits or (_LACKING,) for limits in deployment.limits], deployment.width)


def empty(shape: tuple[int, ...]) -> Boxes:
    return Boxes(np.full(shape, VALUE_MAX), np.full(shape, VALUE_MIN))


def of_bands(bands: Sequence[Band], width: int) -> Boxes:
    lacking, nothing = (_LACKING,) * width, ((VALUE_MAX, VALUE_MIN),) * width
    rows = [band + lacking[len(band) :] if band else nothing for band in bands]
    edges = np.array(rows, np.int64).reshape(len(rows), width, 2)
    return Boxes(edges[:, :, 0].copy(), edges[:, :, 1].copy())


def band_of(boxes: Boxes, index: int, columns: int) -> Band:
    lo, hi = boxes.lo[index, :columns].tolist(), boxes.hi[index, :columns].tolist()
    return tuple(zip(lo, hi, strict=True)) if lo[0] <= hi[0] else ()


def pick(chosen: np.ndarray, one: Boxes, other: Boxes) -> Boxes:
    return Boxes(np.where(chosen[:, None], one.lo, other.lo), np.where(chosen[:, None], one.hi, other.hi))


def hull(one: Boxes, other: Boxes) -> Boxes:
    return Boxes(np.minimum(one.lo, other.lo), np.maximum(one.hi, other.hi))


def meet(one: Boxes, other: Boxes) -> Boxes:
    return Boxes(np.maximum(one.lo, other.lo), np.minimum(one.hi, other.hi))


def within(inner: Boxes, outer: Boxes) -> np.ndarray:
    return np.logical_and.reduce((outer.lo <= inner.lo) & (inner.hi <= outer.hi), axis=1)


def overlap(one: Boxes, other: Boxes) -> np.ndarray:
    shared = meet(one, other)
    return np.logical_and.reduce(shared.lo <= shared.hi, axis=1)


class Pairs:
    """Some of the station pairs of some queries."""

    def __init__(self, parts: Iterable[tuple[Join, np.ndarray]], stations: int) -> None:
        self._parts = [
            (join, pairs, join.left[pairs], join.right[pairs]) for join, pairs in parts if len(pairs)
        ]
        self._indexes = stations

    @classmethod
    def of(cls, joins: Iterable[Join], stations: int) -> "Pairs":
        return cls(((join, np.arange(len(join.left))) for join in joins), stations)

    def touching(self, chosen: np.ndarray) -> "Pairs":
        parts = ((join, pairs[chosen[left] | chosen[right]]) for join, pairs, left, right in self._parts)
        return Pairs(parts, self._indexes)

    def that_may_match(self, boxes: Boxes) -> "Pairs":
        parts = ((join, pairs[join.may_match(boxes, boxes, pairs)]) for join, pairs, _, _ in self._parts)
        return Pairs(parts, self._indexes)

    def clashing(self, own: Boxes, partners: Boxes | None = None) -> np.ndarray:
        """By index: whether something in its `own` box may match something in a partner's box."""
        found = np.zeros(self._indexes, bool)
        for join, pairs, left, right in self._parts:
            may = join.may_match(own, partners or own, pairs)
            found[left[may]] = True
            found[right[join.may_match(partners, own, pairs) if partners else may]] = True
        return found


def widen(
    boxes: Boxes, movers: np.ndarray, limit: Boxes, clashing: Clashing, first: np.ndarray | None = None
) -> Boxes:
    """Pushes each edge of the movers' boxes outward, up to `limit`, for as long as they do not clash.

    All move together, in steps that start at a box's own width, so two partners share the room
    between them in proportion to how much each is expected to move. A box that clashes steps back,
    which is safe for its partners too, since they were tried against the larger box. Those in `first`
    take turns with the rest, so that neither is blamed for a clash that the other has caused.
    """
    edges = np.stack([boxes.lo, boxes.hi])
    limits, outward = np.stack([limit.lo, limit.hi]), (-1, 1)
    step = np.stack([np.maximum((boxes.hi - boxes.lo) // 2, 1)] * 2) * movers[:, None]
    growing = np.ones(edges.shape, bool)
    groups = (
        [np.flatnonzero(movers)] if first is None else [np.flatnonzero(movers & g) for g in (first, ~first)]
    )
    moves = [(side, column, group) for side, column in np.ndindex(2, edges.shape[2]) for group in groups]
    room_bits = int((limit.hi - limit.lo).max(initial=0)).bit_length()
    for turn in range(MOST_STEPS + max(room_bits - NARROW_BITS, 0)):
        for side, column, group in moves:
            at = (side, group, column)
            room = (limits[at] - edges[at]) * outward[side]
            all_the_way = growing[at] & (turn == DOUBLINGS) & (step[at] > 0)
            leap = np.maximum(np.where(all_the_way, room, np.minimum(step[at], room)), 0)
            if leap.any():
                edges[at] += leap * outward[side]
                failed = clashing(Boxes(edges[0], edges[1]))[group] & (leap > 0)
                edges[at] -= failed * leap * outward[side]
                growing[at] &= ~failed
            step[at] = np.where(growing[at], 2 * leap, leap // 2)
        if not step.any():
            break
    return Boxes(edges[0], edges[1])
