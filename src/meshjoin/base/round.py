"""The round as the base sees it: its phase, and which sources are only slow.

    round ends                                                              next round ends
        |---- COLLECTING ----|------------------ REPAIRING --------------|- HUSHED -|
          the wave has the channel  requests, orders and the backlog have it   it clears

A source whose batch is still on its way must not be asked. That would double the load, so that the next wave
would be later still. So the base measures how long batches take, and waits for that long.
"""

from collections.abc import Collection
from enum import Enum, auto

import numpy as np

from meshjoin.net.timing import Timing

HUSH_MS = 2_000
COLLECTING_SHARES = 0.25, 0.45  # of the time to the deadline: the least and the most that a wave is given
SPARE_MS = 5_000  # that a batch is given beyond what most have lately taken
FLOWING_TRIES = 36  # between batches, at most, while a wave is still coming in
TRICKLING_TRIES = 90  # the same, for a wave that is late with no failure
USUAL_PERCENTILE = 90
LONGEST_QUIET_DELAY_MS = 22_000  # that is allowed for a wave of which nothing is coming, whatever is usual
LONGEST_DELAY_MS = 40_000  # that is remembered
COVERED_ROUNDS = 4  # of which it is remembered whose batches have come


class Phase(Enum):
    COLLECTING = auto()
    REPAIRING = auto()
    HUSHED = auto()


class Event(Enum):
    ROUND_ENDS = auto()
    WAVE_IS_IN = auto()
    END_IS_NEAR = auto()


TRANSITIONS = {
    (Phase.COLLECTING, Event.WAVE_IS_IN): Phase.REPAIRING,
    (Phase.REPAIRING, Event.END_IS_NEAR): Phase.HUSHED,
    (Phase.REPAIRING, Event.ROUND_ENDS): Phase.COLLECTING,
    (Phase.HUSHED, Event.ROUND_ENDS): Phase.COLLECTING,
}
"""Any other event leaves the phase as it is."""


