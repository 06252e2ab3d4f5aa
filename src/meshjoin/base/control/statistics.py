"""What the base has seen of each source lately. It feeds the planner and the status, and proves nothing."""

from typing import NamedTuple

import numpy as np

from meshjoin.base.evidence.intake import Taken
from meshjoin.deployment import Values
from meshjoin.planner.load import Observed
from meshjoin.planner.outlook import Outlook
from meshjoin.planner.workload import Workload
from meshjoin.wire.batch import Readings

PACKED_ROUNDS, FEWEST_SHARING = 3, 8  # a batch of fewer sources is mostly its heading
MEMORY_ROUNDS = 3


class Activity(NamedTuple):
    """A copy of some of the `Statistics`, for the status page."""

    spoke_ms: np.ndarray
    sent_ms: np.ndarray
    reading_ms: np.ndarray
    blank_ms: np.ndarray


class Statistics:
    """Arrays are by station."""

    def __init__(self, workload: Workload) -> None:
        season, size = workload.season, len(workload.deployment.stations)
        self.outlook = Outlook(season.typical, season.has_typical, season.anything)
        self.spoke_ms = np.full(size, -1)  # the end of the latest round that it was covered in
        self.is_steady = np.zeros(size, bool)  # it was covered in the round before that too
        self.sent_ms = np.full(size, -1)  # the end of the latest whose readings reached the base
        self.untimed_ms = np.full(size, -1)  # and of the latest whose readings came without their times
        self.reading_ms = np.full(size, -1)  # it is known to have taken a reading about then
        self.blank_ms = np.full(size, -1)  # it is known to have been taking none about then
        self._deployment = workload.deployment
        self._blank_spans: dict[int, tuple[int, int]] = {}  # the latest that is unbroken
        self.latest: dict[int, tuple[Values, ...]] = {}  # values that it has lately measured
        self._values, self._packed_bits = season.typical.copy(), np.zeros(size)
        self._round_bits, self._shipped_bits, self._series_bits = (
            np.zeros(size),
            np.zeros(size),
            np.full(size, np.nan),
        )

    def note_batch(self, taken: Taken, is_banded: bool) -> None:
        start_ms, end_ms, covered = (
            taken.coverage.start_ms,
            taken.coverage.end_ms,
            list(taken.coverage.covered),
        )
        before_ms = self.spoke_ms[covered]
        self.is_steady[covered] = np.where(before_ms < end_ms, before_ms >= start_ms, self.is_steady[covered])
        self.spoke_ms[covered] = np.maximum(self.spoke_ms[covered], end_ms)
        self.sent_ms[list(taken.shipped_bits)] = end_ms
        self.untimed_ms[taken.untimed] = end_ms
        for station, from_ms in taken.blank.items():
            self._note_blank(station, from_ms, end_ms)
        self.reading_ms[sorted(set(covered) - {*taken.blank, *taken.readings})] = end_ms
        for station, readings in taken.readings.items():
            self.note_readings(station, start_ms, end_ms, readings, is_banded)
        for station, bits in taken.shipped_bits.items():
            known_bits = self._series_bits[station]
            if bits:
                self._series_bits[station] = (
                    bits if np.isnan(known_bits) else min(bits, known_bits + (bits - known_bits) * 0.7)
                )
            self._round_bits[station] = np.nan_to_num(self._series_bits[station], nan=24.0)

    def _note_blank(self, station: int, from_ms: int, end_ms: int) -> None:
        """A sound sensor takes no reading in most spans that are no longer than its period."""
        since_ms, until_ms = self._blank_spans.get(station, (from_ms, end_ms))
        if from_ms <= until_ms and since_ms <= end_ms:
            from_ms = min(from_ms, since_ms)
        self._blank_spans[station] = max((from_ms, end_ms), (since_ms, until_ms), key=lambda span: span[1])
        table = self._deployment.settings.tables.get(self._deployment.stations[station].kind)
        if table and end_ms - from_ms > table.period_ms:
            self.blank_ms[station] = end_ms

    def note_readings(
        self, station: int, start_ms: int, end_ms: int, readings: Readings, is_banded: bool
    ) -> None:
        if readings and readings[-1][0] >= self.reading_ms[station] - (end_ms - start_ms):
            self.latest[station] = tuple({values for _, values in readings[-12:]})
            self._values[station, : len(readings[-1][1])] = readings[-1][1]
            self.reading_ms[station] = max(self.reading_ms[station], readings[-1][0])
            if is_banded:
                self.outlook.observe(station, end_ms, end_ms - start_ms, [values for _, values in readings])

    def note_status(self, now_ms: int, station: int, values: Values | None) -> None:
        if values is None:
            self.blank_ms[station] = now_ms
        else:
            self.latest[station], self.reading_ms[station] = (values,), now_ms
            self._values[station, : len(values)] = values

    def note_calm(self, now_ms: int, station: int) -> None:
        """Its sensor is working, and measures nothing that needs a follower."""
        self.latest.pop(station, None)
        self.reading_ms[station] = now_ms

    def note_packed(self, covered: list[int], size_bytes: int) -> None:
        bits = 8 * size_bytes / max(len(covered), FEWEST_SHARING)
        self._packed_bits[covered] += (bits - self._packed_bits[covered]) / PACKED_ROUNDS

    def end_round(self) -> None:
        self._shipped_bits += (self._round_bits - self._shipped_bits) / np.where(
            self._round_bits > self._shipped_bits, 1.5, MEMORY_ROUNDS
        )
        self._round_bits[:] = 0

    def activity(self) -> Activity:
        return Activity(*np.array([self.spoke_ms, self.sent_ms, self.reading_ms, self.blank_ms]))

    def observed(self, end_ms: int, round_ms: int) -> Observed:
        spoke = self.spoke_ms >= max(end_ms - round_ms, 0)
        known = self._values, self._shipped_bits, self._series_bits, self._packed_bits
        return Observed(spoke, *(each.copy() for each in known))
