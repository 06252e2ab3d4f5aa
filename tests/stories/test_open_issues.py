"""Small stories for entries of docs/known-issues.md."""

from unittest.mock import patch

from meshjoin.base.catalog import queries
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import line_of, summary


@known_issue("rare-cast-is-admitted")
def test_a_query_that_is_admitted_has_an_answer_for_any_reading():
    mesh = line_of("base", "rain", seconds=60)
    mesh.running(summary("q", "SELECT node, ts, CAST(mm AS TINYINT) AS whole FROM rain")).measure(rain=200.0)
    failures = {report.failure for report in mesh.run_to(330).reports()}
    promised(not any(failures), failures)


@known_issue("many-queries-start-slowly")
def test_a_base_that_starts_takes_its_first_turn_before_it_has_planned_every_query_again():
    texts = [summary(f"over_{mm}", f"SELECT node, ts FROM rain WHERE mm > {mm}") for mm in range(10)]
    mesh = line_of("base", "rain").running(*texts)
    mesh.run_to(295).fault("crash", 0, for_s=20)
    with patch.object(queries, "plan_query", side_effect=queries.plan_query) as planned:
        mesh.run_to(300).run_until(lambda: mesh.base)
    promised(planned.call_count < len(texts), planned.call_count)
