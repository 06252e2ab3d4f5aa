"""Only traffic can show that bursts of loss have ceased. Neither silence nor a restart does."""

import json
from dataclasses import replace
from itertools import permutations
from random import Random

import pytest

from meshjoin.base.health.bursts import BurstDetector, Burstiness
from meshjoin.base.health.survey import shows_bursts
from tests.support.admission import PROBES, submit
from tests.support.bursts import in_bursts
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import Mesh

ROUND_MS, HOUR_MS = 30_000, 3_600_000


def rounds(air, from_ms, until_ms, speakers, troubled=0):
    found = []
    for now_ms in range(from_ms, until_ms, ROUND_MS):
        for index in range(troubled):
            air.note_burst(now_ms, index)
        if air.is_news(now_ms):
            air.tell(now_ms)
        found.append(air.burstiness(now_ms, speakers, ROUND_MS))
    return found


def wearing_air():
    air = BurstDetector(nodes=40)
    assert rounds(air, ROUND_MS, HOUR_MS, speakers=36, troubled=30)[-1] == Burstiness.WEARING
    return air


def test_a_day_of_silence_shows_nothing_but_some_minutes_of_untroubled_traffic_do():
    air = wearing_air()
    assert set(rounds(air, HOUR_MS, 24 * HOUR_MS, speakers=0)) == {Burstiness.WEARING}
    found = rounds(air, 24 * HOUR_MS, 24 * HOUR_MS + 300_000, speakers=6)
    assert (found[0], found[-1]) == (Burstiness.WEARING, Burstiness.NONE)


def test_a_base_that_starts_must_listen_before_it_calls_the_air_calm():
    (air := BurstDetector(nodes=40)).resume(2 * HOUR_MS, json.loads(json.dumps(wearing_air().state)))
    found = rounds(air, 2 * HOUR_MS, 2 * HOUR_MS + 600_000, speakers=36)
    assert (found[0], found[-1]) == (Burstiness.WEARING, Burstiness.NONE)


def test_a_query_that_was_refused_for_bursts_of_loss_is_refused_after_a_restart_too():
    mesh = in_bursts().running(PROBES, seed=2).run_to(800)
    mesh.fault("crash", 0, for_s=5)
    assert "failing in bursts" in str(submit(mesh.run_to(900), PROBES).reason)


def test_the_first_query_of_a_mesh_that_has_never_spoken_is_refused_for_bursts_of_loss():
    for seed in range(1, 9):
        mesh = in_bursts().running(seed=seed).run_to(1_200)
        submit(mesh, PROBES)
        [record] = mesh.run_to(1_400).archive.queries()
        promised(record.state == "refused", "it runs on, and does not last the season")


def test_it_is_refused_at_once_since_the_survey_has_shown_them():
    mesh = in_bursts(burst_ms=1_500).running().run_to(300)
    mesh.fault("crash", 0, for_s=5)
    assert "failing in bursts" in str(submit(mesh.run_to(900), PROBES).reason)


def test_links_that_are_only_lopsided_are_not_taken_for_bursty():
    mesh, dice = in_bursts(burst_ms=0), Random(1)
    near = [(a.node, b.node) for a, b in permutations(mesh.deployment.stations, 2) if abs(a.x - b.x) <= 180]
    mesh.with_links({link: dice.uniform(0.4, 1) for link in near}).running()
    assert shows_bursts(mesh.base.topology.hellos.values())
    assert "failing in bursts" not in str(submit(mesh, PROBES).reason)


def test_a_third_of_the_sources_make_the_air_wearing_if_they_go_on_meeting_bursts():
    def after(*troubled):
        air = BurstDetector(nodes=40)
        assert rounds(air, ROUND_MS, 300_000, speakers=36, troubled=4)[-1] == Burstiness.LASTING
        starts_ms = range(300_000, HOUR_MS, ROUND_MS)
        return max(
            rounds(air, ms, ms + 1, 36, each)[0] for ms, each in zip(starts_ms, troubled, strict=False)
        )

    assert after(12, 12, 12) == after(18) == Burstiness.WEARING
    assert after(13, 4, 4, 4) == after(11, 11, 11, 11) == Burstiness.LASTING


