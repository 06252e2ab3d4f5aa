from dataclasses import replace

import pytest

from meshjoin.verify.violation import Promise
from tests.support.handmade import FAR_PROBE, GAUGE, PROBE, Transmission

ROUNDS, SPAN_S = 28, 870  # between the end of warm-up and the last window's end
FULL_S, ACK_S, TX_W, RX_W = 0.025, 0.009, 0.067, 0.024
SENDING_J, RECEIVING_J = FULL_S * TX_W + ACK_S * RX_W, FULL_S * RX_W + ACK_S * TX_W


def test_the_accounts_match_a_sum_done_by_hand(run):
    energy = run.verdict().energy
    relay_j = ROUNDS * (SENDING_J + RECEIVING_J)
    assert energy.radio_j_by_node == pytest.approx({GAUGE: relay_j, PROBE: ROUNDS * SENDING_J, FAR_PROBE: 0})
    assert energy.hottest_mw == pytest.approx(1000 * relay_j / SPAN_S)
    assert energy.days == pytest.approx(21_600 / (relay_j / SPAN_S + 0.00033) / 86_400)
    assert energy.first_to_die == GAUGE


def test_a_broadcast_costs_every_neighbour_that_is_awake_whether_it_hears_or_not(run):
    run.frames += [Transmission(time_us, PROBE, -1, []) for time_us in (200_000_000, 500_000_000)]
    run.schedule("sleep", FAR_PROBE, 400_000, 600_000)
    assert run.verdict().energy.radio_j_by_node[FAR_PROBE] == pytest.approx(FULL_S * RX_W)


def test_a_node_cannot_outlive_its_battery(run):
    deployment = run.scenario.deployment
    *others, far = deployment.stations
    stations = [replace(s, static={"battery_j": 21_600}) for s in others] + [
        replace(far, static={"battery_j": 1})
    ]
    run.scenario = replace(run.scenario, deployment=replace(deployment, stations=tuple(stations)))
    run.set(hardware=replace(deployment.settings.hardware, idle_mw=2), must_last_season=False)
    assert run.breaks(Promise.SAVED, "cannot have been taken, from 509 s")
    run.saved = [(node, ts) for node, ts in run.saved if node != FAR_PROBE or ts < 500_000]
    assert run.holds()


def test_delivery_figures_count_first_reports(run):
    run.suffer("sleep", PROBE, 179_000, 195_000)
    run.hold_back(150_000, [PROBE], until_ms=230_000)
    run.entries[-2].at_ms += 20_000
    delivery = run.verdict().delivery
    assert (delivery.windows, delivery.complete_at_first, delivery.complete_at_last) == (29, 28, 29)
    assert (delivery.revisions, delivery.delay_p50_ms, delivery.delay_max_ms) == (1, 10_000, 30_000)
