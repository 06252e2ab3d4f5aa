"""While no query runs, trouble with poor links is rationed, and nothing that is asked for suffers."""

from dataclasses import replace

import pytest

from meshjoin.base.health.bursts import BurstDetector
from meshjoin.base.health.topology import Topology
from meshjoin.emulator.virtual import Simulation
from meshjoin.scenario.model import ScheduledQuery
from tests.planner.drawn_trials import draw, play
from tests.support.admission import PROBES
from tests.support.bursts import in_bursts
from tests.support.mesh import Mesh


@pytest.mark.parametrize(("loss", "burst_ms"), [(0.3, 8_000), (0.4, 15_000), (0.55, 8_000)])
def test_news_of_failures_does_not_feed_on_itself(loss, burst_ms):
    assert in_bursts(loss=loss, burst_ms=burst_ms).running().verdict().energy.days > 180


@pytest.mark.parametrize("seed", [9008, 9109])
def test_the_ration_fits_small_batteries_and_a_slow_radio(seed, tmp_path):
    trial = draw(seed, tmp_path, None)
    _, verdict = play(trial._replace(scenario=replace(trial.scenario, queries=())), tmp_path / "run")
    assert verdict.energy.days > 180


def test_a_query_that_comes_when_the_rations_are_spent_is_on_time():
    deployment = in_bursts().deployment
    settings = replace(deployment.settings, duration_ms=900_000, must_last_season=False)
    mesh = Mesh(replace(deployment, settings=settings)).in_air(loss=0.3, burst_ms=8_000)
    mesh.running(ScheduledQuery("probes", PROBES, 600_000), until_s=599)
    assert mesh.base.repair.zones[0].scheduler.rest.is_due(599_000)
    mesh.keeps_every_promise()
    assert mesh.reports()


def test_the_base_rests_though_only_the_survey_has_shown_the_bursts(tmp_path, monkeypatch):
    monkeypatch.setattr(BurstDetector, "note_burst", lambda *_: None)
    monkeypatch.setattr(Topology, "poorer_links", 0)
    simulation = Simulation(draw(9082, tmp_path).scenario, tmp_path / "run", "auto", 9082)
    simulation.run_until(300_000)
    assert simulation.base.repair.zones[0].scheduler.rest.is_due(300_000)
