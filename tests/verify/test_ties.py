"""The verifier holds a run to the rule that ties go to the smallest row, and accepts no other of the tied."""

from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from meshjoin.verify.verdict import verify
from meshjoin.verify.violation import Promise
from tests.support.mesh import columns_of, line_of, summary


def test_a_tie_within_one_table_is_no_violation():
    select = "SELECT arg_max(node, saturation) AS wettest FROM soil WHERE node = 2 OR ts % 30000 >= 10000"
    line_of("base", "soil", "soil", seconds=60).running(summary("q", select)).keeps_every_promise()


def test_nor_is_one_under_a_join():
    select = """SELECT r.node, arg_max(s.node, s.saturation) AS wettest
        FROM rain r JOIN soil s ON r.x + 180 = s.x WHERE r.y = 0 GROUP BY 1"""
    mesh = columns_of("base", "rain rain rain", "soil soil soil soil", seconds=60)
    verdict = mesh.running(summary("q", select)).verdict()
    assert not verdict.violations


WETTEST = """SELECT r.node, arg_max(s.node, s.saturation) AS wettest
    FROM rain r JOIN soil s ON r.x + 180 = s.x GROUP BY 1"""


def judge_of(select):
    """Says whether it is true that gauges 1 and 2 have these values. Probes 3 and 5 tie, and 4 is drier."""
    mesh = columns_of("base", "rain rain", "soil soil soil", seconds=30).running(
        summary("q", select), until_s=1
    )
    mesh.measure(soil=50.0)
    mesh.measure(at=[3, 5], soil=90.0)
    mesh.keeps_every_promise()
    motes, rows = mesh.simulation.world.motes, pq.read_table(path := mesh.folder / "rows" / "q.parquet")
    measured = replace(mesh.scenario, readings={node: motes[node].sensor.trace for node in range(1, 6)})

    def is_true(*values):
        column = pa.array(values, rows["wettest"].type)
        pq.write_table(rows.sort_by("node").set_column(2, "wettest", column), path)
        return verify(measured, mesh.folder).ok

    return is_true


ONCE = "(SELECT DISTINCT node FROM rain) r, (SELECT DISTINCT node, saturation FROM soil) s"
BY_GAUGE = "WITH s AS (SELECT DISTINCT g.node AS gauge, p.node, saturation FROM rain g, soil p)"


def calling(call):
    return WETTEST.replace("arg_max(s.node, s.saturation)", call)


@pytest.mark.parametrize(
    ("select", "true", "other_tied"),
    [
        (WETTEST, (3, 3), (3, 5)),
        (calling("MIN_BY(s.node, -s.saturation) + 100 * r.node"), (103, 203), (105, 203)),
        (calling("(-s.node).arg_max(s.saturation)"), (-5, -5), (-3, -3)),
        (calling("arg_max(DISTINCT s.node, s.saturation)"), (3, 3), (5, 3)),
        (calling("arg_max(s.node, s.saturation) FILTER (WHERE r.node = 1 OR s.node > 3)"), (3, 5), (5, 5)),
        (calling("max_by(s.node, saturation, 4)::TEXT"), ["[3, 3, 3, 3]"] * 2, ["[3, 5, 3, 5]"] * 2),
        (calling("last(s.node ORDER BY saturation)"), (5, 5), (3, 3)),
        (
            f"SELECT r.node, min_by(s.node, -saturation, 3) AS wettest FROM {ONCE} GROUP BY 1",
            [[3, 5, 4]] * 2,
            [[5, 3, 4]] * 2,
        ),
        (f"SELECT node, sum(wettest) OVER () AS wettest FROM ({WETTEST} LIMIT 2)", (6, 6), (8, 8)),
        (
            (
                "SELECT DISTINCT node, wettest FROM rain, (SELECT arg_max(-node, saturation) AS "
                "wettest FROM soil)"
            ),
            (-3, -3),
            (-5, -5),
        ),
        (
            f"SELECT r.node, s.node AS wettest FROM {ONCE} ORDER BY saturation DESC LIMIT 2 OFFSET 1",
            (5, 3),
            (3, 5),
        ),
        (
            f"SELECT DISTINCT ON (r.node) r.node, s.node AS wettest FROM {ONCE} ORDER BY saturation DESC",
            (3, 3),
            (5, 5),
        ),
        (
            (
                f"SELECT r.node, s.node AS wettest FROM {ONCE} QUALIFY row_number() OVER (PARTITION BY "
                "r.node ORDER BY -saturation) = 2"
            ),
            (5, 5),
            (3, 3),
        ),
        (
            (
                f"{BY_GAUGE} SELECT DISTINCT r.node, s.node AS wettest FROM rain r ASOF JOIN s ON "
                "gauge = r.node AND mm + 95 >= saturation"
            ),
            (3, 3),
            (3, 5),
        ),
    ],
)
def test_only_the_smallest_of_the_tied_is_true(select, true, other_tied):
    is_true = judge_of(select)
    assert is_true(*true) and not is_true(*other_tied)


def test_nor_is_a_row_that_is_not_among_the_tied_or_none():
    is_true = judge_of(WETTEST)
    assert [node for node in (1, 3, 4, 5, None) if is_true(3, node)] == [3]


def test_a_row_that_was_not_provisional_may_not_be_traded_for_another_of_the_tied():
    select = """SELECT r.node, arg_max(s.node, s.saturation) AS wettest
        FROM rain r JOIN soil s ON r.x + 180 = s.x GROUP BY 1"""
    mesh = columns_of("base", "rain rain", "soil soil soil", seconds=180)
    mesh.running(summary("q", select), until_s=1).measure(soil=90.0)
    mesh.run_to(mesh.deployment.settings.warmup_ms // 1000).fault("sleep", 2, for_s=100)
    mesh.keeps_every_promise()
    motes, rows = mesh.simulation.world.motes, pq.read_table(path := mesh.folder / "rows" / "q.parquet")
    measured = replace(mesh.scenario, readings={node: motes[node].sensor.trace for node in range(1, 6)})
    is_early = np.isin(rows["report"], [report.report for report in mesh.reports() if report.missing])
    assert is_early.any()

    def is_true(early):
        changed = rows.set_column(2, "wettest", [np.where(is_early, early, 3)])
        pq.write_table(changed.set_column(3, rows.column_names[3], [[False] * len(rows)]), path)
        return Promise.EXACT not in verify(measured, mesh.folder).broken()

    assert is_true(early=3) and not is_true(early=4)
