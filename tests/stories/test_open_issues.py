"""Small stories for entries of docs/known-issues.md."""

from meshjoin.wire.messages import Logged
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import columns_of, line_of, summary


@known_issue("rare-cast-is-admitted")
def test_a_query_that_is_admitted_has_an_answer_for_any_reading():
    mesh = line_of("base", "rain", seconds=60)
    mesh.running(summary("q", "SELECT node, ts, CAST(mm AS TINYINT) AS whole FROM rain")).measure(rain=200.0)
    failures = {report.failure for report in mesh.run_to(330).reports()}
    promised(not any(failures), failures)


@known_issue("dropped-query-is-fetched-raw")
def test_a_gauge_that_returns_after_its_query_was_dropped_sends_only_its_subtotal():
    totals = summary("totals", "SELECT node, sum(mm) FROM rain GROUP BY node", "TUMBLING (SIZE 10 MINUTES)")
    mesh = columns_of("base", "rain rain", seconds=1_200).running(totals)
    mesh.run_to(1_150).fault("partition", 2, for_s=300)
    mesh.run_to(1_280).base.desk.drop(mesh.simulation.now_ms, "totals")
    said = mesh.transcript()
    assert [report.status for report in mesh.run_to(2_000).reports(600)] == ["incomplete", "complete"]
    facts = (fact for _, message in said for fact in getattr(message, "facts", ()))
    promised(not any(isinstance(fact, Logged) for fact in facts), "its readings were fetched")
