"""Takes facts and batches into the evidence: decodes them, and translates a plan's numbers to indexes."""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

from meshjoin.base.evidence.evidence import Evidence
from meshjoin.base.evidence.ledger import Span
from meshjoin.base.evidence.peaks import Peaks
from meshjoin.base.evidence.rounds import Coverage, Rolled, Stretch
from meshjoin.base.evidence.subscriptions import Subscriptions
from meshjoin.deployment import Deployment
from meshjoin.digest import Digest
from meshjoin.net.timing import next_multiple, usual_shape
from meshjoin.node.digests import opened
from meshjoin.node.fragments import Fragments
from meshjoin.planner.placement import BlockKey
from meshjoin.query.logical import Partials, pair_of
from meshjoin.wire import series
from meshjoin.wire.band import NOTHING, around, contains
from meshjoin.wire.batch import Batch, Readings, since
from meshjoin.wire.bits import Malformed
from meshjoin.wire.lapses import SKIP, Lapses
from meshjoin.wire.messages import Bounded, Digested, Hole, Logged, Subtotal, Subtotals
from meshjoin.wire.model import Model
from meshjoin.wire.panes import read_rows
from meshjoin.wire.plan import Fragment, Mode
from meshjoin.wire.rangecode import Encoder
from meshjoin.wire.sections import HOLES, MATCHED, PAIRS, SLICES, SPOILT, Sections
from meshjoin.wire.sets import members

Running = Mapping[BlockKey, tuple[Fragment, ...]]
"""The fragments that stand for each block, in any zone that has it."""


class Edition(NamedTuple):
    """One version of the query plan, and the fragments that stand for each block in it."""

    plan: Fragments
    serves: Mapping[BlockKey, tuple[int, ...]]


class Taken(NamedTuple):
    """What a batch has shown, besides its evidence. All is by index."""

    coverage: Coverage
    blank: dict[int, int]  # those that took no reading in its round, and since when that is known
    read_since_ms: dict[int, int]  # those of them that did take one in a window, and its start
    readings: dict[int, Readings]  # of its round
    shipped_bits: dict[int, int]  # of the tuples that were for the base
    untimed: list[int]


def held_key(key: BlockKey) -> BlockKey:
    """Under which the digests are kept that the mesh has held for that block's leavers. Unlike the block's
    own, they have each side that reads their source's table."""
    return *key[:2], f"{key[2]} held"


