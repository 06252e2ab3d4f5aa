"""Admission on a mesh that outlives its first season."""

from dataclasses import replace

import pytest

from meshjoin.deployment import DAY_MS
from meshjoin.planner.admission import Wear, objections
from meshjoin.planner.mesh import Mesh
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.query.pushdown.driver import plan_query
from tests.support.admission import PROBES
from tests.support.mesh import deployment_of


def energy_objections(day, used_j, switched_on_day=0):
    deployment = deployment_of("base", "relay", "soil " * 6)
    settings = replace(deployment.settings, switched_on_ms=switched_on_day * DAY_MS)
    deployment = replace(deployment, settings=settings)
    wear, queries = Wear((switched_on_day + day) * DAY_MS, used_j), [plan_query(PROBES, deployment)]
    found = objections(Workload(deployment), Mesh.mapped(deployment), queries, Strategy.AUTO, wear)
    return [reason for budget, reason in found if budget == "energy"]


@pytest.mark.parametrize("switched_on_day", [0, 1_000])
def test_on_day_181_a_query_must_leave_enough_for_the_second_season(switched_on_day):
    assert energy_objections(179, 16_000, switched_on_day) == []
    [reason] = energy_objections(181, 16_000, switched_on_day)
    assert "to last 360 days" in reason and "New batteries would fit" in reason
    assert energy_objections(181, 6_000, switched_on_day) == []
