"""Admission cannot know which readings will come."""

from meshjoin.base.catalog.planning import plan_and_price
from tests.support.known_issues import limit, promised
from tests.support.mesh import line_of, summary
from tests.support.watched import gauge


def failures_at(mm):
    mesh = line_of("base", "rain", seconds=60)
    mesh.running(summary("q", "SELECT node, ts, CAST(mm AS TINYINT) AS whole FROM rain")).measure(rain=mm)
    return {report.failure for report in mesh.run_to(330).reports()}


@limit("rare-cast-is-admitted")
def test_a_query_that_is_admitted_has_an_answer_for_any_reading():
    assert failures_at(100.0) == {None}  # so to refuse it would be wrong too
    promised(not any(failures := failures_at(200.0)), failures)


def test_a_cast_that_fails_within_a_columns_limits_is_refused():
    sql = summary("q", "SELECT node, ts, CAST(mm AS TINYINT) AS whole FROM rain")
    wide, narrow = (plan_and_price(sql, gauge(most=tenths).deployment).flaw for tenths in (2_000, 1_000))
    assert "a cast would fail" in str(wide) and narrow is None
