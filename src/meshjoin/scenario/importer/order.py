"""What the order of a station's lines says about their times.

A time that steps against that order may have been misread: its clock has twelve hours, its date is wrong, or
its zone has a summer time. It stops the import if that would explain it. Else it came late, or begins
another download.
"""

from collections.abc import Iterator
from zoneinfo import ZoneInfo

import numpy as np

from meshjoin.scenario.importer.description import Order
from meshjoin.scenario.importer.sheets import Mask, Rows
from meshjoin.scenario.importer.zones import DAY_MS, HOUR_MS, YEAR_MS, Times, offsets_ms

LATE_ARRIVAL_MS = HOUR_MS // 2  # no misreading steps back so little, but telemetry overtakes itself
JITTER = 1.1  # of a regular logger's longest step to its shortest
_WITH_SUMMER_TIME = (
    "Europe/London",
    "Europe/Berlin",
    "Europe/Athens",
    "America/New_York",
    "Australia/Sydney",
)


def in_turn(series: Rows, rows: Mask, order: Order | None) -> tuple[Rows, Mask]:
    """Those rows by series, oldest first. And for each but the first, whether it continues a series."""
    turn = np.flatnonzero(rows)[:: -1 if order == Order.NEWEST_FIRST else 1]
    keys = series[turn].astype(np.min_scalar_type(series.max(initial=0)))  # narrow keys sort in linear time
    turn = turn[np.argsort(keys, kind="stable")]
    return turn, np.diff(series[turn]) == 0


def may_have_twelve_hours(local: Times) -> bool:
    return bool((local % DAY_MS < 13 * HOUR_MS).all())


def proposed_order(local: Times, series: Rows, rows: Mask) -> Order | None:
    """That of most steps. If the hours may lack their PM, the dates decide, and one step back does not."""
    turn, continues = in_turn(series, rows, None)
    steps, days = np.sign(np.diff(local[turn]))[continues], np.diff(local[turn] // DAY_MS)[continues]
    days = np.sign(days[abs(days) < YEAR_MS // DAY_MS])  # a clock that was not set says nothing
    if not steps.any():
        return None

    def is_mixed(signs: Rows) -> bool:
        return bool(min((signs > 0).sum(), (signs < 0).sum()) >= max(2, np.count_nonzero(signs) / 4))

    is_short = may_have_twelve_hours(local[turn])
    if is_mixed(steps) and (is_mixed(days) if days.any() else not is_short):
        return Order.ANY
    sign = -1 if ((days.sum() or steps.sum() + 1) if is_short else steps.sum()) < 0 else 1
    return Order.OLDEST_FIRST if sign > 0 else Order.NEWEST_FIRST


def _came_twice_somewhere(local: Times) -> Mask:
    return np.logical_or.reduce([np.greater(*offsets_ms(local, ZoneInfo(z))) for z in _WITH_SUMMER_TIME])


def with_closing_midnights(local: Times) -> Times:
    return np.where(local % DAY_MS == 0, local + DAY_MS, local)


def midnight_ends_day(local: Times, series: Rows, rows: Mask, order: Order | None) -> bool:
    """Whether 00:00 follows later times of its own date, and would always be in step as that date's end."""
    if order == Order.ANY or not (rows & (local % DAY_MS == 0)).any():
        return False
    turn, continues = in_turn(series, rows, order)
    times = local[turn]
    is_midnight, steps = times % DAY_MS == 0, np.diff(with_closing_midnights(times))
    into, out_of = continues & is_midnight[1:], continues & is_midnight[:-1]
    is_late = into & (np.diff(times) < 0) & (np.diff(times // DAY_MS) == 0)
    longest = min(steps[continues & ~into].max(initial=0), 12 * HOUR_MS)
    return bool(is_late.any() and (steps[into | out_of] > 0).all() and (steps[is_late] <= longest).all())


def passes(local: Times, is_twice: Mask) -> Iterator[tuple[Rows, Rows | None]]:
    """Of one series' times, oldest first. For each hour that came twice: its rows, and those of them that
    came after the clocks went back, if one step back tells that."""
    doubtful = np.flatnonzero(is_twice)
    for rows in np.split(doubtful, np.flatnonzero(np.diff(local[doubtful] // DAY_MS)) + 1):
        steps = np.diff(local[rows])
        around = local[max(rows[0] - 1, 0) : rows[-1] + 2]
        is_hourly = len(rows) == 2 and not (np.diff(around) % HOUR_MS).any()  # it has 01:00, 01:00
        back = np.flatnonzero(steps <= 0 if is_hourly else steps < 0)
        is_one_run = np.ptp(rows) == len(rows) - 1
        yield rows, rows[back[0] + 1 :] if len(back) == 1 and is_one_run else None


def _came_late(utc: Times, continues: Mask, at: Rows) -> Mask:
    """Of these steps back. A misread line leaves a gap where it stands, and one that came late fills one."""
    spacing = np.ptp(utc) + 2 * YEAR_MS  # between series
    keys = utc + spacing * np.r_[0, np.cumsum(~continues)]
    latest, end = np.maximum.accumulate(keys), keys.max() + spacing
    every, leading = np.append(np.sort(keys, kind="stable"), end), np.append(latest, end)
    gap = leading[np.searchsorted(latest, latest[at], "right")] - latest[at]
    to_next = every[np.searchsorted(every, keys[at], "right")] - keys[at]
    steps = np.diff(every)
    is_in_step = np.maximum(gap, to_next) < JITTER * steps[steps > 0].min(initial=YEAR_MS)
    return np.asarray(is_in_step | (latest[at] - keys[at] <= LATE_ARRIVAL_MS))


def missteps(local: Times, utc: Times, continues: Mask, is_bare: Mask) -> Iterator[tuple[int, str]]:
    """Of times that are `in_turn`: each that steps against the one before, with the likely cause.

    Those that are bare state no zone."""
    steps = np.diff(utc)
    near = np.flatnonzero(continues & is_bare[1:] & (steps <= 0) & (steps > -HOUR_MS)) + 1
    near = near[(steps[near - 1] < 0) | (local[near] % HOUR_MS == 0)]
    for at in near[_came_twice_somewhere(local[near])] if len(near) else ():
        yield at, "If that hour came twice, as the clocks went back, give a --zone such as Europe/London"
    starts = np.r_[0, np.flatnonzero(~continues | (steps < 0)) + 1, len(utc)]
    is_short = may_have_twelve_hours(local)
    runs = np.flatnonzero(continues[starts[1:-1] - 1])
    if len(runs) and not (is_short and np.ptp(local % DAY_MS)):
        runs = runs[~_came_late(utc, continues, starts[runs + 1])]
    for run in runs:
        first, at, end = starts[run : run + 3]
        earlier, later = utc[first:at], utc[at:end]
        is_copy = later[0] in earlier or earlier[0] in later
        if local[at] // DAY_MS != local[at - 1] // DAY_MS:
            is_unset = -steps[at - 1] > YEAR_MS  # `build` says more of such a clock
            is_older = later[-1] < earlier[0] and (min(len(earlier), len(later)) > 1 or is_unset)
            if not is_copy and not is_older:
                yield at, "If its date is wrong, correct it"
        elif local[at] % DAY_MS == 0 and not np.isin(later[1:2], earlier).any():
            yield at, "If that midnight ends its day, write it as 24:00"
        elif is_short and (not is_copy or -steps[at - 1] >= 6 * HOUR_MS):
            yield at, "If its clock has twelve hours, write AM and PM"
        elif not is_copy:
            yield at, "If it lacks its PM, or is of the next day, correct it"
