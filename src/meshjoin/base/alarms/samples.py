"""One source's readings in one window: whether they can be believed, and which samples they lack.

The one assumption is that a sample which was skipped was no worse than those around it. So each that is
missing is given the least or the greatest value of its window and the one before.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple, Protocol

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from meshjoin.alarms.verdicts import HOLE, Window
from meshjoin.base.alarms.places import Watch
from meshjoin.deployment import DAY_MS, Column, Table
from meshjoin.query.model import fold_case
from meshjoin.wire.lapses import jitter_ms, shortest_lapse_ms

LONGEST_SKIP = 4  # times the shortest lapse, which makes 12 periods and two minutes
STEPS_BEFORE = 120  # periods before an alarm, in which a source that did not raise it may have failed
NEAR_GAPS = 6  # on each side of a gap, which show the pace of a burst

# A mix says which missing samples are high: four bits for the earlier half's in turn, and four for the rest.
HIGH, LOW, RISE, FALL = 0xFF, 0x00, 0xF0, 0x0F
FOURS = range(0x11, HIGH, 0x11)


@dataclass
class Lacking(Exception):
    """A span of which the source's readings must be fetched first."""

    start_ms: int
    end_ms: int


class Logs(Protocol):
    def readings(self, index: int, start_ms: int, end_ms: int) -> tuple[np.ndarray, np.ndarray]:
        """Their times and values. Raises Lacking."""

    def has_hole(self, index: int, start_ms: int, end_ms: int) -> bool:
        """Whether the log has lost some of that span."""


class Life(NamedTuple):
    """Of an open alarm: the windows that it has matched in."""

    from_ms: int  # the start of the first
    last_from_ms: int
    last_until_ms: int
    value: float | None = None  # in the last
    pasts: tuple[Watch, ...] = ()  # its text as it was bound in them, if a table has changed since
    is_partial: bool = False  # only the end of the window is examined
    shared: frozenset[str] = frozenset()  # the tables of which its place has several sources


@dataclass(frozen=True)
class Samples:
    ts: np.ndarray  # of all that were due
    values: np.ndarray
    is_missing: np.ndarray  # by sample and column
    least: np.ndarray  # by column, of those around them
    most: np.ndarray
    last: np.ndarray  # the newest values, which stand for a window in which no sample was due
    fault: str | None = None  # why none can be believed

    @classmethod
    def faulty(cls, why: str) -> "Samples":
        nothing = np.empty(0, np.int64)
        return cls(nothing, nothing, nothing, nothing, nothing, nothing, why)

    def filled(self, mixes: Sequence[int]) -> np.ndarray:
        """With the missing ones at their least or greatest, by each column's mix."""
        if not self.is_missing.any():
            return self.values
        order, is_late = self.ts.argsort(), 2 * self.ts > self.ts.min() + self.ts.max()
        turns = self.is_missing[order].cumsum(axis=0)[order.argsort()] % 4
        is_high = np.array(mixes) >> (turns + 4 * is_late[:, None]) & 1
        return np.where(self.is_missing, np.where(is_high, self.most, self.least), self.values)


