"""All the evidence in one place: the ledger and the rounds, and what follows from them for a block.

Evidence is saved before the reports that rest on it, and after each round that ends no window. What is not
saved when the base stops is asked for again.

Memory holds all the evidence from a floor on, and perhaps one older span, recalled from the store.
No window is judged in the time between, but for long totals, which have their `panes`.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import chain
from typing import NamedTuple, Protocol

import numpy as np

from meshjoin.base.catalog import Entry
from meshjoin.base.evidence.bridges import bridge_id, bridge_of
from meshjoin.base.evidence.heirs import Bequest, Heirs
from meshjoin.base.evidence.ledger import Ledger, Span
from meshjoin.base.evidence.news import News
from meshjoin.base.evidence.omissions import Omissions
from meshjoin.base.evidence.panes import (
    LongTotal,
    Pane,
    SavedPanes,
    ThinView,
    panes_of,
    thin,
)
from meshjoin.base.evidence.records import Draft, unpacked
from meshjoin.base.evidence.rolling import RollingView
from meshjoin.base.evidence.rounds import (
    Coverage,
    Round,
    Rounds,
    Said,
    batches_beyond,
    spans_by_index,
)
from meshjoin.base.evidence.stand_ins import StandIns, pieces_of, uncut
from meshjoin.base.evidence.views import Spans, SpanView, View, Voucher, outside
from meshjoin.base.garbage import no_collections
from meshjoin.base.results.publisher import UnsavedEvidence
from meshjoin.deployment import Deployment
from meshjoin.net.ports import NEVER
from meshjoin.planner.placement import BlockKey, keyed_blocks
from meshjoin.query.boxes import Readings
from meshjoin.query.folding import folded
from meshjoin.query.join import Join
from meshjoin.query.logical import Partials, Totals
from meshjoin.query.windowing import HOUR_MS
from meshjoin.store.store import Store
from meshjoin.store.tables import Floor
from meshjoin.wire.band import NOTHING
from meshjoin.wire.model import Reading
from meshjoin.wire.plan import Mode

CACHED_SPANS, CACHED_VIEWS = 96, 400  # so that windows which are judged together still have theirs to publish
NO_BLOCK: BlockKey = (0, -1, "")  # no batch vouches for it, so its view is the ledger's alone

_Unjoined = tuple[Readings, np.ndarray | None]  # and which of the block's pairs to join, if not all
Fetched = Callable[[int, int, int], Iterable[np.ndarray]]  # chunks of readings, by span and width


class Saved(Protocol):
    """The store, or a part of it."""

    def readings_since(self, since_ms: int, width: int, until_ms: int) -> Iterator[np.ndarray]: ...

    def evidence_since(self, since_ms: int, until_ms: int) -> Iterator[bytes]: ...

    def recalled_evidence(self, start_ms: int, end_ms: int) -> Iterator[bytes]: ...

    @property
    def floor(self) -> Floor: ...


class Loan(NamedTuple):
    """What some sources have said of themselves for one block, which holds for their pairs in another."""

    key: BlockKey
    indexes: frozenset[int]


class Evidence:
    def __init__(
        self, deployment: Deployment, store: Saved, floor_ms: int, fetched: Fetched = lambda *_: ()
    ) -> None:
        """`fetched` gives the readings that questions have saved apart."""
        self._fetched = fetched
        self._deployment, self._store, self._size = deployment, store, len(deployment.stations)
        self._new_readings: list[tuple[int, ...]] = []
        self._new_spans: list[tuple[int, Span]] = []
        self._new_batches: list[Coverage] = []
        self._draft = Draft()
        self.news, self._heirs = News(self._size), Heirs()
        self.has_spoken = np.zeros(self._size, bool)
        """By index: set by any word, even of a time that is not in memory. Whoever reads it clears it."""
        self.last_word_ms = np.zeros(self._size, int)
        """By index: the end of the latest span that it has said anything of, in or since what was read."""
        self._spans: dict[tuple[int, int], SpanView] = {}
        self._floor_ms = self._thinned_ms = floor_ms
        self._recalled: tuple[int, int] | None = None
        self.long_totals: list[LongTotal] = []
        self._in_memory: list[LongTotal] = []
        self._restore(floor_ms)

    def narrow(self, index: int, span: Span) -> None:
        self.has_spoken[index] = True
        self.last_word_ms[index] = max(self.last_word_ms[index], span.end_ms)
        if span.end_ms <= self.ledger.floor_ms:
            return
        self.ledger.narrow(index, span)
        self._new_spans.append((index, span._replace(start_ms=max(span.start_ms, self.ledger.floor_ms))))
        self.news.note(index, span.start_ms, span.end_ms)

    def add_readings(self, index: int, start_ms: int, end_ms: int, readings: Sequence[Reading]) -> None:
        """These are all that the source took in the span."""
        self._new_readings += self.ledger.add_readings(index, readings)
        self.narrow(index, Span(start_ms, end_ms, NOTHING))

    def add_tuple(self, index: int, start_ms: int, end_ms: int, readings: Sequence[Reading]) -> None:
        """The same from a batch. That is saved however old it is, so its readings must be too."""
        if start_ms < (until_ms := min(end_ms, self.ledger.floor_ms)):
            padding = (0,) * (self._deployment.width - self.ledger.columns[index])
            self._new_readings += [(index, ts, *values, *padding) for ts, values in readings if ts < until_ms]
            self._new_spans.append((index, Span(start_ms, until_ms, NOTHING)))
        self.add_readings(index, start_ms, end_ms, readings)

    def bequeath(self, versions: Sequence[Entry]) -> None:
        """The batches that it has, unless an earlier life has done that, and those that follow."""
        self._inherit(self._heirs.follow(versions))

    def _inherit(self, bequests: Sequence[Bequest], after_ms: int = 0, until_ms: int = NEVER) -> None:
        after_ms = max(after_ms, min((each.after_ms for each in bequests), default=NEVER))
        batches = self._rounds.batches_ending_in(after_ms, until_ms)
        heirs = (self._heirs.of(b, [each for each in bequests if each.after_ms < b.end_ms]) for b in batches)
        for heir in batches_beyond(batches, list(chain.from_iterable(heirs))):
            self._add_batch(heir)

    def keep_panes(self, store: Store, totals: list[LongTotal]) -> None:
        """From now on for just these. What is not in memory is brought back. Raises StoreError."""
        for _ in self.reading_panes(store, totals):
            pass

    def reading_panes(self, store: Store, totals: list[LongTotal]) -> Iterator[None]:
        """The same, a piece at a time."""
        self.long_totals = totals
        if new := [total for total in totals if not any(old.holds(total) for old in self._in_memory)]:
            keys = {key for total in new for key in (total.key, *self._heirs.forebears(total.key))}
            yield from (saved := SavedPanes(store, new)).read(keys, self._floor_ms)
            fetched = list(self._fetched(*saved.span, self._deployment.width))
            for batch in batches_beyond(self._rounds.batches, saved.batches):
                self._rounds.add(batch)
            self._inherit([each for each in self._heirs.bequests if each.key in keys])
            yield from saved.load_ledger(self.ledger, self._rounds)
            self._adopt(fetched)
            self.news.note(list(range(self._size)), *saved.span)
            self._forget_views()
        self._in_memory = totals

    def add_batch(self, coverage: Coverage) -> None:
        self.has_spoken[list(coverage.covered)] = True
        for each in (coverage, *self._heirs.of(coverage)):
            self._add_batch(each)

    def _file(self, coverage: Coverage) -> list[int]:
        """Returns the stations that it speaks of."""
        self._rounds.add(coverage)
        indexes = [*coverage.covered, *(stretch.node_index for stretch in coverage.stretches)]
        np.maximum.at(self.last_word_ms, np.array(indexes, int), coverage.end_ms)
        return indexes

    def _add_batch(self, coverage: Coverage) -> None:
        indexes = self._file(coverage)
        self._new_batches.append(coverage)
        self._draft.follow(self._new_spans, self._new_batches)
        longest_ms = max((size_ms for _, size_ms in coverage.blocks.values()), default=0)
        self.news.note(indexes, coverage.start_ms - longest_ms, coverage.end_ms)

    def version_for(self, entry: Entry, start_ms: int, end_ms: int) -> Entry:
        """By which that window is proved and answered: its bridge, if that has panes or slices of it."""
        if bridge_id(entry) in self._rounds.bridges and (bridge := bridge_of(entry, start_ms)):
            [key] = keyed_blocks(bridge.plan_id, bridge.query)
            has_slices = any(start_ms <= each.start_ms < end_ms for _, each in self.slices(key))
            if has_slices or self.panes(key, start_ms, end_ms):
                return bridge
        return entry

    def view(self, key: BlockKey, start_ms: int, end_ms: int, loan: Loan | None = None) -> View:
        rounds = [] if key == NO_BLOCK else uncut(key, self._rounds.vouching(key, start_ms, end_ms))
        # Blocks that ran in the same way share a view. A long total's has only its own sources' readings.
        own = key if any(total.key == key for total in self.long_totals) else None
        kinds = tuple(
            (round_, mode if mode == Mode.BAND or mode >= Mode.FLAGS else None, round_.span_of(key))
            for round_ in rounds
            for mode, _ in [round_.blocks[key]]
        )
        version, earlier = self._views.get(kind := (start_ms, end_ms, kinds, own, loan), (-1, None))
        if not earlier or version != self.news.version:
            if not earlier and len(self._views) >= CACHED_VIEWS:
                self._forget_views()
            vouchers = [
                Voucher(*span, round_.read, round_.bands if mode else {})
                for round_, mode, span in kinds
                if mode in (None, Mode.BAND)
            ]
            panes = panes_of(key, rounds, start_ms, end_ms)
            for pane in panes:
                vouchers.append(
                    Voucher(*pane[:2], self._mask(s for b in pane.batches for s in b.covered), {})
                )
            for round_ in (lent := self._lent(key, start_ms, end_ms, loan)):
                bands = round_.bands if round_.blocks[key][0] == Mode.BAND else {}
                vouchers.append(Voucher(*round_.span_of(key), round_.read, bands))
            stand_ins = self._stand_ins(key, rounds + lent, panes, (start_ms, end_ms))
            summed = spans_by_index(stretch for pane in panes for stretch in pane.stretches)
            since = (earlier, self.news.changed_at > version) if earlier and not own else None
            view = View(self._span_view(start_ms, end_ms, key), vouchers, stand_ins, summed, since)
            self._views[kind] = self.news.version, view
        return self._views[kind][1]

    def _stand_ins(
        self, key: BlockKey, rounds: list[Round], panes: list[Pane], span: tuple[int, int]
    ) -> StandIns:
        return StandIns(pieces_of(key, rounds, (pane[:3] for pane in panes)), span, self._deployment.width)

    def _lent(self, key: BlockKey, start_ms: int, end_ms: int, loan: Loan | None) -> list[Round]:
        """The loan's rounds, as if they were this block's. A round in which the mesh joined is no one
        source's word."""
        if not loan:
            return []
        indexes, mask = loan.indexes, self._mask(loan.indexes)
        return [
            Round(
                *each.span_of(loan.key),
                {key: ran},
                each.read & mask,
                bands={s: each.bands[s] for s in indexes if s in each.bands},
                peaks=each.peaks,
            )
            for each in self._rounds.vouching(loan.key, start_ms, end_ms)
            if not (ran := each.blocks[loan.key])[1]
        ]

    def rolling_view(
        self, key: BlockKey, join: Join, span: tuple[int, int], is_likely: bool
    ) -> RollingView | None:
        """None if the window is to be proved from readings. Either way is sound, so this only spares
        fetching.

        It goes by how the block ran as the window ended. `is_likely` serves where no batch shows that."""
        evidence = self._rounds.rolled.get((key, *span), [])
        is_unjoined = key[0] not in self._rounds.bridges and all(each.results is None for _, each in evidence)
        if is_unjoined and (not (evidence or is_likely) or self._rounds.vouching(key, span[1] - 1, span[1])):
            return None
        raw = self.view(NO_BLOCK, *span)
        if (kept := self._rolling.get((key, span))) is None or (kept.join, kept.raw) != (join, raw):
            if not kept and len(self._rolling) >= CACHED_VIEWS:
                self._rolling.clear()
            filtered = partial(self._filtered, key, span)
            kept = self._rolling[key, span] = RollingView(
                join, raw, evidence, self.slices(key), filtered, kept
            )
        return kept

    def _filtered(self, key: BlockKey, span: tuple[int, int]) -> View:
        """The ledger, with the rounds in which the base joined the block, and got all that passed."""
        vouchers = [
            Voucher(*each.span_of(key), each.read & ~self._mask(each.peaks), {})
            for each in self._rounds.vouching(key, *span)
            if each.blocks[key][0] == Mode.FILTER
        ]
        return View(self._span_view(*span), vouchers) if vouchers else self.view(NO_BLOCK, *span)

    def slices(self, key: BlockKey) -> list[Said]:
        return self._rounds.slices.get(key, [])

    def unjoined_digests(self, key: BlockKey, span: tuple[int, int]) -> list[Said]:
        """Each is one source's."""
        return [each for each in self._rounds.rolled.get((key, *span), ()) if each[1].results is None]

    def has_batches(self, key: BlockKey, start_ms: int, end_ms: int) -> bool:
        """Whether any says something of the block in that window."""
        return (
            (key, start_ms, end_ms) in self._rounds.rolled
            or bool(self._rounds.vouching(key, start_ms, end_ms))
            or any(each.start_ms < end_ms and start_ms < each.end_ms for _, each in self.slices(key))
        )

    def has_rolled(self, key: BlockKey) -> bool:
        """Whether the block has lately been joined by digests."""
        return any(window[0] == key for window in self._rounds.rolled)

    def view_of_matched(self, rolling: RollingView) -> View:
        """For a listing, whose digests show only whose readings are needed."""
        span = rolling.raw.span
        return View(self._span_view(*span), [Voucher(*span, rolling.unmatched(), {})])

    def panes(self, key: BlockKey, start_ms: int, end_ms: int) -> list[Pane]:
        return panes_of(key, self._rounds.vouching(key, start_ms, end_ms), start_ms, end_ms)

    def merged(self, key: BlockKey, start_ms: int, end_ms: int) -> np.ndarray:
        """A mask of the sources that cannot be left out, as the mesh merged their readings with others'."""
        # Shorter panes keep each source apart.
        whole = (pane for pane in self.panes(key, start_ms, end_ms) if pane[:2] == (start_ms, end_ms))
        return self._mask(index for pane in whole for batch in pane.batches for index in batch.covered)

    def with_whole_peaks(self, key: BlockKey, omissions: Omissions) -> Omissions:
        """A peak's time is not known, so a gap that touches its round takes all of that."""
        touched = defaultdict[int, Spans](list)
        for index, gaps in omissions.gaps.items():
            rounds = (each for gap in gaps for each in self._rounds.vouching(key, *gap))
            touched[index] += (each.span_of(key) for each in rounds if index in each.peaks)
        return omissions.joined(Omissions((), touched))

    def partials(
        self,
        key: BlockKey,
        join: Join,
        start_ms: int,
        end_ms: int,
        omissions: Omissions,
        loan: Loan | None = None,
    ) -> Callable[[], Partials]:
        """What the mesh has worked out, and from the readings, the pairs that no batch has joined.

        The evidence is taken now. The joining is left to the function, which any thread may call."""
        rounds, excluded = uncut(key, self._rounds.vouching(key, start_ms, end_ms)), set(omissions.excluded)
        readings, unjoined = self._span_view(start_ms, end_ms, key).readings, list[_Unjoined]()
        panes = panes_of(key, rounds, start_ms, end_ms)
        lent = self._lent(key, start_ms, end_ms, loan)
        stand_ins = self._stand_ins(key, rounds + lent, panes, (start_ms, end_ms))
        is_sum = isinstance(join.block.result, Totals)
        stretches = [each for pane in panes for each in pane.stretches if each.node_index not in excluded]
        readings = omissions.kept(stand_ins.in_place_of(readings) if is_sum else stand_ins.beside(readings))
        readings = outside(readings, spans_by_index(stretches))
        parts: list[Partials] = [{each.node_index: each.row} for each in stretches if each.row]
        is_left_over = np.ones(len(readings.ts), bool)
        for pane in panes:
            batch_of = np.full(self._size, -1)
            for number, batch in reversed(list(enumerate(pane.batches))):
                batch_of[list(batch.covered)] = number
                found = batch.results.get((key, pane.start_ms), {})
                is_by_source = pane[:2] != (start_ms, end_ms)
                parts.append({s: row for s, row in found.items() if not (is_by_source and s in excluded)})
            inside = is_left_over & (pane.start_ms <= readings.ts) & (readings.ts < pane.end_ms)
            apart = np.flatnonzero((batch_of[join.left] != batch_of[join.right]) | (batch_of[join.left] < 0))
            unjoined.append((Readings(*(column[inside] for column in readings)), apart))
            is_left_over &= ~inside
        unjoined.append((Readings(*(column[is_left_over] for column in readings)), None))
        return lambda: folded(join.block, [*parts, *(join.partials(*each) for each in unjoined)])

    def unsaved(self) -> UnsavedEvidence:
        """The evidence that has yet to be stored. Once it has been committed, say so with `mark_saved`."""
        rows = np.array(self._new_readings, np.int64).reshape(-1, 2 + self._deployment.width)
        ends_ms = [span.end_ms for _, span in self._new_spans] + [batch.end_ms for batch in self._new_batches]
        records = ((max(ends_ms), self._draft.packed(self._new_spans, self._new_batches)),) if ends_ms else ()
        starts_ms = [span.start_ms for _, span in self._new_spans] + [b.start_ms for b in self._new_batches]
        readings = Readings(rows[:, 0], rows[:, 1], rows[:, 2:])
        return UnsavedEvidence(readings, records, self.whole_from_ms, min(starts_ms, default=0))

    @property
    def is_saved(self) -> bool:
        return not (self._new_readings or self._new_spans or self._new_batches)

    def mark_saved(self) -> None:
        self._new_readings, self._new_spans, self._new_batches, self._draft = [], [], [], Draft()

    def recall(self, start_ms: int, end_ms: int) -> None:
        """Brings the evidence for an old span back from the store, and keeps it until `forget_recalled`."""
        for _ in self.recalling(start_ms, end_ms):
            pass

    def recalling(self, start_ms: int, end_ms: int) -> Iterator[None]:
        """The same, a piece at a time. A second span widens the first. Only the first piece can raise
        StoreError, and nothing has changed then."""
        first_ms, last_ms = self._recalled or (start_ms, start_ms)
        parts = (start_ms, min(first_ms, self._floor_ms)), (last_ms, min(end_ms, self._floor_ms))
        loads = [self._loading(*part) for part in parts if part[0] < part[1]]
        self._recalled = min(start_ms, first_ms), max(end_ms, last_ms)
        if loads:
            self.ledger.floor_ms = min(self.ledger.floor_ms, start_ms)
            self._thinned_ms = min(self._thinned_ms, start_ms)
        yield from chain(*loads)

    def reach_back(self, floor_ms: int) -> None:
        """Lowers the floor, while nothing is recalled. Raises StoreError, and can then be repeated."""
        if floor_ms < (until_ms := self._floor_ms):
            try:
                self.recall(floor_ms, until_ms)
            finally:
                self.forget_recalled()
            self._floor_ms = floor_ms
            self._inherit(self._heirs.bequests, floor_ms, until_ms)

    def forget_recalled(self) -> None:
        self._recalled = None

    def forget_before(self, floor_ms: int) -> None:
        """No open window starts before this, outside what has been recalled. A query that had to wait for
        the base can move it back. Then `keep_panes` must follow."""
        if floor_ms < self._floor_ms:
            self._restore(floor_ms)
            self._inherit(self._heirs.bequests)
        self._floor_ms = floor_ms
        floor_ms = self.whole_from_ms
        panes_ms = min([floor_ms, *(total.start_ms for total in self.long_totals)])
        self.ledger.forget_before(panes_ms)
        self._rounds.forget_before(floor_ms, panes_ms)
        self.news.forget_before(panes_ms)
        for hour in range(max(panes_ms, self._thinned_ms) // HOUR_MS, floor_ms // HOUR_MS):
            thin(self.ledger, self._rounds, self.long_totals, hour * HOUR_MS)
        self._thinned_ms = floor_ms
        self._spans = {span: view for span, view in self._spans.items() if span[0] >= floor_ms}
        self._forget_views()

    @property
    def whole_from_ms(self) -> int:
        return min(self._floor_ms, self._recalled[0]) if self._recalled else self._floor_ms

    def _span_view(self, start_ms: int, end_ms: int, key: BlockKey = NO_BLOCK) -> SpanView:
        if total := next((total for total in self.long_totals if total.key == key), None):
            total = total._replace(start_ms=start_ms, end_ms=end_ms)
            return ThinView(self.ledger, self._rounds, total, self._deployment.width)
        if (start_ms, end_ms) not in self._spans:
            if len(self._spans) >= CACHED_SPANS:
                del self._spans[next(iter(self._spans))]
            self._spans[start_ms, end_ms] = SpanView(self.ledger, start_ms, end_ms, self._deployment.width)
        return self._spans[start_ms, end_ms].refresh()

    def _mask(self, indexes: object) -> np.ndarray:
        mask = np.zeros(self._size, bool)
        mask[list(indexes)] = True  # type: ignore[call-overload]
        return mask

    def _forget_views(self) -> None:
        self._views.clear()
        self._rolling.clear()

    def _restore(self, floor_ms: int) -> None:
        self.ledger, self._rounds = Ledger(self._deployment, floor_ms), Rounds(self._size)
        self._floor_ms, self._spans = floor_ms, {}
        self._thinned_ms = floor_ms
        self._in_memory = []
        self._views: dict[tuple, tuple[int, View]] = {}  # each with the version of the news that it knows
        self._rolling: dict[tuple, RollingView] = {}
        with no_collections():
            for _ in self._loading(floor_ms, NEVER):
                pass
        if recalled := self._recalled:
            self._recalled = None
            self.recall(*recalled)
        self.news.note(list(range(self._size)), 0, NEVER)

    def _loading(self, start_ms: int, end_ms: int) -> Iterator[None]:
        """Reads what the store holds of this span, and what it has yet to be given. Returns the steps that
        take that in. Word of a source counts only with its readings, so both are as of this moment."""
        store, width = self._store, self._deployment.width
        fetched, chunks = (
            list(self._fetched(start_ms, end_ms, width)),
            list(store.readings_since(start_ms, width, end_ms)),
        )
        # The proof of readings that have been removed may have outlived them.
        kept_ms = max(start_ms, store.floor.readings_ms)
        records = [(record, kept_ms) for record in store.recalled_evidence(kept_ms, end_ms)]
        records += ((record, start_ms) for record in store.evidence_since(start_ms, end_ms))
        chunks.append(np.array(self._new_readings, np.int64).reshape(-1, 2 + width))
        spans, batches = list(self._new_spans), list(self._new_batches)

        def steps() -> Iterator[None]:
            for rows in chunks:
                for index, ts, *values in rows[(start_ms <= rows[:, 1]) & (rows[:, 1] < end_ms)].tolist():
                    self.ledger.add_readings(index, [(ts, tuple(values))])
                yield
            for record, from_ms in records:
                self._take_saved(*unpacked(record), from_ms, end_ms)
                yield
            self._take_saved(spans, batches, start_ms, end_ms)
            self._adopt(fetched)
            self._forget_views()

        return steps()

    def _take_saved(
        self, spans: list[tuple[int, Span]], batches: list[Coverage], start_ms: int, end_ms: int
    ) -> None:
        for index, span in spans:
            if (from_ms := max(span.start_ms, start_ms)) < (until_ms := min(span.end_ms, end_ms)):
                self.ledger.narrow(index, Span(from_ms, until_ms, *span[2:]))
                self.last_word_ms[index] = max(self.last_word_ms[index], span.end_ms)
        for coverage in batches:
            if start_ms < coverage.end_ms <= end_ms:
                self._file(coverage)

    def _adopt(self, fetched: Iterable[np.ndarray]) -> None:
        """Those of a question's readings that the ledger claims to have. They are saved as live ones, since
        reports will rest on them, and the next load reads only those."""
        for index, ts, *values in chain.from_iterable(map(np.ndarray.tolist, fetched)):
            if not self.ledger.unseen(index, ts, ts + 1):
                self._new_readings += self.ledger.add_readings(index, [(ts, tuple(values))])
