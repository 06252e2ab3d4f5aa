"""On a mesh with a calendar, SQL dates each reading rightly, at the base and in the verifier alike."""

from dataclasses import replace

import pytest

from meshjoin.base.past.questions import Asked
from meshjoin.query.sandbox.session import Sandbox
from tests.support.mesh import STORM, Mesh, deployment_of, summary

MARCH_1_MS = 1_772_323_200_000  # 2026, at midnight UTC
FIFTH_MINUTE = "epoch_ms(ts) >= TIMESTAMP '2026-03-01 00:05' AND ts < epoch_ms(TIMESTAMP '2026-03-01 00:06')"


def dated(start_unix_ms=MARCH_1_MS, seconds=180):
    plain = deployment_of("base", "rain soil", seconds=seconds)
    return replace(plain, settings=replace(plain.settings, start_unix_ms=start_unix_ms))


def rows_of(mesh, name):
    reports = [report for report in mesh.reports() if report.query == name and report.total_rows]
    return [tuple(row.values())[:2] for report in reports for row in mesh.archive.rows(report).to_pylist()]


def value(item, deployment):
    sandbox = Sandbox(deployment)
    select = f"SELECT {item} FROM (SELECT 90000::BIGINT AS ts) GROUP BY ts"
    return sandbox.run(sandbox.prepare(select), sandbox.no_readings)[0][0].as_py()


@pytest.mark.parametrize(
    ("item", "expected"),
    [
        ("epoch_ms(ts)", "2026-03-01 00:01:30"),
        ("epoch_ms(max(ts))", "2026-03-01 00:01:30"),
        ("epoch_ms(min(ts) OVER ())", "2026-03-01 00:01:30"),
        ("ts.epoch_ms()", "2026-03-01 00:01:30"),
        ("to_timestamp(ts / 1000) AT TIME ZONE 'America/Chicago'", "2026-02-28 18:01:30"),
        ("epoch_ms(epoch_ms(ts))", 90_000),
        ("epoch_ms(DATE '2026-03-02')", 86_400_000),
        ("epoch_ms(TIMESTAMPTZ '2026-03-01 01:00:01+01')", 1_000),
        ("epoch_ms(INTERVAL 1 HOUR)", 3_600_000),
        ("epoch(epoch_ms(ts))", MARCH_1_MS / 1000 + 90),
        (f"epoch_ms(ts + {MARCH_1_MS})", "2026-03-01 00:01:30"),
        ("epoch_ms(ts + epoch_ms(TIMESTAMP '2026-03-01'))", "2026-03-01 00:01:30"),
        (f"to_timestamp({MARCH_1_MS // 1000})", "2026-03-01 00:00:00+00"),
        ("epoch_ms(NULL::BIGINT)", None),
    ],
)
def test_the_epoch_is_the_start_of_the_mesh(item, expected):
    assert value(item, dated()) == expected


def test_meshes_that_share_a_sandbox_each_keep_their_own_calendar():
    starts = [MARCH_1_MS, None, -86_400_000, MARCH_1_MS]
    days = [value("epoch_ms(ts)::DATE", dated(start)) for start in starts]
    assert days == ["2026-03-01", "1970-01-01", "1969-12-31", "2026-03-01"]


def test_listings_summaries_and_the_verifier_agree_on_the_date():
    minute = "TUMBLING (SIZE 1 MINUTE)"
    pairs = "rain r JOIN soil s ON epoch_ms(r.ts // 10000 * 10000) = epoch_ms(s.ts // 10000 * 10000)"
    mesh = Mesh(dated()).running(
        summary("listed", f"SELECT epoch_ms(ts) AS at FROM rain WHERE mm > 8 AND {FIFTH_MINUTE}", minute),
        summary("paired", f"SELECT DISTINCT to_timestamp(r.ts / 1000)::DATE FROM {pairs}", minute),
        summary("summed", f"SELECT sum(mm), epoch_ms(max(ts)) FROM rain WHERE {FIFTH_MINUTE} GROUP BY node"),
    )
    mesh.measure(**STORM)
    mesh.keeps_every_promise()
    assert sorted(rows_of(mesh, "listed")) == [(f"2026-03-01 00:05:{s}0.702",) for s in range(6)]
    assert rows_of(mesh, "paired") == [("2026-03-01",)] * 3
    assert rows_of(mesh, "summed") == [(27, "2026-03-01 00:05:20.702"), (27, "2026-03-01 00:05:50.702")]


def test_a_question_about_the_past_knows_the_date():
    mesh = Mesh(dated(seconds=600)).running(summary("other", "SELECT ts FROM soil WHERE saturation > 99"))
    past = mesh.run_to(500).base.past
    number = past.ask(
        mesh.simulation.now_ms, Asked(f"SELECT ts FROM rain WHERE {FIFTH_MINUTE}", 0, 480_000)
    ).id
    mesh.run_until(lambda: past.get(number).ended_ms, within_s=300)
    assert (past.get(number).state, past.get(number).rows) == ("complete", 6)
