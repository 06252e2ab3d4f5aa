"""From a `Scenario` to its folder. Reading the folder back gives the same scenario."""

import csv
from collections.abc import Iterable, Sequence
from decimal import Decimal
from pathlib import Path

import numpy as np

from meshjoin.scenario.alarm_rules import write_alarm_rules
from meshjoin.scenario.manifest import manifest_text
from meshjoin.scenario.measurements import Measurements, gathered, write_measurements
from meshjoin.scenario.model import Fault, Scenario, ScenarioError, ScheduledQuery
from meshjoin.scenario.read import FAULT_COLUMNS, LINK_COLUMNS, NODE_COLUMNS, SCHEDULE_COLUMNS


def write_scenario(scenario: Scenario) -> None:
    """Writes to `scenario.folder`, which must be new or empty."""
    folder, stations = scenario.folder, scenario.deployment.stations
    if folder.exists() and (not folder.is_dir() or any(folder.iterdir())):
        raise ScenarioError.at(folder, None, "already exists; choose a new folder")
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "scenario.toml").write_text(manifest_text(scenario), encoding="utf-8")
    static = list(dict.fromkeys(name for station in stations for name in station.static))
    _write_csv(
        folder / "nodes.csv",
        [*NODE_COLUMNS, *static],
        ([s.node, s.kind, s.x, s.y, *(s.static.get(name) for name in static)] for s in stations),
    )
    _write_queries(folder, scenario.queries)
    write_alarm_rules(folder, scenario.deployment.alarm_rules, [query.name for query in scenario.queries])
    _write_tables(scenario)
    for name, lookup in scenario.deployment.lookups.items():
        (folder / "tables").mkdir(exist_ok=True)
        _write_csv(folder / "tables" / f"{name}.csv", lookup.columns, lookup.rows)
    if scenario.faults:
        write_faults(folder / "faults.csv", scenario.faults)
    if scenario.links is not None:
        _write_csv(folder / "links.csv", LINK_COLUMNS, ([*ends, pdr] for ends, pdr in scenario.links.items()))


def write_faults(path: Path, faults: Sequence[Fault]) -> None:
    """The column `back_s` is there only if a rollback needs it."""
    header = [*FAULT_COLUMNS, *["back_s"] * any(fault.kind == "rollback" for fault in faults)]
    _write_csv(path, header, (_fault_row(fault)[: len(header)] for fault in faults))


def _fault_row(fault: Fault) -> list[str]:
    back_ms, nodes = fault.back_ms if fault.kind == "rollback" else None, " ".join(map(str, fault.nodes))
    return [_seconds(fault.start_ms), _seconds(fault.end_ms), fault.kind, nodes, _seconds(back_ms)]


def _write_queries(folder: Path, queries: Sequence[ScheduledQuery]) -> None:
    text = "\n".join(f"{query.sql.rstrip().removesuffix(';')};\n" for query in queries)
    (folder / "queries.sql").write_text(text, encoding="utf-8")
    if scheduled := [query for query in queries if query.submit_ms or query.drop_ms is not None]:
        rows = ([query.name, _seconds(query.submit_ms), _seconds(query.drop_ms)] for query in scheduled)
        _write_csv(folder / "schedule.csv", SCHEDULE_COLUMNS, rows)


def _write_tables(scenario: Scenario) -> None:
    deployment = scenario.deployment
    for name, table in deployment.settings.tables.items():
        traces = [(s.node, scenario.readings[s.node]) for s in deployment.stations if s.kind == name]
        write_measurements(scenario.folder / "readings" / f"{name}.parquet", table, gathered(table, traces))
        if past := deployment.history.get(name):
            values = np.array(past.columns, dtype=np.int32).T
            rows = Measurements(np.asarray(past.node), np.asarray(past.ts), values)
            write_measurements(scenario.folder / "history" / f"{name}.parquet", table, rows)


def _seconds(time_ms: int | None) -> str:
    return "" if time_ms is None else f"{time_ms / 1000:.3f}".rstrip("0").removesuffix(".")


def _write_csv(path: Path, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    with path.open("w", newline="", encoding="utf-8") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(header)
        writer.writerows([f"{v:f}" if isinstance(v, Decimal) else v for v in row] for row in rows)