class Round:
    def __init__(self, timing: Timing, stations: int) -> None:
        self.phase = Phase.HUSHED
        self.end_ms, self.next_end_ms = -1, 0
        self.due = np.zeros(stations, bool)
        """By index: it should speak in this round without being asked."""
        self.summaries_ms = np.full(stations, -1)
        """By index: the end of the latest round in which it had a summary of several rounds to send."""
        self.delivered_ms = np.full(stations, -1)
        """By index: when it last handed a wave to a gateway."""
        self._timing = timing
        self._parts: dict[int, tuple[np.ndarray, Round]] = {}  # by zone, if there are several
        self._heavy_round = -1, 0  # the end of the latest such round, and until when its wave is awaited
        self._came_ms: dict[int, int] = {}  # by the end of a recent round: when its latest batch came
        self._delays_ms: list[list[int]] = [[], [], []]  # one for each source, of the latest three rounds
        self._usual_delay_ms = self.batch_ms = self._opened_ms = self._held_up_ms = 0
        self.is_held = False  # it opens no window
        self._covered: dict[int, set[int]] = {}  # by the end of a recent round

    @property
    def is_collecting(self) -> bool:
        return self.phase == Phase.COLLECTING

    def part(self, zone: int, has: np.ndarray) -> "Round":
        """The same round in one zone, whose wave may be in before the others'."""
        self._parts[zone] = has, (part := Round(self._timing, len(has)))
        return part

    def apply(self, event: Event) -> None:
        for _, part in self._parts.values():
            part.apply(event)
        self.phase = TRANSITIONS.get((self.phase, event), self.phase)

    def begin(self, end_ms: int, round_ms: int, due: np.ndarray) -> None:
        for has, part in self._parts.values():
            part.begin(end_ms, round_ms, due & has)
        self.apply(Event.ROUND_ENDS)
        self.end_ms, self.next_end_ms, self.due = end_ms, end_ms + round_ms, due
        self._came_ms = {ms: came_ms for ms, came_ms in self._came_ms.items() if ms >= end_ms - round_ms}
        self._covered = {
            ms: each for ms, each in self._covered.items() if ms > end_ms - COVERED_ROUNDS * round_ms
        }
        self._delays_ms = [*self._delays_ms[1:], []]
        # One slow round is damage, and two are the load. After a silence, the wave may be of any size.
        self._usual_delay_ms = min(
            int(np.percentile(each or [round_ms // 2], USUAL_PERCENTILE)) for each in self._delays_ms[:2]
        )

    def note_summaries(self, is_due: np.ndarray, time_left_ms: int) -> None:
        """The usual delay says nothing of such a wave, so it is given as long as any may have."""
        for has, part in self._parts.values():
            part.note_summaries(is_due & has, time_left_ms)
        if is_due.any():
            self.summaries_ms[is_due] = self.end_ms
            self._heavy_round = self.end_ms, self.end_ms + int(COLLECTING_SHARES[1] * time_left_ms)

    def note_batch(self, now_ms: int, end_ms: int, sources: Collection[int], zone: int = 0) -> None:
        if zone in self._parts:
            self._parts[zone][1].note_batch(now_ms, end_ms, sources)
        self._delays_ms[-1] += [min(now_ms - end_ms, LONGEST_DELAY_MS)] * len(sources)
        self._came_ms[end_ms] = now_ms
        self._covered.setdefault(end_ms, set()).update(sources)
        if end_ms == self.end_ms and sources:
            self.batch_ms = now_ms

    def covered_in(self, end_ms: int) -> set[int]:
        """The stations whose batches of that round have come."""
        return self._covered.get(end_ms, set())

    def note_part_of_batch(self, came_ms: int) -> None:
        """A large batch takes seconds to arrive."""
        self.batch_ms = max(self.batch_ms, came_ms)

    def note_held_up(self, now_ms: int) -> None:
        """The wave stands in the queues behind answers that the base has asked for."""
        self._held_up_ms = now_ms

    def is_end_near(self, now_ms: int) -> bool:
        """The hush must leave most of a short round for repair."""
        return self.next_end_ms - now_ms <= min(HUSH_MS, (self.next_end_ms - self.end_ms) // 3)

    def is_time_to_open(self, now_ms: int, time_left_ms: int) -> bool:
        """Once in a round. A slow wave must not hold up the requests for sources that are no part of it."""
        is_time = not self.is_collecting or now_ms - self.end_ms >= COLLECTING_SHARES[0] * time_left_ms
        if is_due := is_time and self._opened_ms < self.end_ms and not self.is_held:
            self._opened_ms = self.end_ms
        return is_due

    def has_waited_enough(self, now_ms: int, time_left_ms: int) -> bool:
        """Then the wave counts as in, whatever is still on its way."""
        least_ms, most_ms = (share * time_left_ms for share in COLLECTING_SHARES)
        return now_ms - self.end_ms >= min(max(self._usual_delay_ms + SPARE_MS, least_ms), most_ms)

    def is_wave_flowing(self, now_ms: int, end_ms: int, failed_ms: int = 0) -> bool:
        """Whether batches of the round that ended then may well be on their way still. `failed_ms` is when a
        node last failed: that explains a missing wave better than its weight does."""
        usual_ms, flowing_ms = self._usual_delay_ms, FLOWING_TRIES * self._timing.crowded_ms
        if now_ms - self._came_ms.get(end_ms, -flowing_ms) >= flowing_ms:
            usual_ms = min(usual_ms, LONGEST_QUIET_DELAY_MS)
        is_early = now_ms < max(end_ms + usual_ms, self._held_up_ms * (end_ms == self.end_ms)) + SPARE_MS
        is_coming_in = now_ms - self.batch_ms < flowing_ms
        is_early |= failed_ms < end_ms == self._heavy_round[0] and now_ms < self._heavy_round[1]
        return is_early or (is_coming_in and end_ms == self.end_ms)

    def is_wave_trickling(self, now_ms: int, end_ms: int) -> bool:
        """Where nothing has failed, relays have only stopped waiting, and the rest comes by itself. The later
        a wave, the fuller the channel, and the longer the gaps between its batches."""
        came_ms = max(self._came_ms.get(end_ms, 0), self.batch_ms * (end_ms == self.end_ms))
        return now_ms - came_ms < min((came_ms - end_ms) // 2, TRICKLING_TRIES * self._timing.crowded_ms)
