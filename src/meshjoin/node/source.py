"""What a sensor says about its own readings: each round, to its partners, and when it is asked.

Every word is read from the log at the moment it is spoken, and covers only what the log covers.

One side of a join *leads*: it speaks in every round. The other *follows*: it is dormant until a lead passes
its own predicate. The lead then wakes the followers that are its neighbours, and tells the base, which wakes
the others, and later sends them all back to sleep.
"""

from collections.abc import Iterator

from meshjoin.deployment import Values
from meshjoin.net.link import longest_packet_bytes
from meshjoin.net.ports import NEVER
from meshjoin.net.timing import next_multiple
from meshjoin.net.transport import Transport
from meshjoin.node.digests import Digests, own_digests_bytes
from meshjoin.node.fragments import Fragments, load_alone
from meshjoin.node.join import add_digests, add_lapses, start_batch
from meshjoin.node.lapses import last_skip, nulls_read, part_of
from meshjoin.node.log import Log, Stretch, cut_at
from meshjoin.node.subtotals import (
    LAST_MOMENT_MS,
    earlier_ends_ms,
    runs_of_subtotals,
    subtotals,
    subtotals_asked_for,
    subtotals_of_span,
)
from meshjoin.node.untimed import Timekeeping
from meshjoin.node.waves import pack
from meshjoin.wire import band, series
from meshjoin.wire.batch import Batch, Readings
from meshjoin.wire.facts import held_bytes
from meshjoin.wire.lapses import Lapses, longest, shortest_lapse_ms
from meshjoin.wire.messages import (
    DIGESTS,
    READINGS,
    Bounded,
    Confirm,
    Digested,
    Fact,
    FloodedRequest,
    Hole,
    Logged,
    Packed,
    Present,
    Request,
    Status,
    Undated,
    Wake,
)
from meshjoin.wire.plan import Mode
from meshjoin.wire.sections import sections_bytes
from meshjoin.wire.sets import members

ANSWER_BYTES = 400
ON_ITS_WAY_TRIES = (
    80  # besides the time to give a neighbour up, for which an answer is taken to be on its way
)
SHORT_SPAN_MS = 60_000
PIECE_VALUES = 256  # in one series
TIMED_ROUNDS = 20
WAKING_ETX = 4.0  # a follower behind a poorer link is left to the base


