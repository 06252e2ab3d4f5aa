"""Queries that are still admitted though they do not fit."""

from dataclasses import replace

import numpy as np

from meshjoin.base.results.published import Published
from meshjoin.deployment import Column, Hardware, Radio, Table
from meshjoin.emulator.virtual import Simulation
from meshjoin.scenario.model import Scenario, ScheduledQuery, Trace
from tests.support.admission import PROBES
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import PERIOD_MS, Mesh, deployment_of, summary


def for_a_season(deployment, **settings):
    return replace(deployment, settings=replace(deployment.settings, must_last_season=True, **settings))


def test_wide_readings_that_are_admitted_on_a_slow_radio_with_large_frames_are_on_time(tmp_path):
    hardware, radio = Hardware(ram_bytes=1_500, battery_j=1e9), Radio(payload_bytes=2_047)
    road = deployment_of("base", *["relay"] * 5, "rain " * 6, seconds=300, hardware=hardware, radio=radio)
    columns = tuple(Column(f"c{n}", 5, 1) for n in range(32))
    road = for_a_season(road, tables={"rain": Table("rain", PERIOD_MS, 1, columns)})
    listing = summary("q", f"SELECT node, ts, {', '.join(each.name for each in columns)} FROM rain")
    ts, noise = np.arange(1, road.settings.finish_ms, PERIOD_MS), np.random.default_rng(1)
    traces = {
        node: Trace(ts, noise.integers(30_000, size=(len(ts), 32), dtype=np.int16)) for node in range(6, 12)
    }
    for seed in range(1, 6):
        scenario = Scenario(
            tmp_path, road, seed, frozenset(), (ScheduledQuery("q", listing),), (), None, traces
        )
        simulation = Simulation(scenario, tmp_path / str(seed), "auto", seed)
        simulation.run_until(road.settings.finish_ms)
        reports = Published(simulation.store_path, road).reports()
        assert reports
        late = [each.causes for each in reports if each.missing]
        promised(not late, late)


@known_issue("large-damage-ends-the-season")
def test_what_is_admitted_lasts_the_season_though_a_gateway_is_lost():
    columns = "base", "relay", *["soil " * 12] * 3, "gateway"
    mesh = Mesh(for_a_season(deployment_of(*columns, seconds=900, hardware=Hardware(battery_j=9_000))))
    mesh.noisy(25).sampling_late(2_000).running(PROBES).fault("crash", 38)
    before_mj = mesh.run_to(600).radio_mj(1)
    days = 9_000 / ((mesh.run_to(900).radio_mj(1) - before_mj) / 300 + Hardware.idle_mw) / 86.4
    assert mesh.archive.queries()[0].admitted
    promised(days >= 180, days)