def test_bursts_of_a_second_and_a_half_that_begin_after_the_survey_are_priced_too():
    """The first battery lasts about 170 days."""
    mesh = in_bursts(burst_ms=1_500, burst_from_ms=100_000).running().run_to(400)
    submit(mesh, PROBES)
    [record] = mesh.run_to(700).archive.queries()
    assert "failing in bursts" in str(record.reason or record.warning)


def test_the_first_query_is_refused_for_bursts_that_began_while_the_mesh_was_silent():
    for seed in range(1, 9):
        mesh = in_bursts(burst_from_ms=600_000).running(seed=seed).run_to(1_200)
        submit(mesh, PROBES)
        [record] = mesh.run_to(1_400).archive.queries()
        promised(record.state == "refused", "it runs on, and does not last the season")


def test_bursts_that_are_too_few_to_be_more_than_chance_are_not_priced():
    for nodes, troubled in ((60, 1), (900, 8)):
        air = BurstDetector(nodes)
        for index in range(troubled):
            air.note_burst(180_000, index)
        assert not air.tell(210_000)
        assert air.burstiness(210_000, 40, ROUND_MS) == Burstiness.NONE


def with_small_batteries():
    deployment = in_bursts().deployment
    settings = replace(deployment.settings, hardware=replace(deployment.settings.hardware, battery_j=9_800))
    return Mesh(replace(deployment, settings=settings))


def test_a_fault_that_passes_late_in_the_warm_up_costs_no_admitted_query():
    mesh = with_small_batteries().running(PROBES, until_s=180)
    for index in (1, 2):
        mesh.base.monitor.bursts.note_burst(180_000, index)
    [record] = mesh.run_to(270).archive.queries()
    assert mesh.base.monitor.bursts.is_bursty
    assert record.state == "running", record.reason


@pytest.mark.parametrize("at_s", [89, 149])
def test_nor_does_the_sleep_of_a_few_relays(at_s):
    mesh = with_small_batteries().running(PROBES, until_s=at_s)
    mesh.fault("sleep", 1, 3, 5, for_s=8)
    assert mesh.run_to(at_s + 80).base.monitor.bursts.is_bursty
    [record] = mesh.run_to(270).archive.queries()
    assert record.state == "running" and not record.warning, record


def after_a_passing_fault():
    mesh = with_small_batteries().running().run_to(400)
    for index in (1, 2):
        mesh.base.monitor.bursts.note_burst(400_000, index)
    return mesh.run_to(460)


@known_issue("passing-fault-delays-a-query")
def test_a_query_that_fits_is_admitted_a_minute_after_a_passing_fault():
    promised((decision := submit(after_a_passing_fault(), PROBES)).admitted, decision.reason)


def test_it_is_told_to_wait_five_minutes_and_is_then_admitted():
    assert "try again five minutes after" in submit(mesh := after_a_passing_fault(), PROBES).reason
    assert submit(mesh.run_to(700), PROBES).admitted


def test_wearing_air_that_showed_while_no_source_spoke_is_not_forgotten_when_they_begin():
    air = BurstDetector(nodes=100)
    assert rounds(air, ROUND_MS, 300_000, speakers=0, troubled=6)[-1] == Burstiness.WEARING
    assert rounds(air, 300_000, 330_000, speakers=54, troubled=6) == [Burstiness.WEARING]


@known_issue("bursts-show-too-late")
def test_a_query_lasts_the_season_though_its_links_turn_bursty_after_its_first_window():
    mesh = in_bursts(burst_from_ms=400_000).running(PROBES)
    assert mesh.archive.queries()[0].state == "running"
    promised((days := mesh.verdict().energy.days) >= 180, days)
