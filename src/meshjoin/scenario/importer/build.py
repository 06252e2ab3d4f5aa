"""Makes a scenario from an authority's own files: stations by latitude and longitude, readings by date.

Each line is read rightly, or the import stops with its file, its line and the cause, and writes nothing.
Nothing is dropped, rounded or guessed unless the user has asked for it, with the option that the error names.

    formats, sheets                 a file, as columns of text
    description, saved              how it is to be read
    roles, titles, proposal         what the user has not said of that, from what the file shows
    stamps, times, order            its times, in UTC
    numbers, lines                  its values, without codes and flagged values
    repeats                         series that overlap, and lines that share a time
    readings, stations              the tables and nodes.csv
"""

from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np

from meshjoin.deployment import Deployment, Radio, Settings
from meshjoin.scenario.importer.description import Role
from meshjoin.scenario.importer.model import Readings
from meshjoin.scenario.importer.readings import as_table, usable_readings
from meshjoin.scenario.importer.roles import dropped_numbers
from meshjoin.scenario.importer.sources import Remarks, Sources
from meshjoin.scenario.importer.stations import as_stations, usable_stations
from meshjoin.scenario.importer.times import given_zone
from meshjoin.scenario.importer.zones import DAY_MS, EPOCH, YEAR_MS
from meshjoin.scenario.model import LARGEST_SETTING, YEARS, Origin, Scenario, ScenarioError, Trace
from meshjoin.scenario.read import read_queries

# A time with no reading at any station is suspect if it is longer than a year, or if such silences, of a
# week and ten periods each, are most of the whole.
LONG_SILENCE_MS, LONG_SILENCE_PERIODS = 7 * DAY_MS, 10


def import_scenario(sources: Sources, folder: Path) -> tuple[Scenario, Remarks]:
    """Builds the scenario in memory. The base becomes node 0 and the origin of x and y."""
    if sources.zone:
        given_zone(sources.zone)
    remarks = Remarks(sources.skip_bad_lines)
    listed = usable_stations(sources, remarks)
    kinds = [(row.cells["station"], row.cells["kind"]) for row in listed.rows]
    measured = [usable_readings(table, kinds, sources, remarks) for table in sources.readings]
    has_flags = any(Role.FLAG in each.columns.values() for each in remarks.descriptions)
    if (numbers := dropped_numbers(sources)) and not has_flags:  # they passed for measurements
        problem = f"--drop-flag {numbers[0]} finds no column of flags"
        raise ScenarioError(f"{problem}. Call it `flag`, or after its column, as `mm_flag`")
    first_ms, last_ms = _span_ms(measured, sources)
    start_ms = (first_ms - 1000 * sources.warmup_s) // DAY_MS * DAY_MS  # so windows fall on the UTC clock
    if last_ms - start_ms >= 1000 * LARGEST_SETTING - DAY_MS or _utc(start_ms).year not in YEARS:
        raise ScenarioError("the readings span too long a time, or begin too early: give --from or --until")
    base = listed.rows[0]
    origin = Origin(base.number("latitude"), base.number("longitude"), _utc(start_ms))
    names = [column.name for each in measured for column in each.columns]
    stations = as_stations(listed, origin, names, sources, remarks)
    tables, traces = {}, {}
    for each in measured:
        tables[each.table], values = as_table(each, sources, remarks)
        for node in (station.node for station in stations if station.kind == each.table):
            own = slice(*np.searchsorted(each.node, [node, node + 1]))
            traces[node] = Trace(each.time_ms[own] - start_ms, values[own])
    remarks.note(
        f"The readings run from {_shown(first_ms)} to {_shown(last_ms)}. ts is 0 at {_shown(start_ms)}"
    )
    settings = Settings(
        name=folder.name,
        tables=tables,
        warmup_ms=(first_ms - start_ms) // 60_000 * 60_000,
        duration_ms=((last_ms - start_ms) // 60_000 + 1) * 60_000,
        radio=Radio(range_m=sources.range_m),
    )
    queries = read_queries(sources.queries) if sources.queries else ()
    remarks.unused = list(dict.fromkeys(remarks.unused))  # a file that serves several kinds is read for each
    deployment = Deployment(settings, stations)
    return Scenario(folder, deployment, 1, frozenset(), queries, (), None, traces, origin), remarks


def _span_ms(measured: Sequence[Readings], sources: Sources) -> tuple[int, int]:
    """The first and last readings' times. Refuses one that is far from the rest, as from an unset clock."""
    times = np.sort(np.concatenate([each.time_ms for each in measured]))
    steps = np.diff(times)
    if steps.any() and not (sources.since and sources.until):
        periods = np.concatenate([np.diff(each.time_ms)[np.diff(each.node) == 0] for each in measured])
        period_ms = np.percentile(periods, 50, method="lower") if len(periods) else 0
        silent_ms = steps[steps > max(LONG_SILENCE_MS, LONG_SILENCE_PERIODS * period_ms)].sum()
        if steps.max() > YEAR_MS or 2 * silent_ms > times[-1] - times[0]:
            at = int(steps.argmax())
            is_early = 2 * (at + 1) <= len(times)
            odd_ms, near_ms = (times[at], times[at + 1]) if is_early else (times[at + 1], times[at])
            readings = next(each for each in measured if (each.time_ms == odd_ms).any())
            side, option = ("before", "--from") if is_early else ("after", "--until")
            raise readings.error(
                (readings.time_ms == odd_ms).argmax(),
                f"{_shown(odd_ms)} is {steps[at] // DAY_MS:,} days {side} the other readings, at "
                f"{_shown(near_ms)}. If a clock was wrong, {option} leaves such lines out; "
                "if not, give both --from and --until",
            )
    return int(times[0]), int(times[-1])


def _utc(time_ms: int) -> datetime:
    return (EPOCH + timedelta(milliseconds=int(time_ms))).replace(tzinfo=UTC)


def _shown(time_ms: int) -> str:
    return f"{_utc(time_ms):%Y-%m-%d %H:%M} UTC"
