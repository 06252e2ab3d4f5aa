"""Small stories for entries of docs/known-issues.md."""

from meshjoin.wire.messages import Logged
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import FLASH_FLOOD, STORM, columns_of, line_of, summary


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


@known_issue("partition-between-gateways")
def test_no_source_is_named_when_each_side_of_a_partition_has_a_gateway():
    """One bank of a river is left with the gateway at its head, and the rest with that at its mouth."""
    mesh = columns_of("base", *["rain soil rain"] * 8, "gateway", seconds=360).in_zones_of(4)
    mesh.running(FLASH_FLOOD).measure(**STORM)
    mesh.run_to(400).fault("partition", *range(1, 26, 3), for_s=200)
    violations = mesh.verdict().violations
    assert all(each.detail.endswith("reachable and whole") for each in violations)
    promised(not violations, violations)


@known_issue("many-reboots-are-fetched-raw")
def test_a_gauge_that_has_rebooted_ten_times_in_a_window_sends_only_subtotals_of_the_time_before():
    totals = summary("totals", "SELECT node, sum(mm) FROM rain GROUP BY node", "TUMBLING (SIZE 1 HOUR)")
    mesh = columns_of("base", "rain rain", seconds=7_200).running(totals)
    for reboot in range(10):
        mesh.run_to(6_000 + 60 * reboot).fault("crash", 2, for_s=3)
    said = mesh.transcript()
    assert mesh.run_to(7_300).reports(3_600)[-1].final
    facts = (fact for _, message in said for fact in getattr(message, "facts", ()))
    promised(all(fact.end_ms > 6_000_000 for fact in facts if isinstance(fact, Logged)), "they were fetched")