class Source:
    def __init__(self, logs: Logs, watch: Watch, index: int) -> None:
        entry, deployment, names = watch.entry, watch.entry.deployment, watch.deciding
        self._logs, self._index = logs, index
        self._station, self._fleet = deployment.stations[index], deployment.fleet
        self._table = table = deployment.settings.tables[deployment.stations[index].kind]
        self._deciding = [
            (at, each) for at, each in enumerate(table.columns) if fold_case(each.name) in names
        ]
        self._added_ms = deployment.fleet.added_ms[deployment.stations[index].node]
        self._left_ms = entry.left_ms.get(index)
        self._is_paired = watch.is_paired

    def samples(self, window: Window, start_ms: int, life: Life) -> Samples:
        """From then to the window's end. Raises Lacking."""
        table, end_ms = self._table, min(window.end_ms, self._left_ms or window.end_ms)
        ts, values = self._readings(start_ms, end_ms)
        if len(ts) and self._added_ms > max(start_ms, 0) and not self._follows_a_gap(int(ts[0])):
            start_ms = int(ts[0])  # no sample was due before it had been installed
        around_ts, around, is_null = ts, values, self._nulls(values)
        before_ms = start_ms - max(window.end_ms - window.follows_ms, shortest_lapse_ms(table.period_ms))
        due = ts[:0] if table.tips_only else self._skipped_ms(ts, before_ms, start_ms, end_ms)
        if len(due) or is_null.any() or not (len(ts) or table.tips_only):
            around_ts, around = self._readings(before_ms, end_ms)
            if not table.tips_only and self._has_stopped(around_ts, due, start_ms, end_ms):
                is_lost = self._logs.has_hole(self._index, max(start_ms, self._added_ms, 0), end_ms)
                return Samples.faulty(HOLE if is_lost else "its sensor has stopped for a time")
            if self._is_paired and not (len(ts) or len(due) or table.tips_only):
                due = np.array([start_ms])  # or two slow sensors would seem dry whenever they miss each other
        if table.tips_only and self._logs.has_hole(self._index, max(start_ms, self._added_ms, 0), end_ms):
            return Samples.faulty(HOLE)
        least, most = np.zeros((2, values.shape[1]), np.int64)
        if len(around):
            least, most = around.min(axis=0), around.max(axis=0)
        for at, column in self._deciding:
            is_known, nulls_ms = ~self._nulls(around)[:, at], ts[is_null[:, at]]
            has_turned = len(nulls_ms) and self._has_stopped(around_ts[is_known], nulls_ms, start_ms, end_ms)
            if has_turned and not self._has_always_lacked(at, end_ms, life):
                return Samples.faulty(f"{column.name} has turned NULL")
            known = values[~is_null[:, at], at] if len(ts) else around[is_known, at][-1:]
            if why := self._why_implausible(at, column, known, (start_ms, end_ms), life):
                return Samples.faulty(why)
            least[at] = around[is_known, at].min(initial=most[at])
        is_missing = np.concatenate([is_null, np.ones((len(due), len(least)), bool)])
        values = np.concatenate([values, np.zeros((len(due), len(least)), np.int64)])
        last = around[-1] if len(around) else most
        return Samples(np.concatenate([ts, due]), values, is_missing, least, most, last)

    def _follows_a_gap(self, first_ms: int) -> bool:
        """Whether it has taken another's spot, which went unmeasured for a time before that first reading."""
        own, fleet = self._station, self._fleet
        stays = (each for node, some in fleet.stays.items() for each in some if node != own.node)
        same = (e for e in stays if (e.station.kind, e.station.x, e.station.y) == (own.kind, own.x, own.y))
        left_ms = max((each.until_ms for each in same if each.until_ms <= first_ms), default=first_ms)
        return first_ms - left_ms > shortest_lapse_ms(self._table.period_ms)

    def _readings(self, start_ms: int, end_ms: int) -> tuple[np.ndarray, np.ndarray]:
        return self._logs.readings(self._index, max(start_ms, self._added_ms, 0), end_ms)

    def _skipped_ms(self, ts: np.ndarray, before_ms: int, start_ms: int, end_ms: int) -> np.ndarray:
        """When the samples were due that these lack. Where sampling jitters, only the readings beyond an edge
        show whether one was skipped there, and it may then have lain on either side."""
        period_ms, slack_ms = self._table.period_ms, jitter_ms(self._table)
        head_ms = slack_ms * (not len(ts) or ts[0] - start_ms >= period_ms - slack_ms)
        tail_ms = slack_ms * (not len(ts) or end_ms - ts[-1] > period_ms - slack_ms) * (self._left_ms is None)
        span = start_ms - 2 * head_ms if len(ts) else before_ms, end_ms + 2 * tail_ms
        due = _missing_ms(
            self._table, self._readings(*map(int, span))[0], start_ms - head_ms, end_ms + tail_ms
        )
        return np.unique(due.clip(start_ms, end_ms - 1))

    def _has_stopped(self, known_ms: np.ndarray, missing_ms: np.ndarray, start_ms: int, end_ms: int) -> bool:
        """Whether samples are missing that have none around them. That is more than a skip."""
        lapse_ms = shortest_lapse_ms(self._table.period_ms)
        if not len(known_ms) or end_ms - known_ms[-1] > lapse_ms or (missing_ms < known_ms[0]).any():
            return True
        return bool((np.diff(known_ms.clip(start_ms)) >= LONGEST_SKIP * lapse_ms).any())

    def _nulls(self, values: np.ndarray) -> np.ndarray:
        is_null = np.zeros(values.shape, bool)
        for at, column in self._deciding:
            is_null[:, at] = column.nullable & (values[:, at] == column.null)
        return is_null

    def _has_always_lacked(self, at: int, end_ms: int, life: Life) -> bool:
        """The flood went on without that column of this station, which has had no value since it began."""
        ts, values = self._readings(life.from_ms, end_ms)
        return bool(self._nulls(values)[:, at].all() and (ts < life.last_until_ms).any())

    def _series(self, at: int, start_ms: int, end_ms: int, is_shared: bool) -> tuple[np.ndarray, np.ndarray]:
        """The times and values of that column. Where another source may have raised the alarm, this one may
        have failed before. So its series begins earlier, and earlier again while it is flat, up to a day."""
        before_ms = STEPS_BEFORE * self._table.period_ms * is_shared
        while True:
            ts, values = self._readings(start_ms - min(before_ms, DAY_MS), end_ms)
            ts, series = (each[~self._nulls(values)[:, at]] for each in (ts, values[:, at]))
            if not (0 < before_ms < min(DAY_MS, start_ms) and len(np.unique(series)) == 1):
                return ts, series
            before_ms *= 8

    def _why_implausible(
        self, at: int, column: Column, known: np.ndarray, span: tuple[int, int], life: Life
    ) -> str | None:
        def shown(value: int) -> str:
            return f"{value / 10**column.scale:.{column.scale}f}"

        for limit, side, sign in (column.least, "below", -1), (column.most, "above", 1):
            if limit is not None and len(wrong := known[sign * known > sign * limit]):
                return f"{column.name} is {shown(wrong[-1])}, {side} its limit of {shown(limit)}"
        if column.step is None:
            return None
        ts, series = self._series(at, min(life.from_ms, span[0]), span[1], self._table.name in life.shared)
        if self._added_ms < life.last_until_ms and not (ts < life.last_until_ms).any():
            return f"its log has lost the {column.name} of the flood, so no step can be ruled out"
        periods = np.where(series[1:] == 0, 1, (np.diff(ts) // self._table.period_ms).clip(1))
        if jump := _standing_jump(
            series, column.step, periods, min(int(ts.searchsorted(span[0])), len(ts) - 1)
        ):
            return f"{column.name} has jumped from {shown(jump[0])} to {shown(jump[1])}"
        return None


def _missing_ms(table: Table, ts: np.ndarray, start_ms: int, end_ms: int) -> np.ndarray:
    """When the samples were due that these lack in that span. In a burst they are due at its own pace."""
    period_ms = table.period_ms
    if not len(ts):
        return np.arange(start_ms, end_ms, period_ms)
    gaps_ms = np.diff(ts)
    paces_ms = _paces_ms(table, gaps_ms)
    counts = (2 * gaps_ms - paces_ms) // (2 * paces_ms)
    inner = (
        ts[at] + gaps_ms[at] * np.arange(1, counts[at] + 1) // (counts[at] + 1)
        for at in np.flatnonzero(counts > 0)
    )
    edges_ms = paces_ms[[0, -1]] if len(gaps_ms) else [period_ms] * 2
    first_ms, last_ms = (each if 2 * each < period_ms else period_ms for each in edges_ms)
    ends = (
        np.arange(ts[0] - first_ms, start_ms - 1, -first_ms),
        np.arange(ts[-1] + last_ms, end_ms, last_ms),
    )
    due = np.concatenate([*ends, *inner])
    return due[(start_ms <= due) & (due < end_ms)]


def _paces_ms(table: Table, gaps_ms: np.ndarray) -> np.ndarray:
    """At which samples were due in each gap. Two short gaps nearby show a burst, however much it skips."""
    period_ms = table.period_ms
    if table.burst == 1 or not len(gaps_ms):
        return np.full_like(gaps_ms, period_ms)
    near_ms = sliding_window_view(np.pad(gaps_ms, NEAR_GAPS, constant_values=period_ms), 2 * NEAR_GAPS + 1)
    beside_ms = np.maximum(near_ms[:, NEAR_GAPS - 1], near_ms[:, NEAR_GAPS + 1]).clip(max=period_ms)
    short_ms = np.partition(near_ms, 1)[:, 1]
    return np.where(2 * short_ms < period_ms, short_ms, beside_ms)


def _standing_jump(series: np.ndarray, step: int, periods: np.ndarray, first: int) -> tuple[int, int] | None:
    """The step that discredits any reading from the `first` on. One does so until the readings are back
    within a step of the last good one, or past it. Across a gap, each of its `periods` allows a step, unless
    that leads to zero."""
    steps, at = np.diff(series), 0
    for jump in np.flatnonzero(abs(steps) > step * periods).tolist():
        if jump >= at:
            good, later = series[jump], series[jump + 1 :]
            is_back = (later - good) * np.sign(steps[jump]) <= step
            at = jump + 1 + (int(is_back.argmax()) if is_back.any() else len(later))
            if at > first:
                return int(good), int(later[0])
    return None
