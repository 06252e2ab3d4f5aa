"""A day in the field, with real processes: `emulate`, `serve` and the commands, and a base that is killed.

Each window's truth is worked out here, from what the scenario's sensors measure and what the commands were
told.
"""

import json
import math
import signal
from contextlib import ExitStack, suppress
from dataclasses import replace
from itertools import product

import pytest

from meshjoin.scenario.write import write_scenario
from meshjoin.serve.access import LOOPBACK, Access, reserve_port
from meshjoin.serve.client import Client
from meshjoin.serve.errors import Unreachable
from tests.cli.test_scenario import meshjoin
from tests.serve.meshes import SPEED, dry_basin, eventually, flood
from tests.station.commands import Command

EVERY_PAIR = flood("pairs", mm=-1).replace(">= 95", ">= 0")


def truth(scenario, stations, start_ms):
    def readings(kind):
        own = (station for station in stations.values() if station.kind == kind)
        return [(s, ts) for s in own for ts in scenario.readings[s.node].ts if 0 <= ts - start_ms < 30_000]

    return sorted(
        (gauge.node, rain_ts, probe.node, soil_ts)
        for (gauge, rain_ts), (probe, soil_ts) in product(readings("rain"), readings("soil"))
        if math.dist((gauge.x, gauge.y), (probe.x, probe.y)) <= 250
    )


@pytest.mark.slow
def test_every_window_has_the_fleet_that_was_stated_for_it(tmp_path, monkeypatch):
    scenario, folder = dry_basin(tmp_path / "scenario"), tmp_path / "base"
    stations = {station.node: station for station in scenario.deployment.stations}
    matching = truth(scenario, stations, 300_000)
    moved, (*_, retired, spare) = stations[matching[0][0]], sorted({row[2] for row in matching})
    spare = stations.pop(spare)
    installed = replace(scenario.deployment, stations=tuple(stations.values()), history={})
    write_scenario(scenario)
    readings = {node: trace for node, trace in scenario.readings.items() if node in stations}
    write_scenario(replace(scenario, folder=tmp_path / "installed", deployment=installed, readings=readings))
    monkeypatch.setenv("MESHJOIN_RUN", str(folder))

    with ExitStack() as stack:

        def start(*arguments):
            return stack.enter_context(Command(tmp_path / "output", *arguments))

        def reported_from(start_ms):
            with suppress(Unreachable):
                return any(report.window_start_ms >= start_ms for report in client.latest(limit=5))

        def change(*arguments):
            fleets.append(
                (json.loads(meshjoin("fleet", *arguments, "--json").stdout)["from_ms"], dict(stations))
            )

        gateway, port = (stack.enter_context(reserve_port(LOOPBACK, 0)).getsockname()[1] for _ in range(2))
        meshjoin("init", folder, "--from", tmp_path / "installed", f"--gateway=tcp://{LOOPBACK}:{gateway}")
        start(
            "emulate", scenario.folder, "--deployment", folder, "--out", tmp_path / "run", f"--speed={SPEED}"
        )
        base, fleets = start("serve", folder, f"--port={port}"), [(0, dict(stations))]
        eventually(lambda: Access.load(folder).port == port)
        client = stack.enter_context(Client.for_run(folder))
        eventually(lambda: meshjoin("query", "add", EVERY_PAIR).returncode == 0)
        eventually(lambda: reported_from(0))

        stations[spare.node] = spare
        change("add", spare.node, "soil", "--xy", spare.x, spare.y)
        stations[moved.node] = replace(moved, x=moved.x + 150)
        change("move", moved.node, "--xy", moved.x + 150, moved.y)
        base.stop(signal.SIGKILL)
        start("serve", folder)
        eventually(lambda: reported_from(fleets[-1][0] + 30_000))
        del stations[retired]
        change("retire", retired)
        eventually(lambda: reported_from(fleets[-1][0] + 60_000))
        assert f"x={moved.x + 150} y={moved.y}" in meshjoin("fleet", "history").stdout

        starts_ms = [report.window_start_ms for report in client.reports() if report.revision == 0]
        assert starts_ms == list(range(starts_ms[0], starts_ms[-1] + 1, 30_000))
        eventually(lambda: client.status().incomplete_windows == 0)
        for start_ms, report in {each.window_start_ms: each for each in client.reports()}.items():
            fleet = next(fleet for from_ms, fleet in reversed(fleets) if from_ms <= start_ms)
            rows = [(r["gauge"], r["rain_ts"], r["probe"], r["soil_ts"]) for r in client.rows(report.report)]
            assert start_ms > starts_ms[-1] or (report.missing, sorted(rows)) == (
                [],
                truth(scenario, fleet, start_ms),
            )
    assert len({tuple(truth(scenario, fleet, 300_000)) for _, fleet in fleets}) == len(fleets)
