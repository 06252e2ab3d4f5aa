from types import SimpleNamespace

import numpy as np

from meshjoin.base.control.reconciler import Reconciler
from meshjoin.base.evidence.subscriptions import Subscriptions
from meshjoin.wire.messages import Order
from tests.base.health.road import DEPLOYMENT, GAUGE, PROBE, SIZE
from tests.support.values import everything

TREE = [-1, 0, 0, 1, 2, 3, 3]
BAND = ((0, 80),)
EVERYONE, NOBODY = np.ones(SIZE, bool), np.zeros(SIZE, bool)
LEADS, FOLLOWERS = np.arange(SIZE) == GAUGE, np.arange(SIZE) == PROBE


def plan(parent=TREE, band=None):
    return SimpleNamespace(parent=parent, bands=band and [band if s == GAUGE else None for s in range(SIZE)])


def sent(reconciler, issued_ms=1_000):
    orders = dict(reconciler.owed)
    reconciler.note_sent(issued_ms, orders)
    return orders


def settled():
    subscriptions = Subscriptions([everything(1)] * SIZE, is_first_life=True)
    reconciler = Reconciler(DEPLOYMENT, subscriptions, None)
    reconciler.follow(0, plan(), 0, NOBODY)
    assert sent(reconciler) == {index: Order(parent=TREE[index]) for index in range(1, SIZE)}
    return reconciler, subscriptions


def test_only_what_has_changed_is_owed_and_it_is_owed_again_if_it_was_lost():
    reconciler, _ = settled()
    reconciler.follow(0, plan([*TREE[:PROBE], 4]), 0, NOBODY)
    orders = sent(reconciler)
    assert orders == {PROBE: Order(parent=4)} and not reconciler.owed
    reconciler.note_lost(orders)
    assert sent(reconciler) == orders
    reconciler.note_broken(PROBE, 3)
    assert sent(reconciler) == orders, "it still tries the parent that it was told to leave"


def test_a_base_that_has_restarted_reminds_everyone_of_its_parent_but_nothing_is_pressing():
    reconciler = Reconciler(DEPLOYMENT, settled()[1], TREE)
    assert reconciler.reminders == {index: Order(parent=TREE[index]) for index in range(1, SIZE)}
    assert not reconciler.owed
    reconciler.note_sent(1_000, reconciler.reminders)
    assert not reconciler.reminders


def test_a_band_is_on_record_from_the_moment_that_it_is_sent():
    reconciler, subscriptions = settled()
    reconciler.follow(0, plan(band=BAND), 0, NOBODY)
    ask = Order(ping=True)
    orders = reconciler.added_to({GAUGE: ask, PROBE: ask})
    assert orders == {GAUGE: Order(band=BAND, ping=True), PROBE: ask}
    reconciler.note_sent(2_000, orders)
    assert subscriptions.meant(60_100, GAUGE, 60_000) == BAND


def test_a_new_band_is_repeated_until_the_source_confirms_it():
    reconciler, subscriptions = settled()
    for issued_ms, band in ((2_000, ((0, 500),)), (3_000, BAND)):
        reconciler.follow(0, plan(band=band), 0, NOBODY)
        sent(reconciler, issued_ms)
    reconciler.follow(0, plan(band=BAND), 60_000, EVERYONE)
    assert sent(reconciler, 61_000) == {GAUGE: Order(band=BAND)}
    subscriptions.confirm(GAUGE, 61_000, 120_000)
    reconciler.follow(0, plan(band=BAND), 120_000, EVERYONE)
    assert not reconciler.owed


def test_a_node_that_has_rebooted_gets_its_place_back_whatever_it_answered_before():
    reconciler, _ = settled()
    reconciler.on_unplaced(GAUGE)
    reconciler.note_placed(1_000, range(SIZE))
    assert reconciler.homeless(range(SIZE), np.ones(SIZE, bool)) == sent(reconciler).keys() == {GAUGE}


def test_a_parent_is_repeated_ever_more_rarely_until_any_try_is_answered():
    reconciler, tries_s = settled()[0], []
    orders = {PROBE: Order(parent=3)}
    for now_s in range(2, 200):
        reconciler.note_lost(orders)
        if reconciler.parents_due(1000 * now_s):
            assert sent(reconciler, 1000 * now_s) == orders
            tries_s.append(now_s)
    assert tries_s == [2, 3, 33, 93, 183]
    reconciler.note_placed(2_000, [PROBE])
    reconciler.note_lost(orders)
    assert not reconciler.owed


def test_a_parent_does_not_go_along_with_a_request_and_stays_owed():
    reconciler, _ = settled()
    reconciler.on_unplaced(GAUGE)
    orders = reconciler.added_to({GAUGE: Order(ping=True)})
    reconciler.note_sent(2_000, orders)
    assert orders == {GAUGE: Order(ping=True)} and reconciler.owed == {GAUGE: Order(parent=3)}


def test_a_fresh_store_spares_the_reminders_of_those_that_have_answered():
    reconciler, subscriptions = settled()
    reconciler.note_placed(1_000, set(range(SIZE)) - {PROBE})
    for now_ms, reminded in ((60_000, {PROBE}), (600_000, set(range(1, SIZE)))):
        restarted = Reconciler(DEPLOYMENT, subscriptions, TREE)
        restarted.resume(now_ms, reconciler.state(30_000))
        assert restarted.reminders.keys() == reminded


def end_round(reconciler, end_ms, needed, spoke):
    reconciler.wake_and_sleep(needed, np.where(spoke, end_ms, -1), LEADS, end_ms, 30_000)


def test_a_follower_is_woken_at_once_and_sent_to_sleep_only_after_some_idle_rounds():
    reconciler, _ = settled()
    end_round(reconciler, 300_000, needed=FOLLOWERS, spoke=LEADS)
    assert sent(reconciler) == {PROBE: Order(awake=True)}
    orders = []
    while len(orders) < 20 and not any(orders):
        end_round(reconciler, 330_000 + 30_000 * len(orders), needed=NOBODY, spoke=LEADS | FOLLOWERS)
        orders.append(sent(reconciler))
    assert len(orders) > 1 and orders[-1] == {PROBE: Order(awake=False)}


def test_a_follower_that_spoke_in_the_round_before_is_only_late_and_is_not_woken():
    reconciler, _ = settled()
    reconciler.wake_and_sleep(FOLLOWERS, np.full(SIZE, 270_000), LEADS, 300_000, 30_000)
    assert not reconciler.owed
