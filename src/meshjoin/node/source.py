"""What a sensor says about its own readings, each round and when asked.

Every word is read from the log at the moment it is spoken, and covers only what the log covers.
The watch lives in RAM, so a node that has rebooted says nothing about a band until it is given
one again.
"""

from meshjoin.node.log import Log, Stretch
from meshjoin.node.ports import NEVER
from meshjoin.wire import band, series
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.messages import Ask, Bounded, Claim, Fact, Hole, Logged, Topic, Watch
from meshjoin.wire.schedule import Schedule
from meshjoin.wire.upward import fact_bits

TOO_LATE_MS = 25_000  # a node that slept through the end of a round leaves that round to be asked for
ANSWER_BYTES = 400
PIECE_VALUES = 128  # so that any series fits a few frames


class Source:
    def __init__(self, log: Log, cadence: Cadence, schedule: Schedule, queue_bytes: int) -> None:
        self.log = log
        self.wake_at_ms = NEVER
        self._cadence = cadence
        self._schedule = schedule
        self._answer_bits = 8 * min(ANSWER_BYTES, queue_bytes // 3)
        self._watch = Watch(None)
        self._unconfirmed = False
        self._sent = (0, 0)  # the latest span that was sent in full: the next series may anchor on it

    def take_up(self, now_ms: int, watch: Watch) -> None:
        """The watch also applies to the round that is under way, as the log holds all of it."""
        if watch == self._watch:
            self._sent = (0, 0)  # the base repeats itself when it has lost track
        self._watch, self._unconfirmed = watch, True
        self.reschedule(now_ms)

    def reschedule(self, now_ms: int) -> None:
        watch = self._watch
        self.wake_at_ms = NEVER if watch.band is None else self._schedule.next_end_ms(now_ms, watch.round_ms)

    def end_round(self, now_ms: int, slot: int) -> tuple[Topic, list[Fact]]:
        start_ms, end_ms = self._schedule.round_at(now_ms, self._watch.round_ms)
        topic = Topic(end_ms, end_ms - start_ms)
        self.reschedule(now_ms)
        return topic, self._claim(now_ms, slot, topic) if now_ms - topic.end_ms < TOO_LATE_MS else []

    def answer(self, now_ms: int, slot: int, ask: Ask) -> list[Fact]:
        topic = Topic(ask.end_ms, ask.end_ms - ask.start_ms)
        is_round = topic.round_ms <= self._watch.round_ms and 0 <= now_ms - ask.end_ms < TOO_LATE_MS
        if ask.exact or not is_round:
            return self._recount(now_ms, slot, ask)
        self._unconfirmed = True
        return self._claim(now_ms, slot, topic)

    def _claim(self, now_ms: int, slot: int, topic: Topic) -> list[Fact]:
        """One claim for the round, unless the log has a hole in it or too many readings."""
        start_ms, end_ms = topic.start_ms, topic.end_ms
        anchor_ms = start_ms - topic.round_ms
        from_ms = anchor_ms if self._sent[0] <= anchor_ms and start_ms <= self._sent[1] else start_ms
        stretches = self.log.read(from_ms, end_ms, now_ms)
        if [stretch[:2] for stretch in stretches] != [(from_ms, end_ms)]:
            return self._recount(now_ms, slot, Ask(start_ms, end_ms, exact=True))
        before = [reading for reading in stretches[0].readings if reading[0] < start_ms]
        readings = stretches[0].readings[len(before) :]
        coded = None
        if not self._within_band(readings):
            if len(readings) * len(readings[0][1]) > PIECE_VALUES:
                return self._recount(now_ms, slot, Ask(start_ms, end_ms, exact=True))
            coded = series.encode(readings, start_ms, end_ms, self._cadence, before)
            self._sent = (start_ms, end_ms)
        confirms, self._unconfirmed = self._watch.serial if self._unconfirmed else None, False
        return [Claim(topic, slot, coded, confirms)]

    def _recount(self, now_ms: int, slot: int, ask: Ask) -> list[Fact]:
        """Newest first, and only as much as fits: the base asks again for the rest."""
        facts: list[Fact] = []
        room_bits, until_ms = self._answer_bits, min(ask.end_ms, now_ms)
        for stretch in reversed(self.log.read(ask.start_ms, until_ms, now_ms)):
            if stretch.end_ms < until_ms:
                facts.append(Hole(slot, stretch.end_ms, until_ms))
            for piece in _pieces(stretch):
                facts.append(self._describe(slot, piece, ask.exact))
                room_bits -= fact_bits(facts[-1])
                if room_bits <= 0:
                    return facts
            until_ms = stretch.start_ms
        if ask.start_ms < until_ms:
            facts.append(Hole(slot, ask.start_ms, until_ms))
        elif ask.end_ms >= self._sent[1] and all(isinstance(fact, Logged) for fact in facts):
            self._sent = (ask.start_ms, ask.end_ms)
        return facts

    def _within_band(self, readings: list[series.Reading]) -> bool:
        watched = self._watch.band
        return watched is None or band.contains(watched, band.around(values for _, values in readings))

    def _describe(self, slot: int, piece: Stretch, exact: bool) -> Fact:
        start_ms, end_ms, readings = piece
        if not exact and self._within_band(readings):
            # A mere threshold is short to say, and many sources have the same.
            watched, tight = self._watch.band, band.around(values for _, values in readings)
            return Bounded(slot, start_ms, end_ms, watched if watched and band.is_open(watched) else tight)
        return Logged(slot, start_ms, end_ms, series.encode(readings, start_ms, end_ms, self._cadence))


def _pieces(stretch: Stretch) -> list[Stretch]:
    """Cuts a stretch into spans with few enough readings, newest first."""
    start_ms, end_ms, readings = stretch
    most = max(1, PIECE_VALUES // len(readings[0][1])) if readings else 1
    pieces = []
    while len(readings) > most:
        cut_ms = readings[-most][0]
        pieces.append(Stretch(cut_ms, end_ms, readings[-most:]))
        end_ms, readings = cut_ms, readings[:-most]
    return [*pieces, Stretch(start_ms, end_ms, readings)]
