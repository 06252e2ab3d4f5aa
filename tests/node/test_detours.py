"""A gauge that has no parent sends every round on a detour. The probes here are dormant, and only relay."""

from collections import Counter
from itertools import combinations

import pytest

from meshjoin.node.detours import MOST_SETBACKS, TURN_BACK
from meshjoin.wire import messages as m
from tests.net.air import Air
from tests.node.basin import ROUND_MS, compiled

END_MS = 2 * ROUND_MS


def without_parents(*chains):
    query = compiled("totals")
    (air := Air(*chains)).measure = lambda node, now_ms: (0,)
    air.surveyed().publish(query.log, query.plan).run_to(END_MS - 10_000)
    air.log.clear()
    air.root.batches.clear()
    return air


def way(air):
    return list(dict.fromkeys(sent.frame[:2] for sent in air.said(m.Detour)))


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


def test_batches_that_meet_share_frames_but_are_not_merged():
    air = without_parents((0, 2, 1), (2, 3), (2, 5)).run_to(END_MS + 10_000)
    assert covered(air) == [1, 3, 5] and len(air.said(m.Detour, src=2)) < 3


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


def test_a_batch_that_has_found_no_way_sets_out_again_with_the_next_flood():
    air = without_parents((0, 2, 4, 5), (4, 6, 5))
    air.crash(2)
    air.run_to(END_MS + 40_000).boot(2)
    assert covered(air.run_for(2_000)) == []
    assert covered(air.flood().run_to(END_MS + ROUND_MS - 1)) == [5]


@pytest.mark.parametrize(("age_ms", "arrives"), [(10_000, True), (100_000, False)])
def test_a_batch_that_is_too_late_for_any_first_report_is_dropped(age_ms, arrives):
    air = without_parents((0, 2, 4))
    packed = m.Packed(0, air.now_ms - age_ms, 1, b"batch")
    air.programs[4]._detours.post(air.now_ms, [packed])
    air.programs[4].wake_at_ms = air.now_ms
    assert (packed in air.run_for(2_000).root.facts) == arrives


def test_the_answers_of_a_branch_to_a_roll_call_reach_the_base_as_one_set():
    air = without_parents((0, 2, 4, 6), (4, 8), (2, 10)).run_to(END_MS + 10_000)
    air.root.facts.clear()
    air.flood(roll_call=4).run_for(15_000)
    everyone = sum(1 << air.root.plan.number_of[node] for node in (2, 4, 6, 8, 10))
    assert [fact for fact in air.root.facts if type(fact) in (m.Present, m.Alive)] == [m.Present(0, everyone)]


def test_a_roll_call_is_answered_at_once_however_slowly_hellos_are_to_come():
    air = without_parents((0, 2, 4)).run_to(END_MS + 10_000)
    air.root.facts.clear()
    kinds = Counter(map(type, air.flood(roll_call=2, hellos_over_s=300).run_for(5_000).root.facts))
    assert kinds[m.Present] and not kinds[m.Hello]
    assert Counter(map(type, air.run_for(300_000).root.facts))[m.Hello] == 2


def test_a_batch_that_no_flood_has_fetched_is_let_go_once_it_is_too_late():
    air = without_parents((0, 2, 4, 6), (4, 8, 6))
    air.crash(2)
    air.programs[6]._detours.post(air.now_ms, [m.Packed(0, air.now_ms, 1, b"batch")], MOST_SETBACKS + 1)
    air.programs[6].on_timer(air.now_ms, 21_000_000)
    queue = air.programs[6].memory.queue
    assert air.run_for(40_000) and queue.used_bytes
    assert air.run_for(21_000) and not queue.used_bytes


def posted(air, node, *facts):
    air.programs[node]._detours.post(air.now_ms, list(facts))
    air.programs[node].wake_at_ms = air.now_ms
    return air


def test_an_answer_to_a_roll_call_rides_with_the_first_evidence_however_much_is_waiting():
    present, answers = m.Present(0, 1), [m.Packed(4, END_MS, 1, bytes([n]) * 230) for n in range(3)]
    air = posted(without_parents((0, 2, 4)), 4, *answers, present).run_for(3_000)
    assert [set(sent.message.facts) for sent in air.said(m.Detour, src=4)] == [
        {present, answers[0]},
        {answers[1]},
        {answers[2]},
    ]


def test_a_batch_goes_ahead_of_the_answers_that_are_waiting():
    answers = [m.Packed(4, END_MS, 1, bytes([n]) * 200) for n in range(2)]
    batches = [answer._replace(node=0) for answer in answers]
    air = posted(without_parents((0, 2, 4)), 4, *answers, *batches).run_for(3_000)
    assert [fact for sent in air.said(m.Detour, src=4) for fact in sent.message.facts] == batches + answers


def test_the_neighbours_of_a_dead_base_do_not_pass_an_answer_round_and_round():
    ring = 2, 4, 6, 8
    air = without_parents(*((0, node) for node in ring), *combinations(ring, 2))
    air.crash(0)
    posted(air, 2, answer := m.Bounded(2, 0, 30_000, ())).run_for(35_000)
    hops = {sent.frame for sent in air.said(m.Detour) if answer in sent.message.facts and sent.frame.dst}
    assert len(ring) - 1 <= len(hops) <= 6
