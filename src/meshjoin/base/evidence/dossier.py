"""All the evidence in one place: the ledger and the rounds, and what follows from them for a block.

Evidence is saved in the transaction that publishes the reports that rest on it. What is not saved when the
base stops is only asked for again.
"""

import json
import zlib
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from typing import NamedTuple, Protocol

import numpy as np

from meshjoin.base.evidence.ledger import Ledger, Span
from meshjoin.base.evidence.rounds import Coverage, Round, Rounds, counted
from meshjoin.base.evidence.views import SpanView, View, Voucher
from meshjoin.base.results.publisher import Evidence
from meshjoin.deployment import Deployment
from meshjoin.node.join import add_row
from meshjoin.planner.placement import BlockKey
from meshjoin.query.boxes import Readings
from meshjoin.query.join import Join
from meshjoin.query.logical import Flags, Partials, Totals
from meshjoin.wire.band import NOTHING
from meshjoin.wire.digest import Bag
from meshjoin.wire.plan import Mode
from meshjoin.wire.series import Reading

CACHED_VIEWS = 96

_Unjoined = tuple[Readings, np.ndarray | None]  # and which of the block's pairs to join, if not all


class _Pane(NamedTuple):
    """A span for which the mesh has worked out a block's flags or totals."""

    start_ms: int
    end_ms: int
    batches: list[Coverage]


class Saved(Protocol):
    """The store, or a part of it."""

    def readings_since(self, since_ms: int, width: int) -> Iterator[np.ndarray]: ...

    def evidence_since(self, since_ms: int) -> Iterator[bytes]: ...


