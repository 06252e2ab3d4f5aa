"""Makes a scenario from an authority's own files: stations by latitude and longitude, readings by date.

Field data is never clean. A line that cannot be used is set aside with its reason, and the rest goes
on. But no value is rounded, and no good value is dropped for the sake of a bad one, unless the user has
asked for it. Where that would be needed, the import stops and says which option allows it.
"""

from datetime import UTC, datetime, timedelta
from pathlib import Path

from meshjoin.deployment import Deployment, Radio, Settings
from meshjoin.scenario.importer.readings import as_table, as_traces, usable_readings
from meshjoin.scenario.importer.sources import Remarks, Sources
from meshjoin.scenario.importer.stations import as_stations, usable_stations
from meshjoin.scenario.model import LARGEST_SETTING, Origin, Scenario
from meshjoin.scenario.read import read_queries

ALIGNMENT = timedelta(days=1)  # windows count from the start, so this makes them fall on the UTC clock
_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


def import_scenario(sources: Sources, folder: Path) -> tuple[Scenario, Remarks]:
    """Builds the scenario in memory. The base becomes node 0 and the origin of x and y."""
    remarks = Remarks()
    rows = usable_stations(sources, remarks)
    kinds = {row.cells["station"]: row.cells["kind"] for row in rows}
    measured = [usable_readings(table, kinds, sources, remarks) for table in sources.readings]
    readings_by_time = sorted((r for each in measured for r in each.readings), key=lambda r: r.time)
    first, last = readings_by_time[0], readings_by_time[-1]
    if (last.time - first.time + 2 * ALIGNMENT).total_seconds() + sources.warmup_s > LARGEST_SETTING:
        raise first.row.error(f"this reading is too long before that of {last.row.path}:{last.row.line}")
    start = first.time - timedelta(seconds=sources.warmup_s)
    start -= (start - _EPOCH) % ALIGNMENT
    origin = Origin(rows[0].number("latitude"), rows[0].number("longitude"), start)
    names = [column.name for each in measured for column in each.columns]
    stations = as_stations(rows, origin, names, sources, remarks)
    tables, readings = {}, {}
    for each in measured:
        nodes = {name: node for node, (name, kind) in enumerate(kinds.items()) if kind == each.table}
        traces = as_traces(each, nodes, origin)
        tables[each.table] = as_table(each, traces)
        readings.update(traces)
    settings = Settings(
        name=folder.name,
        tables=tables,
        warmup_ms=origin.ts_ms_of(first.time) // 60_000 * 60_000,
        duration_ms=(origin.ts_ms_of(last.time) // 60_000 + 1) * 60_000,
        radio=Radio(range_m=sources.range_m),
        start_unix_ms=origin.start_unix_ms,
    )
    queries = read_queries(sources.queries) if sources.queries else ()
    scenario = Scenario(
        folder, Deployment(settings, stations), 1, frozenset(), queries, (), None, readings, origin
    )
    # A file that serves several kinds is read once for each.
    return scenario, Remarks(list(dict.fromkeys(remarks.unused)), list(dict.fromkeys(remarks.changes)))
