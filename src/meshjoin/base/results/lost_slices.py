"""Asks for the slices of a rolling join that have not reached the base, while their sources still have them.

A slice rides in one round's batch. No window need end then, so no proof would miss it until its source had
been destroyed. A source is asked for:

    every slice, if it would have sent each unasked: it has a predicate of its own, and is never dormant
    otherwise, those before its latest slice with a reading that passes

The second takes in the time before a probe was woken. See journal/decisions/slices.md.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from meshjoin.base.catalog import Entry
from meshjoin.base.evidence.evidence import Evidence
from meshjoin.base.evidence.intake import Running
from meshjoin.base.evidence.ledger import Span
from meshjoin.base.evidence.slices import serves
from meshjoin.base.repair.needs import Need, Needs, gathered
from meshjoin.node.subtotals import LAST_MOMENT_MS
from meshjoin.planner.placement import BlockKey, keyed_blocks
from meshjoin.planner.slices import SLICE_MS, SLICES_IN_A_WINDOW, eager_tables
from meshjoin.query.join import Join
from meshjoin.wire.messages import DIGESTS
from meshjoin.wire.plan import NO_LEAD, Fragment
from meshjoin.wire.sections import HOLES

MOST_DRY_SLICES = 2 * SLICES_IN_A_WINDOW
"""In a window, up to which those from before a source's first are fetched. A day's 288 from every probe would
fill the channel just as a storm begins."""


class _Owed(NamedTuple):
    key: BlockKey
    join: Join
    fragment: Fragment
    ends_ms: range
    held: int  # how many slices the base had


def owes_slices(fragment: Fragment) -> bool:
    """A window of five minutes can lose no more than a longer one does at its end."""
    return bool(fragment.slice_ms) and fragment.window_ms > SLICE_MS


class LostSlices:
    def __init__(self, evidence: Evidence) -> None:
        self._evidence, self._masks = evidence, dict[_Owed, np.ndarray]()

    def needs(
        self, entries: Iterable[Entry], running: Running, until_ms: int, reachable: np.ndarray
    ) -> Needs:
        """Of the slices that have ended by then, in windows that have no report yet."""
        earlier, self._masks = self._masks, {}
        for entry in entries:
            for key, join in zip(keyed_blocks(entry.plan_id, entry.query), entry.joins, strict=True):
                for fragment in filter(owes_slices, running.get(key, ())):
                    first_ms = entry.next_start_ms + fragment.slice_ms
                    first_ms += (fragment.window_ms - first_ms) % fragment.slice_ms
                    ends_ms = range(first_ms, until_ms + 1, fragment.slice_ms)
                    owed = _Owed(key, join, fragment, ends_ms, len(self._evidence.slices(key)))
                    self._masks[owed] = earlier[owed] if owed in earlier else self._lacking(owed)
        found = [
            (index, need)
            for owed, mask in self._masks.items()
            for index in np.flatnonzero(mask.any(axis=0) & reachable).tolist()
            if (need := self._need(owed, index, mask[:, index]))
        ]
        # To ask for both at once would fetch the readings of all the time between.
        return dict(found) | gathered(each for each in found if each[1].asks == DIGESTS)

    def _lacking(self, owed: _Owed) -> np.ndarray:
        """A mask by slice and station."""
        key, join, fragment, ends_ms, _ = owed
        is_held, passes = np.zeros((2, len(ends_ms), len(join.sources)), bool)
        for coverage, each in self._evidence.slices(key):
            if each.end_ms in ends_ms and each.end_ms - each.start_ms == ends_ms.step:
                held = [index for index in coverage.covered if serves(each, join, index)]
                is_held[at := ends_ms.index(each.end_ms), held] = True
                passes[at, [index for part in each.parts[:HOLES] for index in part]] = True
        is_owed = np.logical_or.accumulate(passes[::-1])[::-1]
        if fragment.window_ms > MOST_DRY_SLICES * fragment.slice_ms:
            is_owed &= np.logical_or.accumulate(passes)
        for side, table in enumerate(join.block.tables):
            if table in eager_tables(join.block) and fragment.lead in (side, NO_LEAD):
                is_owed |= join.paired[side]
        return is_owed & join.sources & ~is_held

    def _need(self, owed: _Owed, index: int, is_lacking: np.ndarray) -> Need | None:
        """For its newest run of them, unless the ledger has all that the source could say of those."""
        slice_ms, ends_ms = owed.ends_ms.step, np.array(owed.ends_ms)[is_lacking]
        is_unseen = np.zeros(len(ends_ms), bool)
        for span in self._askable(index, int(ends_ms[0]) - slice_ms, int(ends_ms[-1])):
            is_unseen |= (span.start_ms < ends_ms) & (ends_ms - slice_ms < span.end_ms)
        if not (wanted_ms := set(ends_ms[is_unseen].tolist())):
            return None
        first_ms = last_ms = max(wanted_ms)
        own = self._evidence.unjoined_digests(owed.key, (last_ms - owed.fragment.window_ms, last_ms))
        if any(coverage.covered == (index,) for coverage, _ in own):  # it has had to withhold that one
            return Need(*self._askable(index, last_ms - slice_ms, last_ms)[-1][:2], frozenset())
        while first_ms - slice_ms in wanted_ms:
            first_ms -= slice_ms
        return Need(first_ms - LAST_MOMENT_MS, last_ms, frozenset(), DIGESTS)

    def _askable(self, index: int, start_ms: int, end_ms: int) -> list[Span]:
        return [span for span in self._evidence.ledger.unseen(index, start_ms, end_ms) if not span.lost]
