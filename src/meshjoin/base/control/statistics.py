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
    blank_from_ms: np.ndarray
    sampled_ms: np.ndarray  # as `reading_ms`, but not by a status, which is still good after five skips


class Statistics:
    """Arrays are by index."""

    def __init__(self, workload: Workload) -> None:
        season, size = workload.season, len(workload.deployment.stations)
        self.outlook = Outlook(season.typical, season.has_typical, season.anything)
        self.spoke_ms = np.full(size, -1)  # the end of the latest round that it was covered in
        self.is_steady = np.zeros(size, bool)  # it was covered in the round before that too
        self.sent_ms = np.full(size, -1)  # the end of the latest whose readings reached the base
        self.untimed_ms = np.full(size, -1)  # and of the latest whose readings came without their times
        self.reading_ms = np.full(size, -1)  # it is known to have taken a reading about then
        self._sampled_ms = np.full(size, -1)  # the same, by its batches and readings alone
        self.blank_ms = np.full(size, -1)  # it is known to have been taking none about then
        self._blank_from_ms = np.full(size, -1)  # and since when, without a break
        self._read_since_ms = np.full(size, -1)  # it has taken one at some time since then
        self.latest: dict[int, tuple[Values, ...]] = {}  # values that it has lately measured
        self._values, self._packed_bits = season.typical.copy(), np.zeros(size)
        self._round_unmet, self._unmet_values = 0, 0.0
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
        for index, from_ms in taken.blank.items():
            if end_ms >= (until_ms := self.blank_ms[index]):
                earlier_ms = self._blank_from_ms[index] if from_ms <= until_ms else from_ms
                self._blank_from_ms[index], self.blank_ms[index] = min(earlier_ms, from_ms), end_ms
        for index, since_ms in taken.read_since_ms.items():
            self._read_since_ms[index] = max(self._read_since_ms[index], since_ms)
        unread = sorted(set(covered) - {*taken.blank, *taken.readings})
        self.reading_ms[unread], self._sampled_ms[unread] = end_ms, self._sampled_ms[unread].clip(end_ms)
        for index, readings in taken.readings.items():
            self.note_readings(index, start_ms, end_ms, readings, is_banded)
            self._round_unmet += len(readings) * (index not in taken.shipped_bits)
        for index, bits in taken.shipped_bits.items():
            known_bits = self._series_bits[index]
            if bits:
                self._series_bits[index] = (
                    bits if np.isnan(known_bits) else min(bits, known_bits + (bits - known_bits) * 0.7)
                )
            self._round_bits[index] = np.nan_to_num(self._series_bits[index], nan=24.0)

    def note_readings(
        self, index: int, start_ms: int, end_ms: int, readings: Readings, is_banded: bool
    ) -> None:
        if readings:
            self._sampled_ms[index] = max(self._sampled_ms[index], readings[-1][0])
        if readings and readings[-1][0] >= self.reading_ms[index] - (end_ms - start_ms):
            self.latest[index] = tuple({values for _, values in readings[-12:]})
            self._values[index, : len(readings[-1][1])] = readings[-1][1]
            self.reading_ms[index] = max(self.reading_ms[index], readings[-1][0])
            if is_banded:
                self.outlook.observe(index, end_ms, end_ms - start_ms, [values for _, values in readings])

    def note_status(self, now_ms: int, index: int, values: Values | None) -> None:
        if values is None:
            self._blank_from_ms[index], self.blank_ms[index] = -1, now_ms
        else:
            self.latest[index], self.reading_ms[index] = (values,), now_ms
            self._values[index, : len(values)] = values

    def note_calm(self, now_ms: int, index: int) -> None:
        """Its sensor is working, and measures nothing that needs a follower."""
        self.latest.pop(index, None)
        self.reading_ms[index] = now_ms

    def note_packed(self, covered: list[int], size_bytes: int) -> None:
        bits = 8 * size_bytes / max(len(covered), FEWEST_SHARING)
        self._packed_bits[covered] += (bits - self._packed_bits[covered]) / PACKED_ROUNDS

    def end_round(self) -> None:
        self._shipped_bits += (self._round_bits - self._shipped_bits) / np.where(
            self._round_bits > self._shipped_bits, 1.5, MEMORY_ROUNDS
        )
        self._round_bits[:] = 0
        self._unmet_values += (self._round_unmet - self._unmet_values) / MEMORY_ROUNDS
        self._round_unmet = 0

    def activity(self) -> Activity:
        reading_ms, sampled_ms = np.maximum([self.reading_ms, self._sampled_ms], self._read_since_ms)
        return Activity(
            *np.array(
                [self.spoke_ms, self.sent_ms, reading_ms, self.blank_ms, self._blank_from_ms, sampled_ms]
            )
        )

    def observed(self, end_ms: int, round_ms: int) -> Observed:
        spoke = self.spoke_ms >= max(end_ms - round_ms, 0)
        known = self._values, self._shipped_bits, self._series_bits, self._packed_bits
        values, shipped_bits, series_bits, packed_bits = (each.copy() for each in known)
        return Observed(spoke, values, shipped_bits, series_bits, packed_bits, self._unmet_values)
