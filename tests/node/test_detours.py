"""A gauge that has no parent sends every round on a detour. The probes here are dormant, and only relay."""

from itertools import combinations

import pytest

from meshjoin.node.detours import MOST_SETBACKS, TURN_BACK
from meshjoin.node.join import start_batch
from meshjoin.node.waves import pack
from meshjoin.wire import messages as m
from meshjoin.wire.sets import members
from tests.support.basin import ROUND_MS, compiled
from tests.support.channel import Air
from tests.support.known_issues import known_issue, promised

END_MS = 2 * ROUND_MS


def without_parents(*chains):
    query = compiled("totals")
    (air := Air(*chains)).measure = lambda node, now_ms: (0,)
    air.surveyed().publish(query.log, query.plan).run_to(END_MS - 10_000)
    air.log.clear()
    air.root.batches.clear()
    return air


def way(air):
    return list(dict.fromkeys(sent.frame[:2] for sent in air.said(m.Detour) if sent.message.facts))


def covered(air):
    return sorted(air.root.plan.nodes[batch.covered.bit_length() - 1] for batch in air.root.batches)


def test_a_detour_takes_the_shortest_way():
    air = without_parents((0, 2, 5), (0, 4, 6, 5)).run_to(END_MS + 10_000)
    assert (way(air), covered(air)) == ([(5, 2), (2, 0)], [5])


def test_it_turns_back_from_a_dead_end():
    air = without_parents((0, 2, 4, 5), (0, 6, 8, 10, 12, 5))
    air.crash(2)
    assert covered(air.run_to(END_MS + 15_000)) == [5]
    assert way(air) == [(5, 4), (4, 2), (4, 5), (5, 12), (12, 10), (10, 8), (8, 6), (6, 0)]


def test_batches_that_meet_are_merged():
    air = without_parents((0, 2, 1), (2, 3), (2, 5)).run_to(END_MS + 10_000)
    assert sum(batch.covered.bit_count() for batch in air.root.batches) == 3 > len(air.root.batches)


@pytest.mark.parametrize(("is_copy", "arrivals"), [(False, 1), (True, 2)])
def test_a_sum_that_may_be_a_copy_joins_no_other_and_no_queue_carries_a_batch_twice(is_copy, arrivals):
    air = without_parents((0, 2))
    one, other = (pack(start_batch(air.root.plan, n, ROUND_MS, (), None), air.root.plan) for n in (0, 1))
    air.programs[2]._detours.post(air.now_ms, [one, other._replace(is_copy=is_copy), one])
    air.programs[2].wake_at_ms = air.now_ms
    batches = air.run_for(5_000).root.batches
    assert len(batches) == arrivals and sum(batch.covered.bit_count() for batch in batches) == 2


def test_the_earliest_deadline_goes_first_and_one_that_has_passed_last():
    air = without_parents((0, 2))
    ends_ms = passed, later, sooner = [air.now_ms - age_ms for age_ms in (70_000, 10_000, 40_000)]
    air.programs[2]._detours.post(air.now_ms, [m.Packed(0, end_ms, 1, bytes(200)) for end_ms in ends_ms])
    air.programs[2].wake_at_ms = air.now_ms
    sent = [each.message.facts[0].end_ms for each in air.run_for(5_000).said(m.Detour)]
    assert list(dict.fromkeys(sent)) == [sooner, later, passed]


def test_on_an_island_it_is_dropped_in_the_end_and_leaves_nothing_behind():
    air = without_parents((0, 2, 4, 5), (4, 6, 5))
    air.crash(2)
    air.run_to(END_MS + ROUND_MS - 1)
    assert covered(air) == [] and air.log[-1].at_ms < END_MS + 35_000
    assert [air.programs[node].memory.queue.used_bytes for node in (4, 5, 6)] == [0, 0, 0]


def test_it_is_dropped_once_it_has_turned_back_a_few_times_long_before_it_expires():
    air = without_parents((0, 2, 4, 5), (4, 6, 5))
    air.crash(2)
    hops = {sent.frame: sent.message for sent in air.run_to(END_MS + ROUND_MS - 1).said(m.Detour)}
    batches = [detour for detour in hops.values() if any(type(fact) is m.Packed for fact in detour.facts)]
    assert TURN_BACK <= max(detour.setbacks for detour in batches) <= MOST_SETBACKS and len(batches) < 10


def test_a_fact_that_is_about_to_be_dropped_takes_no_other_with_it():
    air = without_parents((0, 2, 4))
    detours = air.programs[4]._detours
    detours.post(air.now_ms, [m.Broken(4, 8)], MOST_SETBACKS)
    detours.post(air.now_ms, [m.Broken(4, 10)])
    air.programs[4].wake_at_ms = air.now_ms
    sent = [(s.message.setbacks, s.message.facts) for s in air.run_for(2_000).said(m.Detour, src=4)]
    assert sent == [(MOST_SETBACKS, [m.Broken(4, 8)]), (0, [m.Broken(4, 10)])]