class Source:
    def __init__(self, log: Log, transport: Transport, period_ms: int, table: int = 0) -> None:
        """`table` is the place of its own in the settings."""
        self.log, self._table, self._volunteered_ms = log, table, 0
        self._transport, self._node, self._period_ms = transport, transport.node, period_ms
        queue_bytes = transport.memory.queue.capacity_bytes
        self._answer_bytes = answer_bytes(queue_bytes, transport.payload_bytes)
        # A piece of an answer only waits in queues. Small ones would each pay for a span and a first value.
        self._piece_values = min(PIECE_VALUES, queue_bytes // 4)
        self._tuple_values = min(PIECE_VALUES, transport.memory.tuples.capacity_bytes // 8)
        self._plan: Fragments | None = None
        self._number = 0
        self._digests = Digests(log, transport.memory.contexts)
        self._awake_until_ms = self._woken_ms = 0
        self._needed_ms = 0  # a follower speaks for each rolling window that began before this
        self._sent = 0, 0, 0  # the span of the readings in its latest answer, and when that went
        self._timed_until_ms, self._timekeeping = 0, Timekeeping()
        self._round_values = self._sent_ahead_ms = 0  # taken in this round; up to when they have gone
        self._read_ms = self._resumed_ms = 0  # its latest reading, and the latest that followed a lapse
        self._band: band.Band | None = None
        self._unconfirmed_ms: int | None = None  # when the band was issued, until the base has been told
        self._woken = self._needed = (
            0  # followers: that this node has woken, and that the base knows it needs
        )

    def follow(self, plan: Fragments | None) -> None:
        self._plan = plan if plan and self._node in plan.number_of else None
        self._number = plan.number_of.get(self._node, 0) if plan else 0
        self._digests.forget()
        if self._plan:  # its firmware may list the tables that were added in another order
            self._table = self._plan.table_of[self._number]

    def next_end_ms(self, after_ms: int) -> int:
        """Of the next round in which it speaks."""
        if not self._plan:
            return NEVER
        if (end_ms := next_multiple(after_ms, self._plan.round_ms)) <= self._awake_until_ms:
            return end_ms
        next_ms = self._plan.next_lingering_ms(self._number, after_ms, self._needed_ms)
        return min([next_ms, *(next_multiple(after_ms, ms) for ms in self._plan.periods_ms(self._number))])

    def wake(self, now_ms: int) -> None:
        self._awake_until_ms, self._woken_ms = NEVER, now_ms

    def sleep(self, now_ms: int) -> None:
        """After the round that it has promised, unless a lead has woken it since the base decided.

        The base has seen a round in which no lead needed it. A join of earlier readings may yet be due."""
        round_ms = self._plan.round_ms if self._plan else 0
        due_ms = self._plan.last_due_ms(self._number, now_ms - round_ms) if self._plan else 0
        if now_ms - self._woken_ms > round_ms:
            self._needed_ms = now_ms - round_ms if self._awake_until_ms == NEVER else self._needed_ms
            self._awake_until_ms = min(self._awake_until_ms, max(now_ms + round_ms, due_ms))

    def linger(self, now_ms: int, request: Request) -> bool:
        """A follower whose latest digests have to be asked for is needed, perhaps for a reading from before
        it rebooted. Returns whether it is now to speak in other rounds."""
        if is_needed := bool(request.asks & DIGESTS) and now_ms - request.end_ms < SHORT_SPAN_MS:
            self._needed_ms = max(self._needed_ms, min(request.end_ms, now_ms))
        return is_needed

    def keep_times(self, now_ms: int) -> None:
        """A relay has failed to foresee a match, and would again. No relay thins a tuple that is wanted."""
        self._timed_until_ms = now_ms + TIMED_ROUNDS * (self._plan.round_ms if self._plan else 0)

    def on_reboot(self, neighbour: int) -> None:
        """A follower that starts again is dormant."""
        if self._plan and neighbour in self._plan.number_of:
            self._woken &= ~(1 << self._plan.number_of[neighbour])

    def take_band(self, issued_ms: int, new: band.Band) -> None:
        self._band, self._unconfirmed_ms = new, issued_ms // 1000 * 1000

    def on_sample(self, now_ms: int, values: Values | None) -> None:
        self.log.append(now_ms, values)
        if values:
            if now_ms - self._read_ms >= shortest_lapse_ms(self._period_ms):
                self._resumed_ms = now_ms
            self._read_ms = now_ms
            self._timekeeping.note(now_ms)
        if values and self._plan and (new := self._plan.followers(self._number, values) & ~self._woken):
            self._woken |= new
            # In a crowd each lead would wake each follower, where the base needs one order for each.
            neighbours = {} if self._transport.timing.is_crowd else self._transport.neighbours.table
            for node in (self._plan.nodes[number] for number in members(new % (1 << self._plan.size))):
                if node in neighbours and neighbours[node].etx < WAKING_ETX:
                    self._transport.deliver(now_ms, node, Wake())

    def send_ahead(self, now_ms: int, values: Values) -> list[Fact]:
        """After each sample. The first part of a burst that no batch will hold, once in a round, at a moment
        of its own. If a cluster sent everything as the round ended, small queues would drop half of it."""
        plan = self._plan
        if not plan or self._answer_bytes == ANSWER_BYTES or not plan.travels(self._number, values):
            return []
        if self.next_end_ms(now_ms) != (end_ms := next_multiple(now_ms, plan.round_ms)):
            return []
        self._round_values = min(self._round_values + len(values), PIECE_VALUES + 1)
        turn_ms = end_ms - plan.round_ms * (10 + self._number * 31 % 50) // 100
        if (
            self._round_values <= max(self._tuple_values, self._piece_values // 2)
            or now_ms < turn_ms
            or self._sent_ahead_ms > end_ms - plan.round_ms
        ):
            return []
        self._sent_ahead_ms = now_ms
        return self.answer(now_ms, Request(plan.tuple_start_ms(self._number, end_ms), now_ms, band.NOTHING))

    def end_round(self, now_ms: int, end_ms: int) -> tuple[Batch | None, list[Fact]]:
        """No batch if the log has a hole in what is due, or too many readings: then they go as they are.

        A hole in this very round goes alone. Reports name the source anyway, so its readings and digests
        can wait until they are asked for, and a district that returns does not crowd out the wave."""
        plan, number = self._plan, self._number
        assert plan
        start_ms, readings, batch = end_ms - plan.round_ms, *self._batch(now_ms, plan, end_ms, self._band)
        notes = self._news_of_followers(plan, [values for ts, values in readings if ts >= start_ms])
        notes += self.log.doubts.news(self._node, now_ms)
        self._round_values = 0
        if self._unconfirmed_ms is not None:
            notes.append(Confirm(self._node, self._unconfirmed_ms, end_ms))
            self._unconfirmed_ms = None
        if batch:
            return batch, notes if batch.blank else [*notes, *self._idle_windows(now_ms, plan, end_ms)]
        from_ms = (
            self._sent_ahead_ms
            if start_ms < self._sent_ahead_ms < end_ms
            else plan.tuple_start_ms(number, end_ms)
        )
        request = Request(from_ms, end_ms, band.NOTHING)
        holes = [fact for fact in self._evidence(now_ms, request) if isinstance(fact, Hole)]
        is_just_back = any(hole.end_ms > start_ms for hole in holes)
        if not is_just_back:
            digested = self._digests.answer(plan, number, (start_ms, end_ms), now_ms, self._answer_bytes)
            notes += [digested] if digested else []
        notes += subtotals(plan, number, self.log, end_ms, now_ms)
        facts = [*notes, *(holes if is_just_back else self.answer(now_ms, request))]
        return None, self._stating_undated(facts, are_digests_due=True)

    def _idle_windows(self, now_ms: int, plan: Fragments, end_ms: int) -> Iterator[Bounded]:
        """Long ones with no reading, that ended in mid-round. Only a blank batch would show them."""
        windows = {
            (max(start_ms, 0), start_ms + size_ms)
            for role in plan.roles(self._number)
            if (size_ms := role.fragment.window_ms) > plan.round_ms
            for start_ms in plan.windows(role.fragment, end_ms)
            if start_ms + size_ms < end_ms and plan.partners(role, self._number)
        }
        for start_ms, until_ms in sorted(windows):
            # Any less than two periods is only jitter, and they are quick to read.
            spans = ((from_ms, until_ms) for from_ms in (until_ms - 2 * self._period_ms, start_ms))
            if all(self.log.read(*span, now_ms) == [(*span, [])] for span in spans):
                yield Bounded(self._node, start_ms, until_ms, band.NOTHING)

    def _batch(
        self, now_ms: int, plan: Fragments, end_ms: int, held: band.Band | None
    ) -> tuple[Readings, Batch | None]:
        """With the readings that it is made of."""
        number, from_ms = self._number, max(0, plan.log_start_ms(self._number, end_ms))
        stretches = self.log.vouch(from_ms, end_ms, now_ms)
        readings = tuple(reading for stretch in stretches for reading in stretch.readings)
        if [stretch[:2] for stretch in stretches] != [(from_ms, end_ms)]:
            return readings, None
        is_banded = any(role.fragment.mode == Mode.BAND for role in plan.roles(number))
        batch = start_batch(plan, number, end_ms, readings, held if is_banded else None)
        self._timekeeping.drop_times(plan, batch, number)
        add_lapses(batch, number, self._lapses(plan, stretches[0]))
        if plan.summed:
            add_lapses(batch, number, self._skips(plan, stretches[0], now_ms))
        if batch.blank or self._resumed_ms >= end_ms - plan.round_ms:
            add_lapses(batch, number, self._lapse_across(end_ms - plan.round_ms, end_ms, now_ms))
        if end_ms <= self._timed_until_ms:
            batch.wanted |= batch.held
        if plan.rolling_windows(end_ms):
            own, idle = self._digests.due(plan, number, end_ms, now_ms)
            if sections_bytes(own) > own_digests_bytes(self._transport.memory.tuples.capacity_bytes):
                return readings, None
            add_digests(plan, batch, own, idle)
        most = max(map(len, batch.tuples.values()), default=0)
        return readings, batch if most * plan.shape_of(number).columns <= self._tuple_values else None

    def _lapses(self, plan: Fragments, due: Stretch) -> Lapses:
        """The round's own, and the longest of each due window. One with no reading shows by itself."""
        nulls = nulls_read(plan, self._number, self.log)
        if not (nulls or self.log.lapses(due, nulls)):
            return ()
        round_ = due.end_ms - plan.round_ms, due.end_ms
        windows = {
            (start_ms, start_ms + size_ms)
            for role in plan.roles(self._number)
            if (size_ms := role.fragment.window_ms) and not role.fragment.advance_ms
            for start_ms in plan.windows(role.fragment, due.end_ms)
        }
        found: Lapses = ()
        for span in windows | {round_}:
            if any(span[0] <= ts < span[1] for ts, _ in due.readings):
                lapses = self.log.lapses(due, nulls, span[0], span[1])
                found += lapses if span == round_ else longest(lapses)
        return found

    def _skips(self, plan: Fragments, due: Stretch, now_ms: int) -> Lapses:
        """Of each due window of totals."""
        found: Lapses = ()
        for number, side, fragment in plan.roles(self._number):
            if (number, side) in plan.summed and not fragment.advance_ms:
                for start_ms in plan.windows(fragment, due.end_ms):
                    part = part_of(due, start_ms, start_ms + fragment.window_ms)
                    found += last_skip(plan, self._number, number, self.log, part, now_ms)
        return found

    def _lapse_across(self, start_ms: int, end_ms: int, now_ms: int) -> Lapses:
        """That round's start, if it has just begun or ended. Its part in one round may be too short to count,
        and a window that the node knows nothing of may begin or end there."""
        from_ms = max(start_ms - 2 * shortest_lapse_ms(self._period_ms), 0)
        stretch = self.log.read(from_ms, end_ms, now_ms)[-1]
        lapses = self.log.lapses(stretch, {}) if stretch.readings else ()
        return tuple(each for each in lapses if each[0] < start_ms < each[1])

    def _round_again(self, now_ms: int, segment: FloodedRequest) -> Packed | None:
        """With no band, since it may have had another then. A follower that the base has had to call for is
        needed, so it wakes."""
        plan = self._plan
        if not plan or segment.end_ms - segment.start_ms != plan.round_ms or segment.end_ms > now_ms:
            return None
        if not plan.periods_ms(self._number):
            self.wake(now_ms)
        batch = self._batch(now_ms, plan, segment.end_ms, None)[1]
        return pack(batch, plan) if batch else None

    def presence(self) -> Present | None:
        return Present(self._node, 1 << self._number, self._plan.zone) if self._plan else None

    def status(self, now_ms: int) -> Status | None:
        """If there is more to say than that it is alive: it needs followers, or has read nothing lately."""
        stretches = self.log.read(now_ms - 6 * self._period_ms, now_ms, now_ms)
        readings = [values for stretch in stretches for _, values in stretch.readings]
        if readings and self._plan:
            self._needed = self._plan.followers(self._number, readings[-1])
        if readings and not self._needed:
            return None
        return Status(self._node, readings[-1] if readings else None)

    def answer(self, now_ms: int, request: Request) -> list[Fact]:
        """Newest first, and only as much as fits: the base asks again for the rest."""
        lives = self.log.undated_lives
        if lives and request.verdict and lives.settle(now_ms, request.verdict):
            self._digests.forget()
        doubts = self.log.doubts.bearing_on(self._node, request.start_ms, request.end_ms)
        if request.fragment and (facts := self._of_named_fragment(now_ms, request)):
            return self._stating_undated(doubts + facts)
        summed, rest = self._summed(now_ms, request)
        return self._stating_undated(doubts + summed + (self._readings(now_ms, rest) if rest else []))

    def _stating_undated(self, facts: list[Fact], are_digests_due: bool = False) -> list[Fact]:
        """A hole is final, and so are those in digests. So none is stated that a verdict may yet fill, but
        in the digests of later rounds, if those cannot wait."""
        if not ((lives := self.log.undated_lives) and (span := lives.span)):
            return facts
        start_ms, end_ms = span
        kept = [
            fact
            for fact in facts
            if not (isinstance(fact, Hole) and fact.start_ms < end_ms and lives.since_ms < fact.end_ms)
            if not (isinstance(fact, Digested) and (fact.start_ms < end_ms or not are_digests_due))
        ]
        undated = Undated(self._node, start_ms, end_ms)
        return kept if len(kept) == len(facts) or undated in kept else [undated, *kept]

    def _of_named_fragment(self, now_ms: int, request: Request) -> list[Fact]:
        """Nothing if it lacks that, or if bounds and holes say all."""
        plan, span = self._plan and request.fragment and load_alone(self._plan, request.fragment), request[:2]
        if not plan or (source := plan.number_of.get(self._node)) is None:
            return []
        roles = [role for role in plan.roles(source) if plan.partners(role, source)]
        if not (roles and any(isinstance(fact, Logged) for fact in self._evidence(now_ms, request))):
            return []
        if plan.rolling:
            digests = Digests(self.log, self._transport.memory.contexts)
            digested = digests.answer(plan, source, span, now_ms, self._answer_bytes)
            digests.forget()
            return [*digests.silences(plan, source, digested, now_ms), digested] if digested else []
        if len((fragment := roles[0].fragment).tables) > 1 or fragment.mode < Mode.FLAGS:
            return []
        return subtotals_of_span(plan, source, self.log, span, now_ms, self._answer_bytes // 2)

    def _summed(self, now_ms: int, request: Request) -> tuple[list[Fact], Request | None]:
        """The digests and subtotals that it asks for, and what is left to answer with readings."""
        if not (request.asks & DIGESTS and (plan := self._plan)):
            return [], request
        span = request.start_ms, request.end_ms
        summed: list[Fact] = [*subtotals_asked_for(plan, self._number, self.log, span, now_ms)]
        earlier_ms = earlier_ends_ms(plan, self._number, span, now_ms)
        summed += runs_of_subtotals(plan, self._number, self.log, earlier_ms, now_ms, self._answer_bytes // 2)
        if digested := self._digests.answer(plan, self._number, span, now_ms, self._answer_bytes):
            summed += [*self._digests.silences(plan, self._number, digested, now_ms), digested]
        if earlier_ms and not request.asks & READINGS:  # this shows a hole that the latest window ends in
            return summed, request._replace(start_ms=request.end_ms - LAST_MOMENT_MS)
        if digested:
            if not request.asks & READINGS:
                return summed, None
            if request.start_ms < digested.start_ms:  # it is cut short, so it must have no bounds
                request = request._replace(start_ms=digested.start_ms, band=band.NOTHING)
        return summed, request

    def _readings(self, now_ms: int, request: Request) -> list[Fact]:
        facts = self._evidence(now_ms, request)
        logged = [fact for fact in facts if isinstance(fact, Logged)]
        if logged and len(logged) == len(facts):
            self._sent = logged[-1].start_ms, logged[0].end_ms, now_ms
        return facts

    def _evidence(self, now_ms: int, request: Request) -> list[Fact]:
        """The base asks from the first moment that it lacks to the last, and bounds leave a span lacking.
        So an answer that is cut short has none: then the next request is sure to end earlier."""
        facts: list[Fact] = []
        room_bytes = self._answer_bytes
        for fact in self._all_evidence(now_ms, request):
            if room_bytes <= 0:
                has_bounds = any(isinstance(each, Bounded) for each in facts)
                return self._evidence(now_ms, request._replace(band=band.NOTHING)) if has_bounds else facts
            facts.append(fact)
            room_bytes -= held_bytes(fact)
        return facts

    def _all_evidence(self, now_ms: int, request: Request) -> Iterator[Fact]:
        until_ms = min(request.end_ms, now_ms)
        stretches = self.log.vouch(request.start_ms, until_ms, now_ms)
        has_hole = [stretch[:2] for stretch in stretches] != [(request.start_ms, until_ms)]
        if has_hole and until_ms - request.start_ms <= SHORT_SPAN_MS:  # then no band would satisfy the base
            request = request._replace(band=band.NOTHING)
        for stretch in reversed(stretches):
            if stretch.end_ms < until_ms:
                yield Hole(self._node, *self.log.hole_at(stretch.end_ms, now_ms))
            until_ms = stretch.start_ms
            if stretch.readings and band.contains(request.band, band.around(v for _, v in stretch.readings)):
                for part in reversed(cut_at(stretch, lapses := self.log.lapses(stretch, self.log.nulls))):
                    has_lapsed = not part.readings or any(e[0] <= part.start_ms < e[1] for e in lapses)
                    bounds = band.around(v for _, v in part.readings) if has_lapsed else request.band
                    yield Bounded(self._node, part.start_ms, part.end_ms, bounds)
            else:
                yield from self._pieces(stretch)
        if request.start_ms < until_ms:
            yield Hole(self._node, *self.log.hole_at(request.start_ms, now_ms))

    def _pieces(self, stretch: Stretch) -> Iterator[Logged]:
        """Newest first. None is longer than an answer, unless it is a single reading."""
        start_ms, end_ms, readings = stretch
        most = max(1, self._piece_values // len(readings[0][1])) if readings else 1
        while start_ms < end_ms:
            from_ms = readings[-most][0] if len(readings) > most else start_ms
            coded = series.encode(readings[-most:], from_ms, end_ms, self._transport.shape)
            if coded.length > 8 * self._answer_bytes and most > 1:
                most = most * 3 // 4
                continue
            yield Logged(self._node, from_ms, end_ms, coded)
            end_ms, readings = from_ms, readings[:-most]

    def is_named_by(self, segment: FloodedRequest) -> bool:
        """A source with no plan cannot tell, so it answers once for each span."""
        return (
            bool(segment.sources >> self._number & 1) if self._plan else segment.end_ms > self._volunteered_ms
        )

    def answer_segment(self, now_ms: int, segment: FloodedRequest) -> list[Fact]:
        """Readings that are probably still on their way to the base are not sent again."""
        bands = segment.bands or (band.NOTHING,) * (self._table + 1)
        own_band = bands[self._table] if self._table < len(bands) else None
        if not self.is_named_by(segment) or own_band is None:
            return []
        self._volunteered_ms = segment.end_ms
        doubts = self.log.doubts.bearing_on(self._node, segment.start_ms, segment.end_ms)
        if not segment.bands and (batch := self._round_again(now_ms, segment)):
            return [*doubts, batch]
        facts, rest = self._summed(now_ms, Request(segment.start_ms, segment.end_ms, own_band, segment.asks))
        facts = doubts + facts
        if not rest:
            return self._stating_undated(facts, are_digests_due=True)
        start_ms, end_ms, sent_ms = self._sent
        spans = [(rest.start_ms, rest.end_ms)]
        if now_ms - sent_ms < ON_ITS_WAY_TRIES * self._transport.timing.try_ms + self._transport.give_up_ms(
            now_ms
        ):
            spans = [(rest.start_ms, min(rest.end_ms, start_ms)), (max(rest.start_ms, end_ms), rest.end_ms)]
        requests = (Request(*span, rest.band) for span in spans if span[0] < span[1])
        facts += [fact for request in requests for fact in self._readings(now_ms, request)]
        return self._stating_undated(facts, are_digests_due=True)

    def _news_of_followers(self, plan: Fragments, readings: list[Values]) -> list[Fact]:
        """When the followers that it needs have changed: a reading from which the base can work them out."""
        if not readings:
            return []
        keenest = max(
            set(readings), key=lambda values: (plan.followers(self._number, values).bit_count(), values)
        )
        needed = plan.followers(self._number, keenest)
        self._woken &= needed | self._needed
        if needed == self._needed:
            return []
        self._needed = needed
        return [Status(self._node, keenest)]


def answer_bytes(queue_bytes: int, payload_bytes: int) -> int:
    """An answer ends with the fact that takes it past this. So it fills about half a queue or packet."""
    return min(ANSWER_BYTES, queue_bytes // 4, longest_packet_bytes(payload_bytes) // 4)
