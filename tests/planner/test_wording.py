import pytest

from meshjoin.planner.placement import place
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.wording import how, where
from meshjoin.planner.workload import Workload
from meshjoin.query.pushdown.driver import plan_query
from tests.stories.mesh import deployment_of, query

DEPLOYMENT = deployment_of("base", "rain", "soil")


def placement_of(sql, strategy=Strategy.PATH):
    return place(Workload(DEPLOYMENT), {0: plan_query(sql, DEPLOYMENT)}, strategy, 30_000)[0, 0]


@pytest.mark.parametrize(
    ("select", "condition", "rain", "soil"),
    [
        ("DISTINCT s.node", "r.mm > 8 AND s.saturation < 50", "its greatest reading", "its least reading"),
        ("DISTINCT s.node", "abs(r.mm - s.saturation) > 5", *["its least and greatest readings"] * 2),
        ("DISTINCT s.node", "r.mm = s.saturation", *["its distinct values"] * 2),
        ("count(*)", "r.mm > s.saturation", *["its distinct values and how often each was read"] * 2),
        (
            "sum(r.mm), max(s.saturation)",
            "r.mm > 8",
            "the count and sum of its readings",
            "the count and sum of its readings with its greatest reading",
        ),
    ],
)
def test_each_sides_digest_is_named(select, condition, rain, soil):
    placement = placement_of(query(select=select, where=condition, size_s=300))
    assert where(placement) == "in the mesh, from digests"
    assert f"a rain source sends {rain}, and a soil source sends {soil}." in how(placement)


def test_digests_that_no_battery_node_joins_are_not_said_to_be_joined_in_the_mesh():
    placement = placement_of(query(select="DISTINCT s.node", size_s=300), Strategy.AT_BASE)
    assert where(placement) == "at the base, from digests"
    assert how(placement).startswith("Joined at the base, from digests")
