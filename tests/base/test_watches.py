"""The base's watches against a source that gets its orders late, twice, out of turn or never."""

import json
from random import Random

import pytest

from meshjoin.base.watches import Watches
from meshjoin.wire.band import contains
from meshjoin.wire.cadence import PACKET_LIFE_MS
from meshjoin.wire.messages import WATCH_SERIALS

ROUND_S, LIFE_S = 30, PACKET_LIFE_MS // 1000
LOW, HIGH = ((0, 10),), ((20, 30),)


def test_a_claim_vouches_for_the_hull_until_the_source_confirms_and_for_earlier_rounds_even_then():
    watches = Watches()
    assert watches.meant(0, 0, None) is None
    watches.give(0, LOW)
    watches.give(1_000, HIGH)
    assert watches.meant(31_000, 30_000, None) == ((0, 30),)
    assert watches.meant(61_000, 60_000, watches.serial) == HIGH
    assert watches.meant(62_000, 30_000, None) == ((0, 30),)
    assert watches.meant(91_000, 90_000, None) == HIGH


def test_after_a_doubted_start_a_claim_vouches_for_nothing_until_a_new_watch_is_confirmed():
    watches = Watches(first_serial=9_000)
    watches.give(900_000, LOW)
    assert watches.meant(931_000, 930_000, None) is None
    assert watches.meant(931_000, 930_000, 0) is None
    assert watches.meant(961_000, 960_000, 9_000) == LOW
    assert watches.meant(962_000, 930_000, None) is None
    assert watches.meant(991_000, 990_000, None) == LOW


def test_with_too_many_unconfirmed_watches_the_latest_stays():
    watches = Watches()
    given = [watches.give(0, ((level, level),)) for level in range(2 * WATCH_SERIALS)]
    assert set(given[WATCH_SERIALS - 1 :]) == {given[WATCH_SERIALS - 1]}


@pytest.mark.parametrize("seed", range(20))
def test_a_claim_is_never_taken_for_less_than_the_band_that_the_source_really_held(seed):
    random, watches, saved = Random(seed), Watches(), "[]"
    loss, latest, orders, claims = random.choice([0, 0.3, 0.8]), None, [], []
    held, held_since_s, unconfirmed, exact = None, 0, False, 0

    def arrivals(now_s, longest_s):
        return [now_s + random.randint(0, longest_s) for _ in range(2) if random.random() >= loss]

    for now_s in range(1, 6_000):
        if random.random() < 0.05:
            latest = watches.give(now_s * 1000, ((low := random.randrange(100), low + 5),))
        if latest and random.random() < 0.1:
            saved = json.dumps(watches.state)  # the plan is saved before it is sent
            orders += [(at_s, now_s, latest, watches.serial) for at_s in arrivals(now_s, LIFE_S)]
        if random.random() < 0.003:
            watches, latest = Watches(json.loads(saved)), None
        if random.random() < 0.003:
            held, held_since_s = None, now_s + 1
        for _, issued_s, *watch in (order for order in orders if order[0] == now_s):
            if issued_s >= held_since_s:
                held, held_since_s, unconfirmed = watch, issued_s, True
        if held and (now_s % ROUND_S == 0 or random.random() < 0.02):  # at the round's end, or when asked
            claim = now_s // ROUND_S * ROUND_S, held[0], held[1] if unconfirmed else None
            claims += [(at_s, *claim) for at_s in arrivals(now_s, random.choice([2, 3 * LIFE_S]))]
            unconfirmed = False
        for _, end_s, band, confirms in (claim for claim in claims if claim[0] == now_s):
            meant = watches.meant(now_s * 1000, end_s * 1000, confirms)
            assert meant is None or contains(meant, band)
            exact += meant == band
        orders, claims = ([item for item in items if item[0] > now_s] for items in (orders, claims))
    assert exact
