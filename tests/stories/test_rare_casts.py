"""Small stories for entries of docs/known-issues.md."""

from tests.support.known_issues import known_issue, promised
from tests.support.mesh import line_of, summary


@known_issue("rare-cast-is-admitted")
def test_a_query_that_is_admitted_has_an_answer_for_any_reading():
    mesh = line_of("base", "rain", seconds=60)
    mesh.running(summary("q", "SELECT node, ts, CAST(mm AS TINYINT) AS whole FROM rain")).measure(rain=200.0)
    failures = {report.failure for report in mesh.run_to(330).reports()}
    promised(not any(failures), failures)