class Dossier:
    def __init__(self, deployment: Deployment, store: Saved, floor_ms: int) -> None:
        self._deployment, self._store, self._size = deployment, store, len(deployment.stations)
        self._new_readings: list[tuple[int, ...]] = []
        self._new_spans: list[tuple[int, Span]] = []
        self._new_batches: list[Coverage] = []
        self.version = 0
        self.changed_at = np.zeros(self._size, int)  # by station: the version that last said anything of it
        self._spans: dict[tuple[int, int], SpanView] = {}
        self._restore(floor_ms)

    def narrow(self, station: int, span: Span) -> None:
        if span.end_ms <= self.ledger.floor_ms:
            return
        self.ledger.narrow(station, span)
        self._new_spans.append((station, span._replace(start_ms=max(span.start_ms, self.ledger.floor_ms))))
        self._touch(station)

    def add_readings(self, station: int, start_ms: int, end_ms: int, readings: Sequence[Reading]) -> None:
        """These are all that the source took in the span."""
        self._new_readings += self.ledger.add_readings(station, readings)
        self.narrow(station, Span(start_ms, end_ms, NOTHING))

    def add_batch(self, coverage: Coverage) -> None:
        self._rounds.add(coverage)
        self._new_batches.append(coverage)
        self._touch(list(coverage.covered))

    def view(self, key: BlockKey, start_ms: int, end_ms: int) -> View:
        rounds = self._rounds.vouching(key, start_ms, end_ms)
        # Blocks that ran in the same way share a view, unless it rests on their own digests.
        ways = [(round_, round_.blocks[key], round_.spans_of(key, start_ms, end_ms)) for round_ in rounds]
        kinds = tuple(
            (
                round_,
                key if ran.has_digests else ran.mode if ran.mode != Mode.MATCHES else Mode.FILTER,
                *spans,
            )
            for round_, ran, spans in ways
        )
        if (start_ms, end_ms, kinds) not in self._views:
            if len(self._views) >= CACHED_VIEWS:
                self._views.clear()
            vouchers, digests = [], dict[int, Bag]()
            for round_, ran, spans in ways:
                if ran.mode == Mode.MATCHES and ran.has_digests:
                    vouchers += [self._unmatched(batch, key, *spans[0]) for batch in round_.batches]
                elif ran.mode <= Mode.MATCHES:
                    vouchers.append(
                        Voucher(*spans[0], round_.read, round_.bands if ran.mode == Mode.BAND else {})
                    )
            for pane in self._panes(key, rounds, start_ms, end_ms):
                vouchers.append(
                    Voucher(*pane[:2], self._mask(s for b in pane.batches for s in b.covered), {})
                )
                for batch in pane.batches:
                    digests |= batch.digests.get((key, pane.start_ms), {})
            self._views[start_ms, end_ms, kinds] = View(self._span_view(start_ms, end_ms), vouchers, digests)
        return self._views[start_ms, end_ms, kinds]

    def due_round(self, key: BlockKey, end_ms: int) -> tuple[tuple[int, int], set[int]] | None:
        """If the mesh joins the block by digests: the round in which a window that ends then is due, and the
        stations whose batch of that round has come."""
        span = self._rounds.digesting(key, end_ms)
        return span and (span, self._rounds.covered(span[1]))

    def covered(self, end_ms: int) -> set[int]:
        """The stations that are in any batch of the round that ended then."""
        return self._rounds.covered(end_ms)

    def merged(self, key: BlockKey, start_ms: int, end_ms: int) -> np.ndarray:
        """A mask of the sources that cannot be left out, as the mesh merged their readings with others'."""
        panes = self._panes(key, self._rounds.vouching(key, start_ms, end_ms), start_ms, end_ms)
        # Shorter panes keep each source apart.
        whole = (pane for pane in panes if pane[:2] == (start_ms, end_ms))
        return self._mask(station for pane in whole for batch in pane.batches for station in batch.covered)

    def partials(
        self, key: BlockKey, join: Join, start_ms: int, end_ms: int, excluded: Collection[int]
    ) -> Callable[[], Partials]:
        """What the mesh has worked out, and from the readings, the pairs that no batch has joined.

        The evidence is taken now. The joining is left to the function, which any thread may call."""
        readings, unjoined = self.view(key, start_ms, end_ms).readings, list[_Unjoined]()
        parts: list[Mapping[int, tuple[int, ...]]] = []
        is_left_over = ~np.isin(readings.station, list(excluded))
        for pane in self._panes(key, self._rounds.vouching(key, start_ms, end_ms), start_ms, end_ms):
            batch_of = np.full(self._size, -1)
            for number, batch in reversed(list(enumerate(pane.batches))):
                if not batch.blocks[key].is_at_base:
                    batch_of[list(batch.covered)] = number
                found = batch.results.get((key, pane.start_ms), {})
                is_by_source = pane[:2] != (start_ms, end_ms)
                parts.append({s: row for s, row in found.items() if not (is_by_source and s in excluded)})
            inside = is_left_over & (pane.start_ms <= readings.ts) & (readings.ts < pane.end_ms)
            apart = np.flatnonzero((batch_of[join.left] != batch_of[join.right]) | (batch_of[join.left] < 0))
            unjoined.append((Readings(*(column[inside] for column in readings)), apart))
            is_left_over &= ~inside
        unjoined.append((Readings(*(column[is_left_over] for column in readings)), None))
        return lambda: _folded(join, [*parts, *(join.partials(*each) for each in unjoined)])

    def unsaved(self) -> Evidence:
        """Once it has been committed, say so with `mark_saved`."""
        rows = np.array(self._new_readings, np.int64).reshape(-1, 2 + self._deployment.width)
        ends_ms = [span.end_ms for _, span in self._new_spans] + [batch.end_ms for batch in self._new_batches]
        record = json.dumps([self._new_spans, [batch.as_json() for batch in self._new_batches]]).encode()
        records = ((max(ends_ms), zlib.compress(record, 1)),) if ends_ms else ()
        return Evidence(Readings(rows[:, 0], rows[:, 1], rows[:, 2:]), records, self.ledger.floor_ms)

    def mark_saved(self) -> None:
        self._new_readings, self._new_spans, self._new_batches = [], [], []

    def forget_before(self, floor_ms: int) -> None:
        """No open window starts before this. A query that had to wait for the base can move it back."""
        if floor_ms < self.ledger.floor_ms:
            self._restore(floor_ms)
        self.ledger.forget_before(floor_ms)
        self._rounds.forget_before(floor_ms)
        self._spans = {span: view for span, view in self._spans.items() if span[0] >= floor_ms}
        self._views.clear()

    def _panes(self, key: BlockKey, rounds: list[Round], start_ms: int, end_ms: int) -> list[_Pane]:
        rounds_of: dict[tuple[int, int], list[Round]] = {}
        for round_ in rounds:
            if round_.blocks[key].mode >= Mode.FLAGS:
                for span in round_.spans_of(key, start_ms, end_ms):
                    rounds_of.setdefault(span, []).append(round_)
        return [_Pane(*span, counted(each, key)) for span, each in rounds_of.items()]

    def _unmatched(self, batch: Coverage, key: BlockKey, start_ms: int, end_ms: int) -> Voucher:
        """For a listing that was joined by digests. A source that matched still owes its readings, and one
        that has yet to meet all its partners is known only to lie within the bounds of its digest."""
        matched = batch.results.get((key, start_ms), {})
        sources = self._mask(station for station in batch.covered if station not in matched)
        return Voucher(start_ms, end_ms, sources, batch.bounds.get((key, start_ms), {}))

    def _span_view(self, start_ms: int, end_ms: int) -> SpanView:
        if (start_ms, end_ms) not in self._spans:
            if len(self._spans) >= CACHED_VIEWS:
                del self._spans[next(iter(self._spans))]
            self._spans[start_ms, end_ms] = SpanView(self.ledger, start_ms, end_ms, self._deployment.width)
        return self._spans[start_ms, end_ms].refresh()

    def _mask(self, stations: object) -> np.ndarray:
        mask = np.zeros(self._size, bool)
        mask[list(stations)] = True  # type: ignore[call-overload]
        return mask

    def _touch(self, stations: int | list[int]) -> None:
        self.version += 1
        self.changed_at[stations] = self.version
        if self._views:
            self._views.clear()

    def _restore(self, floor_ms: int) -> None:
        self.ledger, self._rounds = Ledger(self._deployment, floor_ms), Rounds(self._size)
        self._spans = {}
        self._views: dict[tuple, View] = {}
        chunks = [chunk.tolist() for chunk in self._store.readings_since(floor_ms, self._deployment.width)]
        for station, ts, *values in (row for chunk in (*chunks, self._new_readings) for row in chunk):
            self.ledger.add_readings(station, [(ts, tuple(values))])
        for record in self._store.evidence_since(floor_ms):
            spans, batches = unpack_evidence(record)
            for station, span in spans:
                self.ledger.narrow(station, span)
            for batch in batches:
                self._rounds.add(batch)
        for station, span in self._new_spans:
            self.ledger.narrow(station, span)
        for coverage in self._new_batches:
            self._rounds.add(coverage)
        self._touch(list(range(self._size)))


def unpack_evidence(record: bytes) -> tuple[list[tuple[int, Span]], list[Coverage]]:
    """One of the records that `Dossier.unsaved` gives: spans, each with its station, and batches."""
    spans, batches = json.loads(zlib.decompress(record))
    return [
        (station, Span(start_ms, end_ms, tuple(map(tuple, unseen)), *marks))
        for station, (start_ms, end_ms, unseen, *marks) in spans
    ], [Coverage.of_json(batch) for batch in batches]


def _folded(join: Join, parts: Sequence[Partials]) -> Partials:
    result, partials = join.block.result, dict[int, tuple[int, ...]]()
    folds = [term.fold for term in result.terms] if isinstance(result, Totals) else []
    for station, row in (item for part in parts for item in part.items()):
        add_row(partials, station, row, folds)
    return dict.fromkeys(partials, (1,)) if isinstance(result, Flags) else partials