def test_nodes_that_have_missed_a_flood_say_together_that_they_are_back():
    air = without_parents((0, 2, 4, 6), (4, 8), (4, 10), (0, 12))
    air.links.discard((0, 2))
    air.flood().run_for(5_000).links.add((0, 2))
    air.flood().run_for(4_000)
    sets = [members(fact.sources) for fact in air.root.facts if isinstance(fact, m.Present)]
    assert sorted(air.root.plan.nodes[number] for each in sets for number in each) == [2, 4, 6, 8, 10]
    assert len(sets) < 5


def test_such_a_set_does_not_wait_behind_evidence():
    air = without_parents((0, 2))
    evidence = [m.Hole(2, 1_000 * n, 1_000 * n + 500, False) for n in range(100)]
    air.programs[2]._detours.post(air.now_ms, [*evidence, m.Present(2, 1)])
    air.programs[2].wake_at_ms = air.now_ms
    first, *_, last = air.run_for(9_000).said(m.Detour)
    assert m.Present(2, 1) in first.message.facts and m.Present(2, 1) not in last.message.facts


def test_a_batch_whose_only_way_was_in_a_burst_comes_when_that_ends():
    air = without_parents((0, 2, 4, 6, 5, 8))
    air.lose = lambda sent: {sent.frame.src, sent.frame.dst} == {4, 6} and sent.at_ms < END_MS + 5_000
    assert covered(air.run_to(END_MS + 10_000)) == [5]


def test_a_batch_that_has_found_no_way_comes_after_the_next_flood():
    air = without_parents((0, 2, 4, 5), (4, 6, 5))
    air.lose = lambda sent: 2 in sent.frame[:2] and sent.at_ms < END_MS + 40_000
    assert covered(air.run_to(END_MS + 45_000)) == []
    assert set(covered(air.flood(is_thorough=True).run_for(5_000))) == {5}


def test_a_flood_frees_a_batch_that_was_withheld_behind_a_dead_neighbour():
    air = without_parents((0, 2, 5), (0, 4, 6, 8, 10, 5))
    air.crash(2)
    air.run_to(END_MS + 25_000).log.clear()
    air.programs[5]._detours.parking._awaited_ms[2] = END_MS - ROUND_MS  # as if it had died a round earlier
    air.programs[5]._detours.post(air.now_ms, [m.Packed(0, END_MS, 1, bytes(20))])
    air.programs[5].wake_at_ms = air.now_ms
    assert way(air.run_for(2_000)) == []
    hops = way(air.flood(is_thorough=True).run_for(8_000))
    assert hops[-1:] == [(4, 0)]


def test_batches_go_before_answers_once_each_and_by_their_deadlines_unless_those_have_passed():
    air = without_parents((0, 2, 4))
    answers = [m.Hole(4, ms, ms + 1, False) for ms in range(100)]
    newer, older, overdue = (m.Packed(0, end_ms, 1, bytes(200)) for end_ms in (90_000, 60_000, 30_000))
    air.programs[4]._detours.post(air.now_ms, [*answers, overdue, newer, older, newer])
    air.programs[4].wake_at_ms = air.now_ms
    packets = [sent.message.facts for sent in air.run_for(5_000).said(m.Detour, src=4)]
    assert older in packets[0] and newer in packets[1]
    assert [f for facts in packets for f in facts if isinstance(f, m.Packed)] == [older, newer, overdue]


def test_on_a_link_too_a_batch_overtakes_the_answers_that_wait():
    air = without_parents((0, 2, 4))
    transport, holes = air.programs[4]._transport, [m.Hole(4, ms, ms + 1, False) for ms in range(20)]
    for _ in range(10):
        transport.deliver(air.now_ms, 2, m.Reply(air.now_ms, False, holes))
    transport.deliver(air.now_ms, 2, m.Upward(0, [m.Packed(0, END_MS - ROUND_MS, 1, bytes(20))]))
    kinds = [type(sent.message) for sent in air.run_for(9_000).said(m.Reply | m.Upward, src=4)]
    assert kinds.index(m.Upward) == 1 and len(kinds) == 11


def test_the_only_way_is_still_tried_after_a_burst_that_has_outlasted_many_tries():
    air = without_parents((0, 2, 4, 6, 5, 8))
    air.lose = lambda sent: {sent.frame.src, sent.frame.dst} == {4, 6} and sent.at_ms < END_MS + 20_000
    assert covered(air.run_to(END_MS + 40_000)) == [5]


