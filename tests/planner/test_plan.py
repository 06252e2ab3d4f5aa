import pickle
from dataclasses import replace

import numpy as np
import pytest

from meshjoin.planner.mesh import route
from meshjoin.planner.plan import Effort, make_plan
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from tests.support.mesh import FLAGS, FLASH_FLOOD, TOTAL, WETTER
from tests.support.snapshots import (
    DEPLOYMENT,
    GAUGES,
    MESH,
    SIZE,
    SOURCES,
    WORKLOAD,
    assert_is_a_tree,
    snapshot_of,
)


def as_value(plan):
    return plan.round_ms, plan.placed, plan.compiled, plan.bands, plan.parent, plan.energy_mj.tolist()


@pytest.mark.parametrize("effort", Effort)
@pytest.mark.parametrize("strategy", Strategy)
def test_a_plan_depends_on_its_snapshot_alone_and_leaves_it_as_it_was(strategy, effort):
    first = make_plan(WORKLOAD, snapshot_of(FLASH_FLOOD, strategy=strategy))
    snapshot = snapshot_of(
        WETTER, TOTAL, strategy=strategy, effort=effort, parent=first.parent, logs={0: first.compiled[0].log}
    )
    snapshot = replace(snapshot, shunned=frozenset([first.parent[5]]), spent_mj=100 * first.energy_mj)
    assert all(each.windows for each in snapshot.queries.values())  # which each query then remembers
    before = pickle.dumps(snapshot)
    plan = make_plan(WORKLOAD, snapshot)
    assert pickle.dumps(snapshot) == before
    assert as_value(plan) == as_value(make_plan(Workload(DEPLOYMENT), pickle.loads(before)))
    assert_is_a_tree(MESH, plan.parent, snapshot.shunned)


def test_before_the_survey_there_is_a_query_plan_but_no_tree():
    plan = make_plan(WORKLOAD, snapshot_of(FLAGS, quality=None))
    assert plan.parent is None and plan.compiled[0].log and plan.leads.nonzero()[0].tolist() == [*GAUGES]


def test_with_no_query_there_is_still_a_tree_and_it_costs_nothing():
    plan = make_plan(WORKLOAD, snapshot_of())
    assert_is_a_tree(MESH, plan.parent)
    assert not plan.energy_mj.any()


@pytest.mark.parametrize("effort", [Effort.KEEP, Effort.ADJUST])
def test_in_steady_weather_a_good_tree_is_left_alone(effort):
    parent = make_plan(WORKLOAD, snapshot_of(TOTAL, effort=Effort.LAY)).parent
    assert make_plan(WORKLOAD, snapshot_of(TOTAL, effort=effort, parent=parent)).parent == parent


def test_a_path_moves_off_its_relay_once_that_is_worn():
    parent = make_plan(WORKLOAD, snapshot_of(TOTAL, effort=Effort.LAY)).parent
    worn = route(parent, SOURCES[-1])[-2]
    snapshot = snapshot_of(
        TOTAL, effort=Effort.ADJUST, parent=parent, spent_mj=5e3 * (np.arange(SIZE) == worn)
    )
    assert worn not in make_plan(WORKLOAD, snapshot).parent


def test_on_bursty_links_a_move_must_gain_much_more_to_be_worth_its_order():
    parent = make_plan(WORKLOAD, snapshot_of(TOTAL, effort=Effort.LAY, is_bursty=True)).parent
    is_worn = np.arange(SIZE) == route(parent, SOURCES[-1])[-2]

    def moves(spent_mj, is_bursty):
        wear = {"parent": parent, "spent_mj": spent_mj * is_worn, "is_bursty": is_bursty}
        return make_plan(WORKLOAD, snapshot_of(TOTAL, effort=Effort.ADJUST, **wear)).parent != parent

    assert moves(60, is_bursty=False) and not moves(60, is_bursty=True)
    assert moves(5e3, is_bursty=True)
