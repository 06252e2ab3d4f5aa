"""A new query brings every reading to the base, so a short hopping join that ran by digests moves there."""

import pytest

from meshjoin.scenario.model import ScheduledQuery
from tests.support.mesh import WARMUP_S, columns_of, summary

NEAR = "FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 15)"
HOPPING = "HOPPING (SIZE 60 SECONDS, ADVANCE BY 30 SECONDS)"
FLAGS = summary("flags", f"SELECT DISTINCT r.node {NEAR} WHERE r.mm > 1.5 * (100 - s.saturation)", HOPPING)
LISTING = summary(
    "listing", f"SELECT r.node, r.ts, s.ts AS soil_ts {NEAR} WHERE r.mm = s.saturation", HOPPING
)


@pytest.mark.parametrize("submit_s", [0, 305])
def test_a_hopping_join_is_on_time_whenever_a_listing_begins_beside_it(submit_s):
    mesh = columns_of("base", "relay relay", *["rain soil " * 7] * 20, seconds=390 - WARMUP_S)
    mesh.noisy(100).running(FLAGS, ScheduledQuery("listing", LISTING, 1000 * submit_s))
    mesh.measure(rain=9.0, soil=88.0)
    firsts = [r for r in mesh.run_to(451).reports() if r.query == "flags" and r.revision == 0]
    assert [r.window_end // 1000 for r in firsts] == [300, 330, 360, 390]
    assert not any(r.missing for r in firsts), {r.window_end: len(r.missing) for r in firsts}