class Intake:
    def __init__(self, deployment: Deployment, evidence: Evidence, subscriptions: Subscriptions) -> None:
        self._deployment, self._evidence, self._subscriptions = deployment, evidence, subscriptions
        self._shape = usual_shape(deployment.settings)
        self._model, self._modelled = Model(), 0  # and the checksum of the plan that numbers its sources

    def take_fact(self, index: int, fact: Logged | Bounded | Hole) -> Readings:
        """Returns the readings that it holds. Raises Malformed."""
        start_ms, end_ms, evidence = fact.start_ms, fact.end_ms, self._evidence
        readings: Readings = ()
        if isinstance(fact, Logged):
            readings = self._checked(
                index, series.decode(fact.series, start_ms, end_ms, self._shape), start_ms, end_ms
            )
            evidence.add_readings(index, start_ms, end_ms, readings)
        elif isinstance(fact, Bounded):
            anything = evidence.ledger.anything[index]
            if len(fact.band) not in (0, len(anything)) or not contains(anything, fact.band):
                raise Malformed("a band that does not fit its source's table")
            evidence.narrow(index, Span(start_ms, end_ms, fact.band))
        else:
            # After a reboot, a crash looks just like a flash that was put back, which may have held readings.
            was_down = not fact.rebooted
            unseen = NOTHING if was_down else evidence.ledger.anything[index]
            if end_ms <= self._added_ms(index) and not fact.is_spoilt:
                evidence.add_readings(index, start_ms, end_ms, ())
            else:
                evidence.narrow(index, Span(start_ms, end_ms, unseen, lost=True, was_down=was_down))
        return readings

    def take_subtotal(self, index: int, fact: Subtotal, edition: Edition) -> None:
        """Raises Malformed."""
        plan, fragment = edition.plan, edition.plan.running.get(fact.fragment)
        if not fragment or fragment.mode < Mode.FLAGS or len(fragment.tables) > 1:
            raise Malformed("a subtotal of no fragment that has any")
        end_ms = next_multiple(fact.start_ms, fragment.window_ms)
        if not fact.start_ms < fact.end_ms <= end_ms or len(fact.row) not in (0, 1 + len(fragment.terms)):
            raise Malformed("a subtotal that does not fit its fragment")
        self._take_lapses(index, fact.lapses)
        keys = (key for key, numbers in edition.serves.items() if fact.fragment in numbers)
        blocks = dict.fromkeys(keys, (fragment.mode, fragment.window_ms))
        stretch = Stretch(index, fact.start_ms, fact.end_ms, fact.row)
        self._evidence.add_batch(
            Coverage(end_ms - plan.round_ms, end_ms, blocks, (), (), {}, {}, {}, (stretch,))
        )

    def take_subtotals(self, index: int, fact: Subtotals, edition: Edition) -> None:
        """Raises Malformed."""
        fragment = edition.plan.running.get(fact.fragment)
        if (
            not (fragment and (size_ms := fragment.window_ms))
            or fact.start_ms % size_ms
            or fact.end_ms % size_ms
        ):
            raise Malformed("subtotals that are not of a fragment's whole windows")
        self._take_lapses(index, fact.lapses)
        ends_ms = range(fact.end_ms, fact.start_ms, -size_ms)
        for end_ms, row in zip(
            ends_ms, read_rows(fact.data, len(ends_ms), 1 + len(fragment.terms)), strict=True
        ):
            each = Subtotal(fact.node, end_ms - size_ms, end_ms, fact.checksum, fact.fragment, row)
            self.take_subtotal(index, each, edition)

    def take_digests(self, index: int, fact: Digested, edition: Edition) -> None:
        """Raises Malformed."""
        plan = edition.plan
        for end_ms, given, sections in opened(fact, plan):
            rolled = tuple(
                each if output in given else each._replace(parts=())
                for output in plan.rolling_windows(end_ms)
                if plan.sides(output[0], plan.number_of[fact.node])  # a leaver is silent in a newer version
                for each in self._rolled(edition, *output, sections, {plan.number_of[fact.node]: index})
            )
            coverage = Coverage(end_ms - plan.round_ms, end_ms, {}, (index,), (), {}, {}, {}, (), rolled)
            self._evidence.add_batch(coverage)
            for output in given:
                self._take_slice(edition, *output, sections, {plan.number_of[fact.node]: index})
                self._take_held(edition, *output, sections, {plan.number_of[fact.node]: index})

    def take_batch(self, now_ms: int, batch: Batch, edition: Edition) -> Taken:
        """Raises Malformed."""
        plan, evidence, end_ms = edition.plan, self._evidence, batch.end_ms
        start_ms, index_of = end_ms - plan.round_ms, self._deployment.index_of
        index_by_number = {source: index_of[plan.nodes[source]] for source in members(batch.covered)}
        for source, kept in batch.tuples.items():
            self._checked(index_by_number[source], kept, plan.tuple_start_ms(source, end_ms), end_ms)
        ran = {key: plan.running[numbers[0]] for key, numbers in edition.serves.items()}
        blocks = {
            key: (fragment.mode, fragment.window_ms)
            for key, fragment in ran.items()
            if not fragment.advance_ms
        }
        readings, peaks, unread, shipped_bits = {}, {}, [], {}
        for source, kept in batch.tuples.items():
            index = index_by_number[source]
            readings[index] = since(kept, start_ms)
            pane_ms = plan.panes_ms.get(plan.table_of[source], 0) * (batch.untimed >> source & 1)
            if (batch.wanted if pane_ms else batch.wanted & ~batch.untimed) >> source & 1:
                shipped_bits[index] = self._price_bits(plan, source, end_ms, readings[index], pane_ms)
            if pane_ms or plan.table_of[source] in plan.peaks:
                peaks[index] = kept
            elif batch.untimed >> source & 1:
                bounds = around(values for _, values in kept)
                evidence.narrow(index, Span(batch.whole_from_ms(source, plan), end_ms, bounds))
                unread.append(index)
            else:
                evidence.add_tuple(index, batch.whole_from_ms(source, plan), end_ms, kept)
                if evidence.ledger.unseen(index, plan.tuple_start_ms(source, end_ms), end_ms):
                    unread.append(index)  # it left out what it had sent in a round that was lost
        read_since_ms = dict[int, int]()
        blank_from_ms = dict.fromkeys(members(batch.blank), start_ms)
        for window_ms, among in sorted(plan.long_windows(end_ms).items(), reverse=True):
            idle = batch.blank & among & ~batch.read_earlier.get(window_ms, 0)
            blank_from_ms |= dict.fromkeys(members(idle), window_ms)
            for source in members(batch.blank & among & ~idle):
                read_since_ms.setdefault(index_by_number[source], window_ms)
        blank = {index_by_number[source]: from_ms for source, from_ms in blank_from_ms.items()}
        for index, from_ms in blank.items():
            evidence.add_readings(index, from_ms, end_ms, ())
        for source, lapses in batch.lapses.items():
            self._take_lapses(index_by_number[source], lapses)
        quiet = (
            members(batch.covered & ~batch.held & ~batch.wanted)
            if any(f.mode == Mode.BAND for f in ran.values())
            else []
        )
        bands = {
            index_by_number[s]: band
            for s in quiet
            if (band := self._subscriptions.meant(now_ms, index_by_number[s], end_ms))
        }
        outputs = {
            output: dict.fromkeys(members(flags), (1,)) for output, flags in batch.flags.items()
        } | batch.totals
        results = {
            (key, window_ms): {index_of[plan.nodes[source]]: row for source, row in rows.items()}
            for (number, window_ms), rows in outputs.items()
            for key, numbers in edition.serves.items()
            if number in numbers
        }
        rolled = []
        for number, window_ms in plan.rolling_windows(end_ms):
            found = _pairs(batch.digests.get((number, window_ms, PAIRS), {}), index_by_number)
            holes = batch.digests.get((number, window_ms, HOLES), {})
            long_holed = tuple(index_by_number[source] for source in members(plan.long_holed(number, holes)))
            for each in self._rolled(edition, number, window_ms, batch.digests, index_by_number):
                own = results.pop((each.key, window_ms), found)
                rolled.append(each._replace(results=own, long_holed=long_holed))
            sliced = plan.sliced(number, batch.covered, batch.digests.get((number, window_ms, MATCHED), ()))
            self._take_slice(
                edition, number, window_ms, batch.digests, {s: index_by_number[s] for s in sliced}
            )
            self._take_held(edition, number, window_ms, batch.digests, index_by_number)
        covered = tuple(index_by_number.values())
        coverage = Coverage(
            start_ms,
            end_ms,
            blocks,
            covered,
            tuple(unread),
            bands,
            Peaks.of(peaks),
            results,
            (),
            tuple(rolled),
        )
        # A relay that has just changed plans may still close a round of the old one. That batch is empty,
        # and to keep it would cut windows into panes where the mesh never did.
        if end_ms % plan.round_ms == 0:
            evidence.add_batch(coverage)
        untimed = [
            index_by_number[source]
            for source in members(batch.untimed)
            if index_by_number[source] not in peaks
        ]
        return Taken(coverage, blank, read_since_ms, readings, shipped_bits, untimed)

    def _take_lapses(self, index: int, lapses: Lapses) -> None:
        """Raises Malformed."""
        for lapse in lapses:
            if SKIP != lapse[2] >= self._evidence.ledger.columns[index]:
                raise Malformed("a lapse of no column")
            self._evidence.narrow(index, self._evidence.ledger.span_of(index, lapse))

    def _take_slice(
        self,
        edition: Edition,
        number: int,
        start_ms: int,
        sections: Sections,
        index_by_number: Mapping[int, int],
    ) -> None:
        """Of these sources, if that window ends with one."""
        plan = edition.plan
        sources = (source for source in sorted(index_by_number) if plan.sides(number, source))
        if plan.slice_ms(number, start_ms) and (
            known := {source: index_by_number[source] for source in sources}
        ):
            rolled = tuple(self._rolled(edition, number, start_ms, sections, known, is_slice=True))
            end_ms, indexes = start_ms + plan.rolling[number].window_ms, tuple(known.values())
            self._evidence.add_batch(Coverage(end_ms - 1, end_ms, {}, indexes, (), {}, {}, {}, (), rolled))

    def _take_held(
        self,
        edition: Edition,
        number: int,
        start_ms: int,
        sections: Sections,
        index_by_number: Mapping[int, int],
    ) -> None:
        """Of each of these sources whose digests are held: those of that window, and its slice."""
        plan, end_ms = edition.plan, start_ms + edition.plan.rolling[number].window_ms
        for source in sorted(index_by_number.keys() & members(plan.held.get(number, 0))):
            held = Edition(
                plan, {held_key(key): each for key, each in edition.serves.items() if number in each}
            )
            own = {source: (index := index_by_number[source])}
            rolled = tuple(self._rolled(held, number, start_ms, sections, own))
            self._evidence.add_batch(Coverage(end_ms - 1, end_ms, {}, (index,), (), {}, {}, {}, (), rolled))
            self._take_slice(held, number, start_ms, sections, own)

    def _rolled(
        self,
        edition: Edition,
        number: int,
        window_ms: int,
        sections: Sections,
        index_by_number: Mapping[int, int],
        is_slice: bool = False,
    ) -> Iterator[Rolled]:
        """For each block that the fragment stands for. They have no results."""
        fragment, holes = edition.plan.rolling[number], dict[int, Digest]()
        end_ms, first = window_ms + fragment.window_ms, SLICES * is_slice
        start_ms = end_ms - fragment.slice_ms if is_slice else window_ms
        parts = (sections.get((number, window_ms, part), {}) for part in (first, first + 1, HOLES))
        left, right, stated = (
            {index_by_number[source]: rows for source, rows in part.items() if source in index_by_number}
            for part in parts
        )
        for index, rows in stated.items():
            excused_ms = min(self._added_ms(index), end_ms - 1)  # one that the window cuts short may go on
            owed = (
                (max(row[0], start_ms), min(row[1], end_ms), min(row[2], 1))
                for row in rows
                if row[1] > excused_ms or row[2] == SPOILT
            )
            if kept := tuple(row for row in owed if row[0] < row[1]):
                holes[index] = kept
        for key in (key for key, numbers in edition.serves.items() if number in numbers):
            yield Rolled(key, start_ms, end_ms, fragment.uses, (left, right, holes), None, is_slice)

    def _added_ms(self, index: int) -> int:
        """A hole that had ended by then is no loss, unless it is spoilt, and so may have arisen since.
        A later one may have taken what it had logged before."""
        return self._deployment.fleet.added_ms[self._deployment.stations[index].node]

    def _price_bits(self, plan: Fragments, source: int, end_ms: int, readings: Readings, pane_ms: int) -> int:
        """What they take on a link that knows the source, by whichever way they have come this time."""
        if not readings:
            return 0
        if self._modelled != plan.checksum:
            self._model, self._modelled = Model(), plan.checksum
        coder, span = Encoder(), (end_ms - plan.round_ms, end_ms)
        shape = plan.shape_of(source)._replace(pane_ms=pane_ms) if pane_ms else plan.shape_of(source)
        self._model.code(coder, source, plan.table_of[source], shape, span, readings)
        return coder.length + 1

    def _checked(self, index: int, readings: Readings | list, start_ms: int, end_ms: int) -> Readings:
        anything = self._evidence.ledger.anything[index]
        if not (
            all(start_ms <= ts < end_ms and len(values) == len(anything) for ts, values in readings)
            and contains(anything, around(values for _, values in readings))
        ):
            raise Malformed("a reading that its source cannot have taken")
        return tuple(readings)


def _pairs(section: Mapping[int, Digest], index_by_number: Mapping[int, int]) -> Partials:
    """Raises Malformed."""
    pairs = [(left, right) for left, rows in section.items() for (right,) in rows]
    if any(right not in index_by_number for _, right in pairs):
        raise Malformed("a match with a source that the batch does not cover")
    return {pair_of(index_by_number[left], index_by_number[right]): (1,) for left, right in pairs}
