"""Rounds on a few real nodes. What reaches the base is held against one join over all that was measured."""

from random import Random

import pytest

from meshjoin.wire import messages as m
from meshjoin.wire.batch import Batch
from meshjoin.wire.sets import members
from tests.support.basin import PERIOD_MS, ROUND_MS, batch_of
from tests.support.collection import END_MS, PARENTS, QUERY, RELAY, measure, running

SOURCES = sorted(PARENTS.keys() - {RELAY})


def at_base(air, end_ms=END_MS):
    """The nodes that the round's batches cover. Each batch must be the exact join of its own sources."""
    whole = Batch(end_ms)
    for batch in (batch for batch in air.root.batches if batch.end_ms == end_ms and batch.covered):
        nodes = [QUERY.plan.nodes[source] for source in members(batch.covered)]
        times = {node: range(end_ms - ROUND_MS + node * 701 % PERIOD_MS, end_ms, PERIOD_MS) for node in nodes}
        readings = {node: tuple((ts, measure(node, ts)) for ts in times[node]) for node in nodes}
        assert batch == batch_of(QUERY.plan, end_ms, readings)
        whole.covered |= batch.covered
    return sorted(QUERY.plan.nodes[source] for source in members(whole.covered))


def test_each_node_sends_one_wave_after_those_of_its_children():
    air = running().run_for(ROUND_MS)
    order = [sent.frame.src for sent in air.said(m.Wave)]
    assert sorted(order) == sorted(PARENTS) and at_base(air) == SOURCES
    assert all(order.index(node) < order.index(parent) for node, parent in PARENTS.items() if parent)
    assert any(batch.totals for batch in air.root.batches), "partners have met on the way"


def test_a_dead_leaf_delays_one_round_a_little_and_is_reported():
    (air := running()).crash(2)
    assert at_base(air.run_for(8_000)) == [node for node in SOURCES if node != 2]
    assert m.Broken(5, 2) in air.run_for(ROUND_MS).root.facts
    air.log.clear()
    assert not any(sent.frame.dst == 2 for sent in air.run_for(3 * ROUND_MS).log)


@pytest.mark.parametrize("after_ms", [0, 150, 300, 450])
def test_the_children_of_a_relay_that_dies_in_mid_round_take_a_detour_within_it(after_ms):
    air = running((1, RELAY), (1, 5), (1, 3)).run_for(after_ms)
    air.crash(RELAY)
    assert at_base(air.run_for(15_000)) == SOURCES


def test_a_late_batch_goes_up_by_itself():
    air = running()
    air.links.discard((6, 3))
    air.run_to(END_MS + 30_000, lambda: air.said(m.Wave, src=3)).links.add((6, 3))
    air.programs[6].collection.on_poll(air.now_ms, 3, packed=True)
    assert at_base(air.run_for(10_000)) == SOURCES and air.said(m.Detour, src=3)


@pytest.mark.parametrize("after_ms", [-30_000, -100, 60, 300])
def test_a_change_of_parent_at_any_moment_loses_no_round(after_ms):
    air = running((5, 1)).run_to(END_MS + ROUND_MS + after_ms).order([1, 5], m.Order(parent=1))
    air.run_to(END_MS + 3 * ROUND_MS)
    assert [at_base(air, END_MS + n * ROUND_MS) for n in range(3)] == [SOURCES] * 3
    assert air.said(m.Wave, src=5)[-1].frame.dst == 1


def test_an_order_that_was_overtaken_by_a_later_one_is_not_obeyed():
    air = running((5, 1))
    air.order([1, 5], m.Order(parent=1)).order([1, 5], m.Order(parent=RELAY), air.now_ms - 2_000)
    assert air.run_for(5_000).programs[5].collection.parent == 1


def test_a_tree_that_is_only_slow_is_not_taken_for_a_loop():
    air = running()
    for node in (2, 5, RELAY):
        air.programs[node].collection._enrolment._sending_ms = 12_000
    assert at_base(air.run_for(2 * ROUND_MS), END_MS + ROUND_MS) == SOURCES
    assert not any(type(fact) is m.Unplaced for fact in air.root.facts)


def test_a_wave_that_is_too_late_for_nacks_is_acknowledged():
    air = running()
    air.programs[2].collection._enrolment._sending_ms = 40_000
    air.run_for(ROUND_MS).log.clear()
    assert at_base(air.run_for(ROUND_MS), END_MS + ROUND_MS) == SOURCES
    assert [air.said(m.Wave, src=node)[0].frame.wants_ack for node in (2, 4)] == [True, False]


def test_a_loop_of_parents_is_found_and_reported():
    air = running().order([RELAY, 5], m.Order(parent=2)).run_for(3 * ROUND_MS)
    assert any(type(fact) is m.Unplaced and fact.node in (2, 5) for fact in air.root.facts)


@pytest.mark.parametrize("seed", range(10))
def test_no_loss_and_no_reboot_makes_a_batch_say_anything_untrue(seed):
    air, random = running((1, RELAY), (1, 5), (1, 3), (2, 4)), Random(seed)
    loss = random.choice([0.15, 0.3, 0.5])
    air.lose = lambda sent: random.random() < loss
    for _ in range(40):
        air.run_for(random.choice([300, 20_000, -air.now_ms % ROUND_MS]))
        if random.random() < 0.1:
            air.boot(RELAY)
        node, parent = random.choice([(5, 1), (5, RELAY), (3, 1), (3, RELAY), (RELAY, 0), (RELAY, 1)])
        air.order([1, node], m.Order(parent))
    covered = [len(at_base(air, end_ms)) for end_ms in range(END_MS, air.now_ms, ROUND_MS)]
    assert sum(covered) > len(covered) * len(SOURCES) / 2


@pytest.mark.parametrize("is_gathering", [False, True])
def test_facts_that_are_too_long_for_one_packet_to_the_parent_take_a_detour(is_gathering):
    """On the way up by themselves, or in a wave."""
    air = running().run_for(30 if is_gathering else 20_000)
    wide = tuple((-20_000, 20_000) for _ in range(32))
    facts = [m.Hole(2, 0, 1, False), *(m.Bounded(2, ms, ms + 1, wide) for ms in range(30))]
    air.programs[RELAY].collection.note(air.now_ms, facts)
    air.run_for(25_000)
    assert [fact for fact in facts if fact not in air.root.facts] == [] and at_base(air) == SOURCES


def test_an_old_order_that_is_replayed_while_its_frame_is_fresh_is_not_taken_for_a_new_one():
    """It has stood in two queues for as long as it may. Its time of issue is sent modulo 82 s."""
    air = running((5, 1)).run_for(1)
    air.lose = lambda sent: isinstance(sent.message, m.Dispatch)
    air.order([1], m.Order(parent=5), air.now_ms - 59_500).run_for(20_900)
    air.programs[1].on_frame(air.now_ms, air.said(m.Dispatch)[0].frame)
    assert air.programs[1].collection.parent == 0 and not air.programs[1].rejected_frames
