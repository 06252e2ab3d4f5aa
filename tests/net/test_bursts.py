"""On links that lose frames in bursts, waves go once, and tries are spaced by what has been measured."""

import pytest

from meshjoin.net.bursts import Bursts
from meshjoin.net.timing import HARSH_MS
from meshjoin.wire import messages as m
from tests.support.admission import PROBES
from tests.support.bursts import in_spells


@pytest.fixture(autouse=True)
def switched_on(monkeypatch):
    monkeypatch.setattr("meshjoin.net.bursts.FOLLOWS_BURSTS", True)


def after(silences_ms):
    bursts = Bursts()
    for silence_ms in silences_ms:
        bursts.note(0, silence_ms, is_hint=True, is_spell=False)
    return bursts


def test_pauses_and_patience_follow_the_silences_but_only_so_far():
    brief, long, endless = (after([silence_ms] * 30) for silence_ms in (500, 2_000, 60_000))
    assert brief.pause_ms(0) < long.pause_ms(0) < long.pause_ms(6_000)
    assert brief.give_up_ms < long.give_up_ms < endless.give_up_ms <= 11_000


def test_one_run_of_bad_luck_is_no_burst_and_bursts_are_forgotten():
    assert not after([500]).are_met(0)
    assert after([500, 500]).are_met(0) and not after([500, 500]).are_met(HARSH_MS)


def acknowledged_share(said):
    waves = [frame for frame, message in said if isinstance(message, m.Wave)]
    return sum(frame.wants_ack for frame in waves) / len(waves)


@pytest.mark.parametrize("burst_ms", [500, 1_500])
def test_once_nodes_have_met_bursts_most_of_their_waves_go_unacknowledged(burst_ms):
    mesh = in_spells(loss=0.22, burst_ms=burst_ms, burst_from_ms=300_000).running(PROBES).run_to(900)
    said = mesh.transcript()
    is_harsh = mesh.run_to(1_400).base.monitor.air.is_harsh
    assert acknowledged_share(said) < 0.5
    mesh.keeps_every_promise()
    assert is_harsh


def test_a_query_then_lasts_the_season_though_its_links_turn_bursty_after_its_first_window():
    mesh = in_spells(burst_from_ms=400_000).running(PROBES)
    assert mesh.archive.queries()[0].state == "running"
    assert mesh.verdict().energy.days >= 180
