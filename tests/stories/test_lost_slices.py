"""A slice that has not come is fetched while its source is still there."""

import pytest

from meshjoin.wire.messages import Digested, Logged
from tests.support.mesh import STORM, columns_of, summary
from tests.support.rolling_joins import NEAR

BASE, RELAY, GAUGE, PROBE = 0, 1, 2, 4
TOTAL = summary(
    "q",
    f"SELECT r.node, sum(r.mm) {NEAR} WHERE r.mm > 8 AND s.saturation >= 95 GROUP BY r.node",
    "TUMBLING (SIZE 30 MINUTES)",
)


def in_a_storm(*queries):
    mesh = columns_of("base", "relay", "rain rain soil soil", seconds=3_360).noisy(9)
    mesh.running(*queries, strategy="path", until_s=1_500).measure(**STORM)
    return mesh


def gaps_once_destroyed(mesh, node):
    said = mesh.run_to(3_000).transcript()
    mesh.run_to(3_480).fault("crash", node)
    facts = [fact for _, message in said for fact in getattr(message, "facts", ())]
    assert not any(isinstance(fact, Digested | Logged) for fact in facts), "the fetching has ended"
    assert not mesh.verdict(operated=True).violations
    return mesh.reports(1_800)[-1].gaps


@pytest.mark.parametrize(
    ("kind", "away", "node"),
    [("sleep", GAUGE, GAUGE), ("sleep", PROBE, PROBE), ("crash", RELAY, GAUGE), ("crash", BASE, GAUGE)],
)
def test_an_outage_in_mid_window_costs_no_slice(kind, away, node):
    mesh = in_a_storm(TOTAL)
    mesh.run_to(2_380).fault(kind, away, for_s=180)
    assert gaps_once_destroyed(mesh, node) == ((node, 3_300_000, 3_600_000),)


@pytest.mark.parametrize("node", [GAUGE, PROBE])
def test_a_join_that_begins_at_once_gets_the_slices_of_its_earlier_part(node):
    mesh = in_a_storm().run_to(2_450)
    assert mesh.base.catalog_api.submit(mesh.simulation.now_ms, TOTAL, at_once=True).admitted
    assert gaps_once_destroyed(mesh, node) == ((node, 3_300_000, 3_600_000),)
