"""What a sensor says about its own readings: each round, to its partners, and when it is asked.

Every word is read from the log at the moment it is spoken, and covers only what the log covers.

One side of a join *leads*: it speaks in every round. The other *follows*: it is dormant until a lead passes
its own predicate. The lead then wakes the followers that are its neighbours, and tells the base, which wakes
the others, and later sends them all back to sleep.
"""

from meshjoin.deployment import Values
from meshjoin.net.ports import NEVER
from meshjoin.net.timing import next_multiple
from meshjoin.net.transport import Transport
from meshjoin.node.fragments import Fragments
from meshjoin.node.join import start_batch
from meshjoin.node.log import Log, Stretch
from meshjoin.node.waves import pack
from meshjoin.wire import band, series
from meshjoin.wire.batch import Batch
from meshjoin.wire.facts import size_bytes
from meshjoin.wire.messages import (
    Bounded,
    Confirm,
    Fact,
    FloodedRequest,
    Hole,
    Logged,
    Present,
    Request,
    Status,
    Wake,
)
from meshjoin.wire.plan import Mode
from meshjoin.wire.sets import members

ANSWER_BYTES = 400
ON_ITS_WAY_TRIES = (
    80  # besides the time to give a neighbour up, for which an answer is taken to be on its way
)
SHORT_SPAN_MS = 60_000
SAMPLED_READINGS = 6
MOST_BATCHES = 4  # in one answer
SHARED_END_MS = 5_000  # answers that end at the same multiple of this share a heading
PIECE_VALUES = 256  # so that any series fits a packet
WAKING_ETX = 4.0  # a follower behind a poorer link is left to the base