def test_setbacks_from_before_a_flood_do_not_strand_a_batch_that_was_on_its_way_as_it_passed():
    air = without_parents((0, 2, 4)).flood(is_thorough=True).run_for(1_000)
    air.programs[4]._detours.post(air.now_ms, [m.Packed(0, ROUND_MS, 1, bytes(20))], MOST_SETBACKS + 1)
    air.programs[4].wake_at_ms = air.now_ms
    assert way(air.run_for(2_000)) == [(4, 2), (2, 0)]


def test_a_burst_is_reported_again_soon_for_as_long_as_the_air_has_not_been_called_bursty():
    air = without_parents((0, 2, 4))
    for _ in range(2):
        air.programs[4]._transport.has_seen_burst = True
        air.programs[4].wake_at_ms = air.now_ms
        air.run_for(6_000)
    assert [sent.message.facts for sent in air.said(m.Detour, src=2)].count([m.Burst(4)]) == 2


@pytest.mark.parametrize(("etx", "copies", "setbacks"), [(1.0, 1, TURN_BACK), (3.0, 0, 1)])
def test_only_a_step_backwards_leaves_a_copy_and_then_the_batch_leaves_no_other(etx, copies, setbacks):
    """After a poor link has failed, a longer way is no step backwards."""
    air = without_parents((0, 2, 5, 4))
    air.programs[5]._transport.neighbours.table[2].etx = etx
    air.programs[5]._transport.neighbours.table[4].cost = 4 * m.COST_STEPS
    air.lose = lambda sent: 2 in sent.frame[:2]
    air.run_to(END_MS + 20_000)
    assert (
        next(sent.message.setbacks for sent in air.said(m.Detour, src=5) if sent.frame.dst == 4) == setbacks
    )
    assert bool(air.said(m.Solicit, src=5)) == bool(copies)


def test_a_step_to_a_child_is_backwards_although_the_parent_last_advertised_the_cost_of_a_detour():
    air = without_parents((0, 2, 5, 4))
    node = air.programs[5]
    node._transport.neighbours.table[2].cost = 10 * m.COST_STEPS
    node.collection.parent = 2
    node.collection.children.enrol(air.now_ms, 4, 3 * END_MS, 0)
    air.lose = lambda sent: 2 in sent.frame[:2] and sent.at_ms < END_MS + 10_000
    assert covered(air.run_to(END_MS + 20_000)) == [5]


@pytest.mark.parametrize(
    "pocket", [(4, 6, 12), pytest.param((4, 5, 6, 8, 10, 12), marks=known_issue("late-in-large-trials"))]
)
def test_an_answer_finds_the_long_way_out_of_a_dead_end_whose_nodes_all_hear_each_other(pocket):
    ways = *((2, node) for node in pocket), *combinations(pocket, 2), (0, 1, 3, 7, 9, 12)
    air = without_parents((0, 2), *ways)
    air.crash(2)
    air.programs[4]._detours.post(air.now_ms, [m.Alive(4)])
    air.programs[4].wake_at_ms = air.now_ms
    air.root.facts.clear()
    promised(m.Alive(4) in air.run_for(25_000).root.facts, "it has run out of setbacks")


def test_an_answer_waits_out_a_burst_of_its_only_link_as_a_batch_does():
    air = without_parents((0, 2, 4, 6))
    air.links -= (cut := {(2, 4), (4, 2)})
    air.programs[4]._detours.post(air.now_ms, [hole := m.Hole(4, 1_000, air.now_ms, False)])
    air.programs[4].wake_at_ms = air.now_ms
    air.run_for(8_000).links |= cut
    assert hole in air.run_for(5_000).root.facts


@pytest.mark.parametrize("is_copy", [False, True])
def test_only_a_copy_is_dropped_at_its_deadline(is_copy):
    air = without_parents((0, 2))
    overdue = m.Packed(0, air.now_ms - 70_000, 1, bytes(20), is_copy)
    air.programs[2]._detours.post(air.now_ms, [overdue])
    air.programs[2].wake_at_ms = air.now_ms
    assert bool(way(air.run_for(15_000))) != is_copy


@pytest.mark.parametrize("is_flooded", [False, True])
def test_no_copy_waits_for_a_dead_neighbour_once_a_flood_has_found_a_way_round_it(is_flooded):
    air = without_parents((0, 2, 5), (0, 4, 6, 8, 10, 5))
    air.crash(2)
    air.run_to(END_MS + 20_000)
    if is_flooded:
        air.flood(is_thorough=True)
    air.run_for(5_000)
    batch = m.Packed(0, END_MS, 1, bytes(20))
    assert air.programs[5]._detours.parking.keep_copies(air.now_ms, [batch], 10, False) != is_flooded
