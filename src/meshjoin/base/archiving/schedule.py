"""What an operator has asked to be archived, and whether the mesh can afford it.

A table's schedule is kept as a lookup table of one row, or of none once it is stopped, under a name that no
other can have. So it is saved, copied and restored like any table.
"""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from meshjoin.base.catalog.admission import AIR_TIME, ENERGY
from meshjoin.base.catalog.budget import MEMORY, Overrun
from meshjoin.base.health.batteries import Batteries
from meshjoin.base.past.cost import Cost, estimate_for
from meshjoin.deployment import DAY_MS, Deployment, Lookup, Settings
from meshjoin.memo import kept_with_first
from meshjoin.node.log import horizon_ms, most_records_per_period
from meshjoin.planner.energy import days_left
from meshjoin.planner.mesh import Mesh

PREFIX = "archive of "
MINUTE_MS, SHORTEST_MS = 60_000, 300_000  # of a step, and between two fetches
MOST_DAILY_READINGS = 20_000_000  # of one table: a day's file is written anew with each piece
TREES = 8  # that take turns in the estimate
ENERGY_MARGIN = 1.25  # for ragged sensors. With tidy ones, the estimate was twice what was spent, or more


class Schedule(NamedTuple):
    table: str
    every_ms: int
    step_ms: int  # of its totals, or 0 for whole readings
    from_ms: int
    set_ms: int = 0

    @property
    def folder_name(self) -> str:
        """Totals have other columns, so each step has a folder of its own."""
        return f"{self.table}-{self.step_ms // MINUTE_MS}m" if self.step_ms else self.table


class Price(NamedTuple):
    daily: Cost
    backlog: Cost  # of all that has passed since `from_ms`, as far as the logs reach
    days_left: float | None  # of the first battery to die, with all the archives
    days_left_without: float | None  # this one


def as_lookup(schedule: Schedule | None) -> Lookup:
    return Lookup(Schedule._fields, (schedule,) if schedule else (), ("text", *["integer"] * 4))  # type: ignore[arg-type]


def schedules_in(lookups: Mapping[str, Lookup]) -> list[Schedule]:
    rows: list[Any] = [row for name, each in lookups.items() if name.startswith(PREFIX) for row in each.rows]
    return sorted(map(Schedule._make, rows))


def floor_ms(settings: Settings, time_ms: int, size_ms: int) -> int:
    """The last multiple of that size since midnight, in UTC. It may lie before the mesh was started."""
    return time_ms - (time_ms + (settings.start_unix_ms or 0)) % size_ms


def logged_ms(settings: Settings, table: str) -> int:
    """At the usual rate."""
    return horizon_ms(settings.tables[table], settings.hardware.flash_bytes)


def surely_logged_ms(settings: Settings, table: str) -> int:
    """Even if it samples in a burst throughout."""
    return logged_ms(settings, table) // most_records_per_period(settings.tables[table])


def turn_ms(settings: Settings, schedule: Schedule) -> int:
    """The time between two fetches: a part of `every_ms`, if a burst could wrap a log in twice that."""
    every_ms, most_ms = schedule.every_ms, surely_logged_ms(settings, schedule.table) // 2
    parts_ms = [every_ms // count for count in range(1, every_ms // SHORTEST_MS + 1) if not every_ms % count]
    return next((each for each in parts_ms if each <= most_ms), parts_ms[-1])


def problem_with(schedule: Schedule, now_ms: int) -> str | None:
    _, every_ms, step_ms, from_ms, _ = schedule
    if every_ms < SHORTEST_MS or DAY_MS % every_ms:
        return "the time between fetches must divide a day, and be at least 5 minutes"
    if step_ms % MINUTE_MS or (step_ms and every_ms % step_ms):
        return "a step must be whole minutes, and divide the time between fetches"
    return "an archive cannot begin in the future" if from_ms > now_ms else None


def priced(
    schedule: Schedule,
    others: Sequence[Schedule],
    lacking_ms: np.ndarray,
    mesh: Mesh,
    batteries: Batteries,
    now_ms: int,
) -> tuple[Price, list[Overrun]]:
    """`lacking_ms` is by index: how much of the past it would be asked for."""
    deployment, settings = mesh.deployment, mesh.deployment.settings
    (daily, daily_j), *rest = (_of_a_day(mesh, each) for each in (schedule, *others))
    backlog, backlog_j = estimate_for(
        _sources(deployment, schedule), 0, lacking_ms, mesh, now_ms, trees=TREES
    )
    per_day = ENERGY_MARGIN * 1_000_000 / DAY_MS  # from joules to milliwatts
    radio_mw, used_j = (
        batteries.radio_mw(now_ms) + per_day * sum(j for _, j in rest),
        batteries.used_j(now_ms),
    )
    days = days_left(deployment, radio_mw + per_day * daily_j, used_j + ENERGY_MARGIN * backlog_j)
    firsts = (float(each.min()) for each in (days, days_left(deployment, radio_mw, used_j)))
    price, found = Price(daily, backlog, *(each if np.isfinite(each) else None for each in firsts)), []
    if problem := _wrapping(settings, schedule):
        found.append(Overrun(MEMORY, f"memory: a log of {schedule.table} may wrap {problem}"))
    if daily.readings > MOST_DAILY_READINGS:
        needed = f"{daily.readings:,} readings in a day's file, and has room for {MOST_DAILY_READINGS:,}"
        found.append(Overrun(MEMORY, f"memory: the base (node 0) would need {needed}"))
    if (air_s := daily.duration_s + sum(cost.duration_s for cost, _ in rest)) > DAY_MS / 2_000:
        needed = f"{air_s / 3_600:.1f} hours a day to be fetched, and may have 12"
        found.append(Overrun(AIR_TIME, f"air time: the archives would need {needed}"))
    days[daily_j == 0] = np.inf
    if days[worst := int(days.argmin())] < (needed_days := settings.season_left_days(now_ms)):
        spent = f"node {deployment.stations[worst].node} would spend {daily_j[worst]:.2g} J a day on it"
        left = f"then last {days[worst]:,.0f} more days, and the season has {needed_days:,.0f} left"
        found.append(Overrun(ENERGY, f"energy: {spent}, {left}"))
    return price, found


def season_j(schedules: Sequence[Schedule], mesh: Mesh, now_ms: int) -> np.ndarray:
    """By index, from now on."""
    daily_j = sum((_of_a_day(mesh, each)[1] for each in schedules), np.zeros(mesh.size))
    return ENERGY_MARGIN * mesh.deployment.settings.season_left_days(now_ms) * daily_j


def _wrapping(settings: Settings, schedule: Schedule) -> str | None:
    if schedule.every_ms > (most_ms := logged_ms(settings, schedule.table) // 4):
        return f"between two fetches. Every {most_ms // MINUTE_MS:,} minutes at most would fit"
    if turn_ms(settings, schedule) > (most_ms := surely_logged_ms(settings, schedule.table) // 2):
        return f"in a burst, unless it is fetched every {most_ms // 1000:,} seconds"
    return None


@kept_with_first(8)
def _of_a_day(mesh: Mesh, schedule: Schedule) -> tuple[Cost, np.ndarray]:
    sources, every_ms = _sources(mesh.deployment, schedule), turn_ms(mesh.deployment.settings, schedule)
    return estimate_for(sources, every_ms, np.full(mesh.size, every_ms), mesh, 0, DAY_MS // every_ms, TREES)


def _sources(deployment: Deployment, schedule: Schedule) -> list[int]:
    return [
        at
        for at, each in enumerate(deployment.stations)
        if each.kind == schedule.table and not each.is_absent
    ]
