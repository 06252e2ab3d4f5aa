"""The evidence for one question about the past: what is at hand, what is lacking, and the answer.

The span is treated as one window, with the same proof as a live one, over evidence of its own: see `recall`.
"""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from meshjoin.base.catalog import Entry
from meshjoin.base.catalog.fleet import RETIRED
from meshjoin.base.evidence.evidence import NO_BLOCK, Evidence
from meshjoin.base.evidence.ledger import Span
from meshjoin.base.evidence.omissions import Omissions, find_omissions
from meshjoin.base.evidence.proof import Unsettled, find_unsettled, missed_by_being_down
from meshjoin.base.evidence.views import View
from meshjoin.base.marks.naming import Lacks
from meshjoin.base.past.recall import IntakeFor, Recall, Saved
from meshjoin.base.repair.needs import Need, Needs
from meshjoin.base.results.answers import PROVISIONAL
from meshjoin.base.results.completeness import Standing
from meshjoin.query.boxes import Readings
from meshjoin.query.join import Join
from meshjoin.query.marks import marks_of
from meshjoin.query.pushdown.marked import weakened
from meshjoin.store.store import Store
from meshjoin.store.tables import Gap
from meshjoin.wire.band import NOTHING


class Finding(NamedTuple):
    """As in a report on a window. Nodes are named by id."""

    rows: Callable[[], pa.Table]  # works them out, on any thread. Raises QueryFailed
    missing: dict[int, str]
    excluded: list[int]
    gaps: list[Gap]
    no_reading: list[int]


def sources_of(entry: Entry) -> np.ndarray:
    """A mask of the stations."""
    nobody = np.zeros(len(entry.deployment.stations), bool)
    return np.logical_or.reduce([nobody, *(join.sources for join in entry.joins)])


def unknown_ms(entry: Entry, store: Store, start_ms: int, end_ms: int) -> np.ndarray:
    """By index: for how much of the span a source may have readings that it can still be asked for."""
    sources = sources_of(entry)
    ledger = Evidence(entry.deployment, Saved(store, end_ms, np.zeros_like(sources)), start_ms).ledger
    total_ms = np.zeros(len(sources), int)
    for index in np.flatnonzero(sources).tolist():
        spans = ledger.unseen(index, start_ms, min(end_ms, entry.left_ms.get(index, end_ms)))
        total_ms[index] = sum(span.end_ms - span.start_ms for span in spans if not span.lost)
    return total_ms


class Inquiry:
    def __init__(self, entry: Entry, store: Store, start_ms: int, end_ms: int, intake_for: IntakeFor) -> None:
        entry = entry.with_leavers(start_ms)
        self._entry, self._span = entry, (start_ms, end_ms)
        self._sources, self._joins, deployment = sources_of(entry), entry.joins, entry.deployment
        self._marks = [each for each in marks_of(deployment) if each.touches(start_ms, end_ms)]
        if self._marks:  # its plan allows only for those that bear on the present
            blocks = entry.query.exact_blocks or entry.query.blocks
            self._joins = tuple(Join(weakened(each, self._marks, deployment), deployment) for each in blocks)
        self.recall = Recall(deployment, store, self._span, self._sources, intake_for)
        self._evidence = self.recall.evidence
        for index, at_ms in entry.left_ms.items():  # in the ledger alone, so it is never saved
            self._evidence.ledger.narrow(index, Span(at_ms, end_ms, NOTHING))

    @property
    def readings_held(self) -> int:
        return len(self._view().readings.ts)

    def needs(self, standing: Standing) -> Needs:
        """Of the sources whose logs could still change the answer."""
        needs: Needs = {}
        view = self._view()
        for join, pairs in self._unsettled(view, standing):
            for index in pairs.wanted.tolist():
                if view.askable[index] and (span := view.span_to_ask_for(index)):
                    # No band settles a source that has lost part of the span, so it must send its readings.
                    joins = frozenset(() if view.has_lost[index] else [join])
                    needs[index] = Need(*span, joins).along_with(needs.get(index))
        return needs

    def finding(self, standing: Standing) -> Finding:
        """From what is at hand, naming one source of each pair that is not settled.

        A summary names each that it waits on: a partner named in its place would lose all its readings."""
        view, joins, is_summary = self._view(), self._joins, self._entry.query.is_summary
        blocks = [(join, view, pairs) for join, pairs in self._unsettled(view, standing)]
        named, was_down = np.zeros((2, len(self._sources)), bool)
        for *_, pairs in blocks:
            wanted = np.isin(np.arange(len(named)), pairs.wanted)
            chosen = pairs.name([named, wanted & ~view.askable, wanted & ~standing.reachable, wanted])
            assert chosen is not None, "every unsettled pair waits on one of its sources"
            named = named | (wanted if is_summary else chosen)
        for join in joins:
            was_down |= missed_by_being_down(join, view)
        causes = np.where(named & view.askable, np.where(standing.severed, "unreachable", "late"), "hole")
        for index, at_ms in self._entry.left_ms.items():
            was_down[index] &= view.ledger.was_down(index, self._span[0], at_ms)
            causes[index] = RETIRED if named[index] else "hole"
        omissions = find_omissions(blocks, named) if is_summary else Omissions()
        excluded, gaps = omissions.by_node(self._entry.deployment.stations)
        nodes = np.array(self._entry.deployment.registry.nodes)
        missing = dict(zip(nodes[named | was_down].tolist(), causes[named | was_down].tolist(), strict=True))
        retired = self._entry.retired_since(self._span[0])
        excluded = tuple(sorted({*excluded, *retired})) if is_summary else ()
        silent = nodes[view.no_reading & self._sources & ~named].tolist()
        lacks = Lacks(missing | dict.fromkeys(retired, RETIRED), excluded, gaps, silent)
        lacks = lacks.with_bad(self._entry, *self._span)
        left_out = {*lacks.excluded, *(gap.node for gap in lacks.gaps)}
        rows = partial(self._rows, omissions.kept(view.readings), left_out)
        return Finding(rows, dict(lacks.missing), [*lacks.excluded], [*lacks.gaps], [*lacks.no_reading])

    def _view(self) -> View:
        return self._evidence.view(NO_BLOCK, *self._span)

    def _unsettled(self, view: View, standing: Standing) -> list[tuple[Join, Unsettled]]:
        """The side that leads in live queries is asked first: its word often spares its partners."""
        reluctance = 1 + standing.is_due + 4 * ~standing.reachable
        return [(join, pairs) for join in self._joins if (pairs := find_unsettled(join, view, reluctance))]

    def _rows(self, readings: Readings, left_out: set[int]) -> pa.Table:
        query, answerer = self._entry.query, self._entry.answerer
        readings = self._entry.in_service(readings)
        if listing := answerer.pair_listing:
            listing.count(readings)  # which refuses more rows than fit
            return listing.to_arrow(listing.rows(readings))
        is_folded = query.over_partials and not self._marks
        rows = answerer.answer(readings, answerer.joins[0].partials(readings) if is_folded else None)
        if query.is_summary:
            return rows.append_column(PROVISIONAL, pa.array(answerer.provisional(rows, left_out), pa.bool_()))
        return rows
