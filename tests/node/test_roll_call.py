"""What a node does when the base calls the roll."""

import pytest

from meshjoin.node.roll_call import PARENT_TRIES
from meshjoin.node.source import SAMPLED_READINGS
from meshjoin.wire import messages as m
from meshjoin.wire import series
from tests.net.air import Air
from tests.node.basin import PERIOD_MS, ROUND_MS, compiled

GAUGE, PARENT = 5, 4
PARENTS = {2: 0, 6: 0, PARENT: 6, GAUGE: PARENT}


def collecting():
    """Between two rounds. The gauge hears the base's floods from node 2, a hop before its parent does."""
    air = Air((0, 2, GAUGE), (0, 6, PARENT, GAUGE)).collecting(compiled("totals"), PARENTS)
    air.run_to(3 * ROUND_MS + 20_000).log.clear()
    air.root.facts.clear()
    return air


def test_a_parent_that_passes_the_call_on_a_moment_after_another_neighbour_is_not_checked():
    air = collecting().flood(roll_call=3).run_for(15_000)
    passed_on = [sent.frame.src for sent in air.log if isinstance(sent.message, m.Beacon | m.FloodedRequest)]
    assert passed_on.index(2) < passed_on.index(PARENT)
    assert air.said(m.Enrol, src=GAUGE) == []


def test_one_that_does_not_is_checked_and_reported_before_the_next_round_needs_it():
    (air := collecting()).crash(PARENT)
    called_ms = air.now_ms
    check, *_ = air.flood(roll_call=3).run_for(15_000).said(m.Enrol, src=GAUGE, dst=PARENT)
    assert check.at_ms > called_ms + PARENT_TRIES * air.root.transport.timing.crowded_ms
    assert m.Broken(GAUGE, PARENT) in air.root.facts


@pytest.mark.parametrize("has_plan", [True, False])
@pytest.mark.parametrize("is_dead", [True, False])
def test_a_node_whose_sensor_is_dead_says_so_in_its_answer(is_dead, has_plan):
    query, air = compiled("totals"), Air((0, 2))
    air.measure = lambda node, now_ms: None if is_dead else (0,)
    air.surveyed()
    if has_plan:
        air.publish(query.log, query.plan)
    air.run_to(2 * ROUND_MS + 20_000).root.facts.clear()
    answer = air.flood(roll_call=1).run_for(5_000).root.facts
    assert answer and (m.Status(2, None) in answer) == is_dead


def samples(air, over_s):
    """By node: the readings that come with the hellos."""
    air.root.facts.clear()
    facts = air.flood(roll_call=1, hellos_over_s=over_s).run_for(1000 * over_s + 5_000).root.facts
    assert sum(isinstance(fact, m.Hello) for fact in facts) == len(air.programs) - 1
    logged = (fact for fact in facts if isinstance(fact, m.Logged))
    return {f.node: series.decode(f.series, f.start_ms, f.end_ms, air.root.transport.shape) for f in logged}


def star():
    return Air(*((0, node) for node in range(1, 15))).surveyed().run_to(100_000)


def test_in_a_small_mesh_every_hello_brings_its_sources_latest_few_readings():
    sampled = samples(air := star(), over_s=2)
    assert sorted(sampled) == [*range(1, 15)]
    for node, readings in sampled.items():
        assert [values for _, values in readings] == [air.measure(node, 0)] * SAMPLED_READINGS
        assert readings[-1][0] >= 100_000 - PERIOD_MS


def test_where_the_hellos_take_long_only_a_few_do_and_none_once_there_is_a_plan():
    assert 0 < len(samples(star(), over_s=32)) < 8
    query = compiled("one_table")
    assert samples(star().publish(query.log, query.plan).run_for(25_000), over_s=2) == {}
