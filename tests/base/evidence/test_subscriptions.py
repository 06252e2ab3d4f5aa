"""The base's record of its bands, against a source that gets its orders late, twice, out of turn or never."""

from random import Random

import pytest

from meshjoin.base.evidence.subscriptions import Subscriptions
from meshjoin.net.timing import PACKET_LIFE_MS
from meshjoin.wire.band import NOTHING, contains
from tests.support.values import everything

ROUND_S, LIFE_S = 30, PACKET_LIFE_MS // 1000
LOW, HIGH, ANYTHING = ((0, 10),), ((20, 30),), everything(1)


def test_silence_means_the_hull_until_the_source_confirms_and_for_earlier_rounds_even_then():
    bands = Subscriptions([ANYTHING], is_first_life=True)
    assert bands.meant(0, 0, 0) == NOTHING
    bands.give(0, 0, LOW)
    bands.give(0, 1_000, HIGH)
    assert bands.meant(31_000, 0, 30_000) == ((0, 30),) and not bands.is_settled(0)
    bands.confirm(0, 1_000, 60_000)
    assert bands.meant(61_000, 0, 60_000) == HIGH and bands.is_settled(0)
    assert bands.meant(62_000, 0, 30_000) == ((0, 30),)
    assert bands.meant(3_600_000, 0, 60_000) == ANYTHING


def test_a_band_of_an_earlier_life_is_not_crossed_off_by_its_own_confirmation():
    bands = Subscriptions([ANYTHING], is_first_life=False)
    bands.give(0, 50_000, LOW)
    bands.confirm(0, 40_000, 60_000)
    assert bands.meant(61_000, 0, 60_000) == ANYTHING


@pytest.mark.parametrize("seed", range(20))
def test_silence_is_never_taken_for_less_than_the_band_that_the_source_really_held(seed):
    random, bands = Random(seed), Subscriptions([ANYTHING], is_first_life=True)
    loss, latest, orders, words = random.choice([0, 0.3, 0.8]), None, [], []
    held, held_since_s, unconfirmed, exact = None, 0, False, 0

    def arrivals(now_s, longest_s):
        return [now_s + random.randint(0, longest_s) for _ in range(2) if random.random() >= loss]

    for now_s in range(1, 6_000):
        if random.random() < 0.003:
            bands, latest = Subscriptions([ANYTHING], is_first_life=False), None
        if random.random() < 0.02:
            latest = ((low := random.randrange(100), low + 5),)
        if latest and random.random() < 0.05:
            bands.give(0, now_s * 1000, latest)
            orders += [(at_s, now_s, latest) for at_s in arrivals(now_s, LIFE_S)]
        if random.random() < 0.003:
            held, held_since_s = None, now_s + 1
        for _, issued_s, band in (order for order in orders if order[0] == now_s):
            if issued_s >= held_since_s:
                held, held_since_s, unconfirmed = band, issued_s, True
        if held and now_s % ROUND_S == 0:
            word = now_s, held, held_since_s if unconfirmed else None
            words += [(at_s, *word) for at_s in arrivals(now_s, random.choice([2, 3 * LIFE_S, 20 * LIFE_S]))]
            unconfirmed = False
        for _, end_s, band, confirmed_s in (word for word in words if word[0] == now_s):
            if confirmed_s is not None:
                bands.confirm(0, confirmed_s * 1000, end_s * 1000)
            meant = bands.meant(now_s * 1000, 0, end_s * 1000)
            assert contains(meant, band)
            exact += meant == band
        orders, words = ([item for item in items if item[0] > now_s] for items in (orders, words))
    assert exact
