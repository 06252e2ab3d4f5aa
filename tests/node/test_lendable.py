"""Whatever becomes of a loan, each pair is joined once."""

from random import Random

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from meshjoin.node.join import may_merge, merge, start_batch
from meshjoin.node.lendable import lendable, smaller_operand
from meshjoin.wire.batch import Batch
from tests.node.test_join import assert_joined_exactly_among_its_sources, over_a_link, up_a_random_tree
from tests.support.basin import ROUND_MS, batch_of, compiled, logs, weather
from tests.support.lending import lend

END_MS = 4 * ROUND_MS


def nodes_in(plan, sources):
    return {node for source, node in enumerate(plan.nodes) if sources >> source & 1}


def test_the_smaller_operand_is_of_a_join_of_two_tables():
    assert smaller_operand([(0, 1), (2, 2), (2,)], [30, 20, 5]) == 1
    assert smaller_operand([(2, 2), (0,)], [30, 20, 5]) is None


def test_nobody_lends_while_the_switch_is_off():
    assert lendable(compiled("totals").plan, END_MS) == 0


@pytest.mark.parametrize("name", ["self_totals", "one_table"])
def test_nor_in_a_round_with_a_sum_over_the_lenders_table_alone(monkeypatch, name):
    lend(monkeypatch)
    plan = compiled("totals", name, sizes_s=(30, 60), round_ms=30_000).plan
    assert nodes_in(plan, lendable(plan, 90_000)) == set(range(1, 15, 2))
    assert lendable(plan, 120_000) == 0


def test_sums_that_share_a_source_of_the_other_table_are_still_never_merged(monkeypatch):
    lend(monkeypatch)
    plan, readings = compiled("totals").plan, weather(Random(1), END_MS)
    gauge, both = (batch_of(plan, END_MS, {n: readings[n] for n in nodes}) for nodes in ([1], [1, 2]))
    assert may_merge(plan, both, gauge) and not may_merge(plan, both, both.copy())


@settings(deadline=None, max_examples=200, suppress_health_check=[HealthCheck.function_scoped_fixture])
@given(
    names=st.sampled_from([("totals",), ("by_probe", "flags"), ("listing", "totals", "self_listing")]),
    random=st.randoms(use_true_random=True),
)
def test_each_pair_is_joined_once_however_many_branches_have_a_lender(monkeypatch, names, random):
    lend(monkeypatch)
    query, readings, whole = compiled(*names), logs(random, END_MS, ROUND_MS), Batch(END_MS)
    plan, home = query.plan, {node: random.randrange(3) for node in readings}
    lenders = sorted(nodes_in(plan, lendable(plan, END_MS)))
    for branch in range(3):
        loans = {node for node in lenders if random.random() < 0.5}
        own = {node: log for node, log in readings.items() if home[node] == branch or node in loans}
        for batch in up_a_random_tree(plan, END_MS, own, random, 0.2):
            again = random.choice(lenders)  # which may well be there already
            merge(plan, batch, start_batch(plan, plan.number_of[again], END_MS, readings[again], None))
            assert_joined_exactly_among_its_sources(query, batch, readings)
            merge(plan, whole, over_a_link(plan, batch))
            assert_joined_exactly_among_its_sources(query, whole, readings)
    assert (whole.covered.bit_count(), whole.held) == (len(readings), 0)
