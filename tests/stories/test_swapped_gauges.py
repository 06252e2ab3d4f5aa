"""The desk's ten rules give a station the same figures whether or not its sensors are swapped."""

import re
from dataclasses import replace
from decimal import Decimal

import duckdb
import numpy as np
import pytest

from meshjoin.base.archiving.collector import Collector
from meshjoin.deployment import Column, Lookup, Table
from meshjoin.emulator.board import MESHJOIN
from tests.support.days import HOUR
from tests.support.derived import EXAMPLES, reports, rows
from tests.support.fleet import change
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import Mesh, columns_of, deployment_of, summary

NAMES = "Depot", "Mill", "Weir", "Ford", "Meadow", "Bridge", "Sluice", "Mill", "Ford", "Bridge", "Sluice"
SWAPS = {1: 7, 3: 8, 5: 9, 6: 10}
SWAP_S, PERIOD_MS = 6 * HOUR + 400, 300_000
SHORTER = {
    "24 HOURS, ADVANCE BY 15": "3 HOURS, ADVANCE BY 15",
    "21 DAYS, ADVANCE BY 6": "4 HOURS, ADVANCE BY 1",
    "30 DAYS, ADVANCE BY 1 DAYS": "5 HOURS, ADVANCE BY 1 HOURS",
    "7 DAYS": "10 HOURS",
}
RULES = [*EXAMPLES][3:]


def vale():
    plain = deployment_of("base", "rain rain rain soil river river rain rain river river", seconds=15 * HOUR)
    tables = {name: replace(table, period_ms=PERIOD_MS) for name, table in plain.settings.tables.items()}
    tables["river"] = Table("river", PERIOD_MS, 1, (Column("stage", 5, 1),))
    lookups = {
        "limits": Lookup(("lo", "hi", "minutes", "most_mm"), ((0, 101, 15, 5), (0, 101, 180, 20))),
        "rating": Lookup(("station", "lo", "hi", "c", "b"), (("Bridge", 0, 99, 6, Decimal("1.500")),)),
    }
    stations = (
        replace(each, static={"station": name, "catchment": "Vale", "area_km2": len(name) + (name == "Mill")})
        for each, name in zip(plain.stations, NAMES, strict=True)
    )
    settings = replace(plain.settings, tables=tables, deadline_ms=600_000)
    mesh = Mesh(replace(plain, settings=settings, stations=tuple(stations), lookups=lookups))
    mesh._times = {node: np.arange(1, settings.finish_ms, PERIOD_MS) for node in range(1, len(NAMES))}
    return mesh.with_software(replace(MESHJOIN, base="tests.support.fleet:WithoutTheLastFour"))


def figures(spares_from_s):
    """Ford's funnel is blocked, Bridge rises, Sluice is stuck, and it rains from hour 5 to 8."""
    mesh = vale()
    for spare in SWAPS.values():
        mesh.not_sampling(spare, 0, spares_from_s or 0)
    mesh.running(
        *(re.sub("|".join(SHORTER), lambda found: SHORTER[found[0]], sql) for sql in EXAMPLES.values())
    )
    for start_s in range(900, 15 * HOUR, 900):
        mesh.run_to(start_s - 1).measure(rain=3 * (5 * HOUR <= start_s < 8 * HOUR), river=start_s / 9_000)
        mesh.measure([3, 8], rain=0.1 * (5 * HOUR <= start_s < 8 * HOUR))
        mesh.measure([6, 10], river=1)
        if spares_from_s and start_s <= SWAP_S < start_s + 900:
            change(mesh.run_to(SWAP_S), lambda fleet: [fleet.replace(*each) for each in SWAPS.items()])
    mesh.run_to(15 * HOUR + 300)
    last = {name: {each.window_end: each for each in reports(mesh, name)} for name in RULES}
    return {
        name: {end_ms: (each.missing, rows(mesh, each)) for end_ms, each in own.items()}
        for name, own in last.items()
    }


@pytest.mark.slow
def test_each_rule_gives_the_same_figures_across_a_swap(monkeypatch):
    monkeypatch.setattr("meshjoin.base.program.IDLE_STEP_MS", 20_000)
    kept, swapped = figures(None), figures(SWAP_S)
    for name in RULES:
        assert any(found for end_ms, (_, found) in kept[name].items() if end_ms > 1000 * SWAP_S), name
        assert swapped[name] == kept[name], name


@known_issue("overlapping-gauges-count-twice")
def test_also_if_the_new_gauge_measures_beside_the_old_one_until_then():
    mesh = vale().running(EXAMPLES["rain_15"])
    mesh.measure(rain=1)
    change(mesh.run_to(1_300), lambda fleet: fleet.replace(1, 7))
    [report] = reports(mesh.run_to(2_400), "rain_15", 1_800)
    totals = {station: mm for station, _, mm, _ in rows(mesh, report)}
    promised(totals["Mill"] == totals["Weir"], totals)


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_a_new_gauges_first_total_is_the_same_in_the_archive_as_in_its_report(monkeypatch, is_upgraded):
    """One that an earlier release has archived stays as it is."""
    mesh = columns_of("base", "rain rain", seconds=1_800)
    mesh.with_software(replace(MESHJOIN, base="tests.support.fleet:WithoutTheLast"))
    mesh.running(summary("q", "SELECT node, sum(mm) FROM rain GROUP BY node", "TUMBLING (SIZE 5 MINUTES)"))
    mesh.measure(rain=1)
    with monkeypatch.context() as patch:
        if is_upgraded:
            patch.setattr(
                Collector, "_counts_from_ms", lambda own, node: own._deployment.fleet.added_ms[node]
            )
        archiver = mesh.base.archiver
        archiver.put(240_000, "rain", archiver.judge(240_000, "rain", 300_000, 300_000, 0, False).schedule)
        change(mesh.run_to(700), lambda fleet: fleet.add(2, "rain", (180, 10)))
        mesh.run_to(1_400)
    assert rows(mesh, reports(mesh.run_to(2_000), "q", 900)[-1]) == [(1, 30, False), (2, 30, False)]
    files = mesh.simulation.store_path.parent / "archive/rain-5m/*.parquet"
    kept = duckdb.sql(f"SELECT mm, complete FROM '{files}' WHERE node = 2 AND ts = 600000").fetchall()
    assert kept == [(20 if is_upgraded else 30, True)]
