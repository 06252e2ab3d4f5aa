from dataclasses import replace
from itertools import groupby
from random import Random
from statistics import mean

import pytest

from meshjoin.deployment import Radio
from meshjoin.emulator.links import BurstyLoss, IndependentLoss, links_of, loss_in
from meshjoin.scenario.model import Air
from tests.support.scenarios import line


def test_range_is_inclusive():
    assert links_of(line(radio=Radio(range_m=200, loss=0.25)))[1] == {0: 0.75, 2: 0.75}
    assert links_of(line(radio=Radio(range_m=199)))[1] == {}


@pytest.mark.parametrize(
    ("loss", "burst_ms"), [(IndependentLoss(Random(1)), 10 / 0.85), (BurstyLoss(Random(1), 500), 500)]
)
def test_both_kinds_of_loss_lose_the_same_share_in_bursts_of_their_own_length(loss, burst_ms):
    delivered = [loss.delivers(1, 2, 0.85, now_us) for now_us in range(0, 4_000_000_000, 10_000)]
    bursts_ms = [10 * len(list(burst)) for good, burst in groupby(delivered) if not good]
    assert mean(delivered) == pytest.approx(0.85, abs=0.015)
    assert mean(bursts_ms) == pytest.approx(burst_ms, rel=0.1)


def test_the_true_loss_replaces_the_data_sheet_and_measured_links_replace_both():
    scenario = replace(line(radio=Radio(loss=0.1)), air=Air(loss=0.25))
    assert links_of(scenario)[1] == {0: 0.75, 2: 0.75}
    assert links_of(replace(scenario, links={(1, 0): 0.5}))[1] == {0: 0.5}


def test_bursts_come_only_between_their_start_and_their_end():
    loss = loss_in(Air(burst_ms=500, burst_from_ms=1_000_000, burst_until_ms=2_000_000), Random(1))
    for start_s, burst_ms in [(0, 10 / 0.8), (1000, 500), (2000, 10 / 0.8)]:
        delivered = [loss.delivers(1, 2, 0.8, start_s * 10**6 + us) for us in range(0, 10**9, 10_000)]
        bursts_ms = [10 * len(list(burst)) for good, burst in groupby(delivered) if not good]
        assert mean(delivered) == pytest.approx(0.8, abs=0.03)
        assert mean(bursts_ms) == pytest.approx(burst_ms, rel=0.15)
