"""Whether a block of a window is complete, and if not, whose readings it lacks.

A pair of sources is *settled* if nothing that either may still be holding back could match anything that the
other has, seen or unseen. A block is complete when all its pairs are. This rests on what has arrived, never
on what was planned, so a plan cannot change an answer.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from meshjoin.base.evidence.views import View
from meshjoin.planner import boxes as box
from meshjoin.query.join import Join


class Unsettled(NamedTuple):
    """The unsettled pairs, and for each whether it waits on its left source, its right, or both."""

    left: np.ndarray
    right: np.ndarray
    waits_on_left: np.ndarray
    waits_on_right: np.ndarray

    @property
    def wanted(self) -> np.ndarray:
        return indexes_in(self.left[self.waits_on_left], self.right[self.waits_on_right])

    def name(self, preferences: Iterable[np.ndarray]) -> np.ndarray | None:
        """A mask of sources that between them stand in every unsettled pair, taken from these masks in turn.
        Within a mask, the source that a pair waits on goes first. None if the masks are not enough."""
        named, left_over = None, np.ones(len(self.left), bool)
        for mask in preferences:
            named = np.zeros(len(mask), bool) if named is None else named
            for on_left, on_right in ((self.waits_on_left, self.waits_on_right), (True, True)):
                for indexes in (self.left[left_over & on_left], self.right[left_over & on_right]):
                    named[indexes] |= mask[indexes]
                left_over &= ~named[self.left] & ~named[self.right]
            if not left_over.any():
                return named
        return None


def find_unsettled(join: Join, view: View, reluctance: np.ndarray) -> Unsettled | None:
    """The pairs that could still match in readings that the base lacks, or None if the window is complete.

    When both of a pair hold readings back, word from one may settle it, and the pair waits on the one that
    has said least or will have to be named anyway: there is no use in waking its partners. `reluctance` ranks
    them, by index."""
    span, unseen, seen = view.span, view.unseen, view.seen
    if len(join.block.tables) == 1:
        indexes = join.left[join.may_match(unseen, unseen, None, span)]
        waits = np.ones(len(indexes), bool)
        return Unsettled(indexes, indexes, waits, waits) if len(indexes) else None
    open_ = join.may_match(unseen, view.either, None, span) | join.may_match(view.either, unseen, None, span)
    # Even where the predicate alone rules a pair out, "complete" is never said of sources nobody heard from.
    unheard = view.unheard[join.left] & view.unheard[join.right]
    pairs = np.flatnonzero(open_ | unheard)
    if not len(pairs):
        return None
    left, right = join.left[pairs], join.right[pairs]
    silence = view.unheard * reluctance + np.int8(64) * ~view.askable
    both = join.may_match(unseen, unseen, pairs, span) | unheard[pairs]
    on_left = join.may_match(unseen, seen, pairs, span) | both & (silence[left] >= silence[right])
    on_right = join.may_match(seen, unseen, pairs, span) | both & (silence[right] >= silence[left])
    waits = on_left | on_right  # the hull of seen and unseen may match where neither does
    return Unsettled(left[waits], right[waits], on_left[waits], on_right[waits]) if waits.any() else None


def wanted_and_partners(join: Join, view: View, pairs: Unsettled) -> np.ndarray:
    """A partner is worth asking only if the source that the pair waits on may yet answer, and what the
    partner holds back could match. If its bounds rule that out, it would only ever repeat them."""
    is_open = (pairs.waits_on_left & view.askable[pairs.left]) | (
        pairs.waits_on_right & view.askable[pairs.right]
    )
    holding = np.union1d(
        join.left[join.may_match(view.unseen, view.either, None, view.span)],
        join.right[join.may_match(view.either, view.unseen, None, view.span)],
    )
    return np.union1d(pairs.wanted, np.intersect1d([pairs.left[is_open], pairs.right[is_open]], holding))


def without_stand_ins(by_block: list[Unsettled], named: np.ndarray) -> np.ndarray:
    """A source may have been named in place of its partner, and the partner later for another pair. Nothing
    more is awaited from the first, so no revision would ever clear it."""
    fewer = np.zeros_like(named)
    for pairs in by_block:
        wanted = pairs.wanted
        fewer[wanted] |= named[wanted]
    for pairs in by_block:
        is_open = ~fewer[pairs.left] & ~fewer[pairs.right]
        for indexes in (pairs.left[is_open], pairs.right[is_open]):
            fewer[indexes] |= named[indexes]
    return fewer


def missed_by_being_down(join: Join, view: View) -> np.ndarray:
    """A mask of the sources that were down for part of the span, and might otherwise have had a match."""
    missed = np.zeros(len(view.was_down), bool)
    if (view.was_down & join.sources).any():
        imagined = box.pick(view.was_down, view.ledger.unbounded, view.either)
        pairs = join.may_match(imagined, imagined, None, view.span)
        missed[join.left[pairs]] = missed[join.right[pairs]] = True
    return missed & view.was_down


def indexes_in(*arrays: np.ndarray) -> np.ndarray:
    """Each once, in order. They may be listed a million times over, so they are counted and not sorted."""
    return np.flatnonzero(np.bincount(np.concatenate([np.zeros(0, int), *arrays])) > 0)