class Source:
    def __init__(self, log: Log, transport: Transport, period_ms: int, table: int = 0) -> None:
        """`table` is the place of its own in the settings."""
        self.log, self._table, self._volunteered_ms = log, table, 0
        self._transport, self._node, self._period_ms = transport, transport.node, period_ms
        queue_bytes = transport.memory.queue.capacity_bytes
        self._answer_bytes = min(ANSWER_BYTES, queue_bytes // 4)
        # A piece of an answer only waits in queues. Small ones would each pay for a span and a first value.
        self._piece_values = min(PIECE_VALUES, queue_bytes // 4)
        self._tuple_values = min(PIECE_VALUES, transport.memory.tuples.capacity_bytes // 8)
        self._plan: Fragments | None = None
        self._number = 0
        self._awake_until_ms = self._woken_ms = 0
        self._sent = 0, 0, 0  # the span of the readings in its latest answer, and when that went
        self._band: band.Band | None = None
        self._unconfirmed_ms: int | None = None  # when the band was issued, until the base has been told
        self._woken = self._needed = (
            0  # followers: that this node has woken, and that the base knows it needs
        )

    def follow(self, plan: Fragments | None) -> None:
        self._plan = plan if plan and self._node in plan.number_of else None
        self._number = plan.number_of.get(self._node, 0) if plan else 0

    def next_end_ms(self, after_ms: int) -> int:
        """Of the next round in which it speaks."""
        if not self._plan:
            return NEVER
        if (end_ms := next_multiple(after_ms, self._plan.round_ms)) <= self._awake_until_ms:
            return end_ms
        return min((next_multiple(after_ms, ms) for ms in self._plan.periods_ms(self._number)), default=NEVER)

    def wake(self, now_ms: int) -> None:
        self._awake_until_ms, self._woken_ms = NEVER, now_ms

    def sleep(self, now_ms: int) -> None:
        """After the round that it has promised, unless a lead has woken it since the base decided."""
        round_ms = self._plan.round_ms if self._plan else 0
        if now_ms - self._woken_ms > round_ms:
            self._awake_until_ms = min(self._awake_until_ms, now_ms + round_ms)

    def on_reboot(self, neighbour: int) -> None:
        """A follower that starts again is dormant."""
        if self._plan and neighbour in self._plan.number_of:
            self._woken &= ~(1 << self._plan.number_of[neighbour])

    def repeat_news(self) -> None:
        """The base no longer knows which followers this source needs."""
        self._woken, self._needed = self._woken | self._needed, 0

    def presence(self, now_ms: int) -> list[Fact]:
        """For a roll call: one bit if it has a number in the directory, and word of a dead sensor."""
        news: list[Fact] = [] if self._latest(now_ms) else [Status(self._node, None)]
        return [Present(0, 1 << self._number), *news] if self._plan else news

    def sample(self, now_ms: int) -> list[Fact]:
        """Its latest few readings, if there is no query plan yet."""
        end_ms = now_ms // 1000 * 1000
        start_ms = max(end_ms - SAMPLED_READINGS * self._period_ms, 0)
        return [] if self._plan else self._evidence(now_ms, Request(start_ms, end_ms, band.NOTHING))

    def take_band(self, issued_ms: int, new: band.Band) -> None:
        self._band, self._unconfirmed_ms = new, issued_ms // 1000 * 1000

    def on_sample(self, now_ms: int, values: Values | None) -> None:
        self.log.append(now_ms, values)
        if values and self._plan and (new := self._plan.followers(self._number, values) & ~self._woken):
            self._woken |= new
            neighbours = self._transport.neighbours.table
            for node in (self._plan.nodes[number] for number in members(new)):
                if node in neighbours and neighbours[node].etx < WAKING_ETX:
                    self._transport.deliver(now_ms, node, Wake())

    def end_round(self, now_ms: int, end_ms: int) -> tuple[Batch | None, list[Fact]]:
        """No batch if the log has a hole in what is due, or too many readings: then they go as they are."""
        plan, number = self._plan, self._number
        assert plan
        stretches = self.log.read(self._log_start_ms(plan, end_ms), end_ms, now_ms)
        latest = [values for s in stretches for ts, values in s.readings if ts >= end_ms - plan.round_ms]
        notes = self._news_of_followers(plan, latest)
        if self._unconfirmed_ms is not None:
            notes.append(Confirm(self._node, self._unconfirmed_ms, end_ms))
            self._unconfirmed_ms = None
        is_banded = any(role.fragment.mode == Mode.BAND for role in plan.roles(number))
        if batch := self._batch(plan, end_ms, stretches, self._band if is_banded else None):
            return batch, notes
        request = Request(plan.tuple_start_ms(number, end_ms), end_ms, band.NOTHING)
        return None, notes + self.answer(now_ms, request)

    def _log_start_ms(self, plan: Fragments, end_ms: int) -> int:
        return max(0, plan.log_start_ms(self._number, end_ms))

    def _batch(
        self, plan: Fragments, end_ms: int, stretches: list[Stretch], held_band: band.Band | None
    ) -> Batch | None:
        if [stretch[:2] for stretch in stretches] != [(self._log_start_ms(plan, end_ms), end_ms)]:
            return None
        batch = start_batch(plan, self._number, end_ms, tuple(stretches[0].readings), held_band)
        tuples = [*batch.tuples.values(), *(bags[self._number] for bags in batch.digests.values())]
        values = sum(map(len, tuples)) * plan.shape_of(self._number).columns
        return batch if values <= self._tuple_values else None

    def status(self, now_ms: int) -> Status | None:
        """If there is more to say than that it is alive: it needs followers, or has read nothing lately."""
        latest = self._latest(now_ms)
        if latest and self._plan:
            self._needed = self._plan.followers(self._number, latest)
        return None if latest and not self._needed else Status(self._node, latest)

    def _latest(self, now_ms: int) -> Values | None:
        stretches = self.log.read(now_ms - 6 * self._period_ms, now_ms, now_ms)
        return next((s.readings[-1][1] for s in reversed(stretches) if s.readings), None)

    def answer(self, now_ms: int, request: Request) -> list[Fact]:
        """Newest first, and only as much as fits: the base asks again for the rest."""
        if request.as_batches and (batches := self._batches(now_ms, request)):
            return batches
        is_slow = self._plan is None or self._transport.is_harsh(now_ms)
        if is_slow and now_ms - request.end_ms < SHORT_SPAN_MS:
            # The base would soon ask for what has been measured since, and a round trip may take half a
            # minute.
            request = request._replace(end_ms=max(request.end_ms, now_ms - now_ms % SHARED_END_MS))
        facts = self._evidence(now_ms, request)
        logged = [fact for fact in facts if isinstance(fact, Logged)]
        if logged and len(logged) == len(facts):
            self._sent = logged[-1].start_ms, logged[0].end_ms, now_ms
        return facts

    def _batches(self, now_ms: int, request: Request) -> list[Fact]:
        """None, unless every round of the span can be had. A source within the band needs only say so."""
        plan, facts = self._plan, list[Fact]()
        if (
            not plan
            or request.end_ms > now_ms
            or request.end_ms - request.start_ms > MOST_BATCHES * plan.round_ms
        ):
            return []
        for end_ms in range(
            next_multiple(request.start_ms, plan.round_ms), request.end_ms + 1, plan.round_ms
        ):
            stretches = self.log.read(start_ms := self._log_start_ms(plan, end_ms), end_ms, now_ms)
            if not (batch := self._batch(plan, end_ms, stretches, None)):
                return []
            readings = stretches[0].readings
            if readings and band.contains(request.band, band.around(values for _, values in readings)):
                facts.append(Bounded(self._node, start_ms, end_ms, request.band))
            else:
                facts.append(pack(batch, plan)._replace(node=self._node))
        return facts

    def _evidence(self, now_ms: int, request: Request) -> list[Fact]:
        facts: list[Fact] = []
        room_bytes, until_ms = self._answer_bytes, min(request.end_ms, now_ms)
        stretches = self.log.read(request.start_ms, until_ms, now_ms)
        has_hole = [stretch[:2] for stretch in stretches] != [(request.start_ms, until_ms)]
        if has_hole and until_ms - request.start_ms <= SHORT_SPAN_MS:  # then no band would satisfy the base
            request = request._replace(band=band.NOTHING)
        for stretch in reversed(stretches):
            if stretch.end_ms < until_ms:
                facts.append(Hole(self._node, *self.log.hole_at(stretch.end_ms, now_ms)))
            until_ms = stretch.start_ms
            if stretch.readings and band.contains(request.band, band.around(v for _, v in stretch.readings)):
                facts.append(Bounded(self._node, stretch.start_ms, stretch.end_ms, request.band))
                continue
            for start_ms, end_ms, readings in _pieces(stretch, self._piece_values):
                coded = series.encode(readings, start_ms, end_ms, self._transport.shape)
                facts.append(Logged(self._node, start_ms, end_ms, coded))
                room_bytes -= size_bytes(facts[-1])
                if room_bytes <= 0:
                    return facts
        if request.start_ms < until_ms:
            facts.append(Hole(self._node, *self.log.hole_at(request.start_ms, now_ms)))
        return facts

    def answer_page(self, now_ms: int, page: FloodedRequest) -> list[Fact]:
        """A source with no plan cannot tell whether it is meant, so it answers once for each span.
        Readings that are probably still on their way to the base are not sent again."""
        is_meant = page.sources >> self._number & 1 if self._plan else page.end_ms > self._volunteered_ms
        own_band = page.bands[self._table] if self._table < len(page.bands) else None
        if not is_meant or own_band is None:
            return []
        self._volunteered_ms = page.end_ms
        start_ms, end_ms, sent_ms = self._sent
        spans = [(page.start_ms, page.end_ms)]
        if page.as_batches:
            return self.answer(now_ms, Request(*spans[0], own_band, as_batches=True))
        if now_ms - sent_ms < ON_ITS_WAY_TRIES * self._transport.timing.try_ms + self._transport.give_up_ms(
            now_ms
        ):
            spans = [(page.start_ms, min(page.end_ms, start_ms)), (max(page.start_ms, end_ms), page.end_ms)]
        requests = (Request(*span, own_band) for span in spans if span[0] < span[1])
        return [fact for request in requests for fact in self.answer(now_ms, request)]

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


def _pieces(stretch: Stretch, most_values: int) -> list[Stretch]:
    """Cuts a stretch into spans with few enough readings, newest first."""
    start_ms, end_ms, readings = stretch
    most = max(1, most_values // len(readings[0][1])) if readings else 1
    pieces = []
    while len(readings) > most:
        cut_ms = readings[-most][0]
        pieces.append(Stretch(cut_ms, end_ms, readings[-most:]))
        end_ms, readings = cut_ms, readings[:-most]
    return [*pieces, Stretch(start_ms, end_ms, readings)]
