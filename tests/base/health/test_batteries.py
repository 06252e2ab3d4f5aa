import json
from dataclasses import replace

import numpy as np
import pytest

from meshjoin.base.health.batteries import Batteries
from meshjoin.deployment import DAY_MS
from tests.support.mesh import WARMUP_S, deployment_of

DEPLOYMENT = deployment_of("base", "relay rain")
HARDWARE = DEPLOYMENT.settings.hardware
WARM_MS, LATER_MS = 1000 * WARMUP_S, 1000 * WARMUP_S + 1_000_000


def level_mj(now_ms, radio_mj):
    return 1000 * HARDWARE.battery_j - HARDWARE.idle_mw * now_ms / 1000 - radio_mj


def accounts():
    batteries = Batteries(DEPLOYMENT)
    batteries.charge(WARM_MS - 1, np.array([0, 500.0, 500.0]))
    batteries.charge(LATER_MS, np.array([0, 100.0, 10.0]))
    return batteries


def test_start_up_is_spent_but_is_no_part_of_the_rate():
    batteries = accounts()
    assert batteries.radio_mw(LATER_MS).tolist() == pytest.approx([0, 0.1, 0.01])
    assert batteries.used_j(LATER_MS)[1] == pytest.approx(0.6 + HARDWARE.idle_mw * LATER_MS / 1e6)
    assert np.argsort(batteries.days_left(LATER_MS)).tolist() == [1, 2, 0]


def test_the_first_reading_of_a_gauge_corrects_what_is_left_and_later_ones_the_rate():
    batteries = accounts()
    batteries.read_gauge(LATER_MS, 1, level_mj(LATER_MS, 2_000))
    assert batteries.spent_mj[1] == pytest.approx(100)
    batteries.read_gauge(2 * LATER_MS, 1, left_mj := level_mj(2 * LATER_MS, 2_300))
    assert batteries.spent_mj[1] == pytest.approx(400)
    assert batteries.used_j(2 * LATER_MS)[1] == pytest.approx(HARDWARE.battery_j - left_mj / 1000)


def test_the_accounts_survive_a_restart():
    batteries = accounts()
    batteries.read_gauge(LATER_MS, 1, level_mj(LATER_MS, 2_000))
    again = Batteries(DEPLOYMENT, json.loads(json.dumps(batteries.state, allow_nan=False)))
    assert again.days_left(LATER_MS).tolist() == pytest.approx(batteries.days_left(LATER_MS).tolist())


def test_a_battery_is_new_on_the_day_that_the_mesh_is_switched_on():
    years_ms = 900 * DAY_MS
    settings = replace(DEPLOYMENT.settings, switched_on_ms=years_ms, warmup_ms=years_ms + WARM_MS)
    later = Batteries(replace(DEPLOYMENT, settings=settings))
    assert later.days_left(years_ms + LATER_MS)[1] == Batteries(DEPLOYMENT).days_left(LATER_MS)[1] > 700


def test_a_new_season_does_not_inherit_the_last_ones_accounts():
    settings = replace(DEPLOYMENT.settings, switched_on_ms=DAY_MS, warmup_ms=DAY_MS + WARM_MS)
    batteries = Batteries(replace(DEPLOYMENT, settings=settings), accounts().state)
    assert batteries.radio_mw(DAY_MS + LATER_MS).tolist() == [0, 0, 0]


def refitted(at_ms):
    base, relay, rain = DEPLOYMENT.stations
    return replace(DEPLOYMENT, stations=(base, replace(relay, fitted_ms=at_ms), rain))


def gauged():
    """The relay's radio draws 0.5 mW, as its gauge has borne out. It has used 10,000 J."""
    batteries, now_ms = Batteries(DEPLOYMENT), WARM_MS + 20_000_000_000
    batteries.read_gauge(WARM_MS, 1, level_mj(WARM_MS, 0))
    batteries.read_gauge(now_ms, 1, level_mj(now_ms, 10_000_000))
    return batteries, now_ms


@pytest.mark.parametrize("is_told_first", [True, False])
def test_a_new_battery_is_full_and_drains_at_the_measured_rate(is_told_first):
    batteries, now_ms = gauged()
    full_mj, days = 1000 * HARDWARE.battery_j, HARDWARE.battery_j / (0.5 + HARDWARE.idle_mw) / 86.4
    if not is_told_first:
        batteries.read_gauge(now_ms, 1, full_mj)
        assert batteries.days_left(now_ms)[1] == pytest.approx(days)
    for later_s in 0, 60, 600:
        batteries = Batteries(refitted(now_ms), json.loads(json.dumps(batteries.state, allow_nan=False)))
        assert batteries.days_left(now_ms + 1000 * later_s)[1] == pytest.approx(days, rel=1e-3)
        batteries.read_gauge(now_ms + 1000 * later_s, 1, full_mj - later_s * (0.5 + HARDWARE.idle_mw))
    assert batteries.used_j(now_ms + 600_000)[1] == pytest.approx(0.6 * (0.5 + HARDWARE.idle_mw), abs=0.002)


def test_a_restart_keeps_what_a_gauge_has_borne_out():
    batteries, now_ms = gauged()
    again = Batteries(DEPLOYMENT, json.loads(json.dumps(batteries.state)))
    assert again.days_left(now_ms)[1] == pytest.approx(batteries.days_left(now_ms)[1])


@pytest.mark.parametrize("lists", [3, 4, 5])
def test_the_shorter_accounts_of_earlier_releases_open(lists):
    batteries = accounts()
    again = Batteries(DEPLOYMENT, batteries.state[:lists])
    assert again.days_left(LATER_MS).tolist() == pytest.approx(batteries.days_left(LATER_MS).tolist())
