"""On links that lose frames in bursts, a node's patience follows what it has measured."""

import pytest

from meshjoin.net.bursts import HOME_BY_MS, Bursts
from meshjoin.net.timing import BURSTY_MS
from meshjoin.wire import messages as m
from tests.support.admission import PROBES
from tests.support.bursts import in_bursts


def after(silences_ms):
    bursts = Bursts()
    for silence_ms in silences_ms:
        bursts.note(0, silence_ms, is_hint=True, is_burst=False)
    return bursts


def test_patience_follows_the_silences_but_only_so_far():
    brief, long, endless = (after([silence_ms] * 30) for silence_ms in (500, 2_000, 60_000))
    assert brief.give_up_ms < long.give_up_ms < endless.give_up_ms <= 11_000


def test_a_parent_waits_longer_only_while_its_wave_has_time():
    bursts = after([2_000] * 30)
    assert bursts.wait_ms(5_000, cost=8) > 12_000
    assert bursts.wait_ms(5_000, cost=300) == 5_000
    assert bursts.wait_ms(20_000, cost=8) < HOME_BY_MS
    assert bursts.wait_ms(26_000, cost=8) == 26_000


def test_one_run_of_bad_luck_is_no_burst_and_bursts_are_forgotten():
    assert not after([500]).are_met(0)
    assert after([500, 500]).are_met(0) and not after([500, 500]).are_met(BURSTY_MS)


@pytest.mark.parametrize("burst_ms", [500, 1_500])
def test_the_air_stays_bursty_while_bursts_last_and_waves_stay_acknowledged(burst_ms):
    mesh = in_bursts(loss=0.22, burst_ms=burst_ms, burst_from_ms=300_000).running(PROBES).run_to(900)
    said = mesh.transcript()
    assert mesh.run_to(1_400).base.monitor.bursts.is_bursty
    acknowledged = [frame.wants_ack for frame, message in said if isinstance(message, m.Wave)]
    assert sum(acknowledged) > 0.9 * len(acknowledged)
    mesh.keeps_every_promise()
