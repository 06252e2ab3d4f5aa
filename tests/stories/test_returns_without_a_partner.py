"""A gauge and its two probes are cut off in the rain, and one probe dies meanwhile."""

import pytest

from tests.support.mesh import STORM, WARMUP_S, columns_of, summary

GAUGE, DEAD, LIVING = 1, 2, 3
BY_PROBE = summary(
    "flood",
    "SELECT s.node, count(*) AS matches FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200) "
    "WHERE r.mm > 8 AND s.saturation > 93 GROUP BY s.node",
    "TUMBLING (SIZE 60 SECONDS)",
)


@pytest.mark.parametrize("away_s", [900, 3_660, 4_800])
@pytest.mark.parametrize("seed", [1, 2])
def test_every_window_of_the_outage_gets_the_living_probes_row(away_s, seed):
    back_s = WARMUP_S + 60 + away_s
    mesh = columns_of("base", "rain", "soil soil", seconds=away_s + 900).running(BY_PROBE, seed=seed)
    mesh.measure(**STORM)
    mesh.run_to(WARMUP_S + 60).fault("partition", GAUGE, DEAD, LIVING, for_s=away_s)
    mesh.run_to(WARMUP_S + 180).fault("crash", DEAD)
    mesh.run_to(back_s + 600)
    latest = {report.window_start // 1000: report for report in mesh.reports()}
    away = [latest[start_s] for start_s in range(WARMUP_S + 60, back_s, 60)]
    assert [(r.window_start, r.missing) for r in away if [*r.missing] != [DEAD] or not r.rows] == []
    mesh.keeps_every_promise()
