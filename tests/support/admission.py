"""Meshes with a history of readings, against which queries are priced and admitted."""

import re
from dataclasses import replace

from meshjoin.deployment import Hardware, History, Table
from tests.support.mesh import Mesh, deployment_of, summary

ROAD = ("base", *["relay"] * 6)


def mesh_with(history, *columns, must_last=True, period_ms=10_000, **options):
    """`history` has one snapshot for each (mm, saturation) given, the same at every sensor."""
    deployment = deployment_of(*ROAD, *columns, **options)
    tables = {name: replace(table, period_ms=period_ms) for name, table in deployment.settings.tables.items()}
    settings = replace(deployment.settings, must_last_season=must_last, tables=tables)
    past = {name: snapshots(deployment, table, history) for name, table in tables.items()}
    return Mesh(replace(deployment, settings=settings, history=past))


def snapshots(deployment, table: Table, history):
    nodes = [station.node for station in deployment.stations if station.kind == table.name]
    rows = [(n, ts, 10 * levels[table.name == "soil"]) for ts, levels in enumerate(history) for n in nodes]
    node, ts, values = zip(*rows, strict=True)
    return History(node, ts, (values,))


def numbers(pattern, reason):
    found = re.search(pattern.replace("#", r"([\d,.]*\d)"), reason)
    assert found, reason
    return [float(number.replace(",", "")) for number in found.groups()]


def submit(mesh, sql):
    return mesh.base.submit(mesh.simulation.now_ms, sql)


DRY_SEASON = [(0, 40)] * 20

PROBES = summary("probes", "SELECT node, ts, saturation FROM soil")
RAIN = summary("wet", "SELECT max(mm) FROM rain")


def behind_six_gauges(heard):
    """On the map, all six share the work of relaying. Only the first few really hear the probes."""
    columns, hardware = ("base", "rain " * 6, *["soil " * 12] * 3), Hardware(battery_j=14_000)
    deployment = deployment_of(*columns, seconds=120, hardware=hardware)
    deployment = replace(deployment, settings=replace(deployment.settings, must_last_season=True))
    pairs = [(gauge, probe) for gauge in range(1 + heard, 7) for probe in range(7, 19)]
    return Mesh(deployment).with_links({link: 0 for pair in pairs for link in (pair, pair[::-1])})
