import numpy as np
import pytest

from meshjoin.deployment import Radio
from meshjoin.planner.energy import days_left, link_cost
from tests.support.mesh import deployment_of

RADIO = Radio()


def test_in_clear_air_a_frame_costs_what_the_medium_charges_for_it():
    cost, awake_s = link_cost(RADIO, 1, 1), RADIO.awake_s(30)
    assert cost.send_frame + 240 * cost.send_bit == pytest.approx(awake_s * RADIO.tx_mw)
    assert cost.hear_frame + 240 * cost.hear_bit == pytest.approx(awake_s * RADIO.rx_mw)


def test_a_poorer_link_costs_both_ends_more_and_the_way_back_matters_less():
    costs = np.array([link_cost(RADIO, quality, quality) for quality in (1, 0.85, 0.7, 0.5, 0.3)])
    assert (np.diff(costs, axis=0) > 0).all()
    assert link_cost(RADIO, 0.95, 0.6).send_frame < link_cost(RADIO, 0.6, 0.95).send_frame


def test_days_follow_from_each_battery_and_the_base_has_mains():
    deployment = deployment_of("base", "relay rain", batteries_j={1: 864})
    radio_mw = np.full(3, 1 - deployment.settings.hardware.idle_mw)
    assert days_left(deployment, radio_mw, np.array([0, 432, 0])).tolist() == pytest.approx([np.inf, 5, 250])
