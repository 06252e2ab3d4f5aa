"""What is admitted of a drawn workload keeps every promise. journal/drawn-workloads.md has more."""

import pytest

from meshjoin.emulator.virtual import simulate
from meshjoin.planner.admission import objections
from meshjoin.planner.mesh import Mesh
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.verify.verdict import verify
from tests.planner.drawn import FIRST_TIGHT_SEED, drawn_workload


@pytest.mark.parametrize("seed", [1, 2, 3, *range(FIRST_TIGHT_SEED, FIRST_TIGHT_SEED + 5)])
def test_what_is_admitted_is_complete_in_time_and_lasts_the_season(seed, tmp_path):
    scenario = drawn_workload(seed, tmp_path / "scenario", nodes=25, longest_s=120)
    simulate(scenario, tmp_path / "run", "auto", seed)
    verdict = verify(scenario, tmp_path / "run")
    assert verdict.ok, "\n".join(map(str, verdict.violations))
    assert verdict.delivery.complete_at_first == verdict.delivery.windows
    assert verdict.delivery.windows or seed >= FIRST_TIGHT_SEED


def test_totals_that_outgrow_the_relays_of_a_large_mesh_are_refused_for_energy(tmp_path):
    """On these 900 nodes of 8 KB they are on time, and the first battery lasts 164 days."""
    scenario = drawn_workload(904, tmp_path, nodes=900, longest_s=600)
    deployment = scenario.deployment
    queries = [plan_query(query.sql, deployment) for query in scenario.queries[:2]]
    found = objections(Workload(deployment), Mesh.mapped(deployment), queries, Strategy.AUTO)
    assert [each.budget for each in found] == ["energy"]
