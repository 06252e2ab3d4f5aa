"""Admission cannot know which readings will come."""

from tests.support.known_issues import limit, promised
from tests.support.mesh import line_of, summary


def failures_at(mm):
    mesh = line_of("base", "rain", seconds=60)
    mesh.running(summary("q", "SELECT node, ts, CAST(mm AS TINYINT) AS whole FROM rain")).measure(rain=mm)
    return {report.failure for report in mesh.run_to(330).reports()}


@limit("rare-cast-is-admitted")
def test_a_query_that_is_admitted_has_an_answer_for_any_reading():
    assert failures_at(100.0) == {None}  # so to refuse it would be wrong too
    promised(not any(failures := failures_at(200.0)), failures)
