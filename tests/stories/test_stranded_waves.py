"""A wave that finds no way to the base is fetched whole, which costs far less than asking its sources."""

from itertools import product

import pytest

from meshjoin.node.alerts import Alerts
from meshjoin.planner.mesh import route
from meshjoin.wire.messages import Detour, Packed, Solicit
from tests.support.known_issues import promised
from tests.support.lateness import late_windows
from tests.support.mesh import columns_of, line_of, summary

WET = summary("wet", "SELECT count(*) AS n FROM rain WHERE mm > 8")


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_wave_comes_home_after_a_band_of_relays_has_started_again_and_learnt_its_costs_from_behind(seed):
    mesh = columns_of("base", *["relay relay"] * 6, *["rain " * 8] * 7).running(WET, seed=seed)
    mesh.measure(rain=9.0)
    mesh.run_to(322).fault("crash", *range(1, 11), for_s=5)
    said = mesh.run_to(330).transcript()
    mesh.run_to(359)
    detoured = [f for frame, m in said if frame.dst == 0 and isinstance(m, Detour) for f in m.facts]
    assert any(isinstance(fact, Packed) for fact in detoured)
    assert (mesh.base.controller.statistics.spoke_ms[mesh.nodes_of("rain")] == 330_000).all()
    assert mesh.answers(300) == [([(3 * 56, False)], ())]


@pytest.mark.parametrize(
    ("seed", "needs_a_call"), [*product(range(1, 6), [False]), *product([1, 4, 5], [True])]
)
def test_its_sources_are_not_all_asked_while_a_flood_fetches_it_through_the_same_relays(
    seed, needs_a_call, monkeypatch
):
    """Nor while the nodes bring it home by themselves, as they do unless relays die and alerts are lost."""
    listing = summary("wet", "SELECT node, ts, mm FROM rain WHERE mm > 8")
    mesh = columns_of("base", *["relay relay"] * 8, *["rain " * 12] * 10).noisy(30)
    mesh.running(listing, seed=seed).measure(rain=9.0)
    mesh.run_to(322).fault("crash", *range(1, 11), for_s=5)
    if needs_a_call:
        monkeypatch.setattr(Alerts, "on_alert", lambda *_: False)
        way = route(mesh.base.controller.parent, mesh.nodes_of("rain")[-1])
        mesh.fault("crash", *{11, 12, 15, 16}.intersection(way))
    for tenths in range(3_300, 3_591):
        assert len(mesh.run_to(tenths / 10).base.repair.zones[0].downlink.awaited()) < len(
            mesh.nodes_of("rain")
        )
    assert mesh.base.repair.zones[0].calls.sent_ms > 330_000 or not needs_a_call
    assert mesh.run_to(360).story_of(300) == [(3 * 120, {})]


def test_once_links_are_known_to_have_bursts_a_report_waits_for_a_source_that_has_only_just_fallen_silent():
    mesh = line_of("base", *["rain"] * 3).running(WET)
    mesh.measure(rain=9.0)
    mesh.run_to(329).base.monitor.bursts.note_burst(329_000, 1)
    mesh.fault("partition", 3, for_s=28)
    assert mesh.run_to(390).story_of(300) == [(1, {})]


def test_a_relay_that_is_dead_for_good_is_not_tried_at_the_cost_of_its_neighbours_season():
    mesh = columns_of("base", "relay", "relay", *["rain " * 5] * 4, seconds=1_500).running(WET)
    mesh.run_to(300).fault("crash", 2)
    before_mj = mesh.run_to(900).radio_mj(1)
    assert (mesh.run_to(1_500).radio_mj(1) - before_mj) / 600 < 0.45  # mW


def test_nor_does_the_node_behind_it_go_on_trying_it_every_few_seconds():
    mesh = line_of("base", "relay", "relay", *["rain"] * 5, seconds=1_500)
    mesh.in_air(burst_ms=1_500, burst_from_ms=240_000).running(WET)
    mesh.run_to(300).fault("crash", 2)
    said = mesh.run_to(900).transcript()
    mesh.run_to(1_500)
    assert sum(isinstance(message, Solicit) and frame.dst == 2 for frame, message in said) < 20


def test_fourteen_hops_are_on_time_when_losses_come_in_bursts_of_three_seconds():
    wet, late = summary("wet", "SELECT node, ts, mm FROM rain WHERE mm > 8"), []
    for seed in range(1, 9):
        mesh = line_of("base", *["rain"] * 14, seconds=1_560).in_air(burst_ms=3_000, burst_from_ms=300_000)
        mesh.running(wet, seed=seed).measure(rain=9.0)
        late += late_windows(mesh.run_to(1_861))
    promised(not late, late)


def test_the_very_first_burst_is_not_taken_for_a_failure_although_a_probe_fails_in_it():
    mesh = line_of("base", *["rain"] * 3).running(WET)
    mesh.measure(rain=9.0)
    mesh.run_to(329).set_link(2, 3, 0)
    mesh.set_link(3, 2, 0)
    mesh.run_to(349).set_link(2, 3, 1)
    mesh.set_link(3, 2, 1)
    assert mesh.run_to(390).story_of(300) == [(1, {})]
