from itertools import groupby
from random import Random
from statistics import mean

import pytest

from meshjoin.deployment import Radio
from meshjoin.emulator.links import BurstyLoss, IndependentLoss, links_of
from tests.emulator.meshes import line


def test_range_is_inclusive():
    assert links_of(line(radio=Radio(range_m=200, loss=0.25)))[1] == {0: 0.75, 2: 0.75}
    assert links_of(line(radio=Radio(range_m=199)))[1] == {}


@pytest.mark.parametrize(
    ("loss", "bad_spell_ms"), [(IndependentLoss(Random(1)), 10 / 0.85), (BurstyLoss(Random(1), 500), 500)]
)
def test_both_kinds_of_loss_lose_the_same_share_in_spells_of_their_own_length(loss, bad_spell_ms):
    delivered = [loss.delivers(1, 2, 0.85, now_us) for now_us in range(0, 4_000_000_000, 10_000)]
    spells_ms = [10 * len(list(spell)) for good, spell in groupby(delivered) if not good]
    assert mean(delivered) == pytest.approx(0.85, abs=0.015)
    assert mean(spells_ms) == pytest.approx(bad_spell_ms, rel=0.1)
