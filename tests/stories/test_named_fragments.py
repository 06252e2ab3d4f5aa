"""A request that names a fragment spares a source its readings. The verifier judges each run."""

import pytest

from meshjoin.wire.messages import FragmentName, Logged
from tests.support.fleet import change
from tests.support.mesh import STORM, columns_of, summary
from tests.support.rolling_joins import WETNESS

TOTALS = "SELECT node, sum(mm) FROM rain GROUP BY node"


def fetched_ms(said):
    """The time of which readings were sent, on each hop."""
    facts = (fact for _, message in said for fact in getattr(message, "facts", ()))
    return sum(fact.end_ms - fact.start_ms for fact in facts if isinstance(fact, Logged))


def test_a_gauge_that_returns_after_its_query_was_dropped_sends_only_its_subtotal():
    totals = summary("totals", TOTALS, "TUMBLING (SIZE 10 MINUTES)")
    mesh = columns_of("base", "rain rain", seconds=1_200).running(totals)
    mesh.run_to(1_150).fault("partition", 2, for_s=300)
    mesh.run_to(1_280).base.catalog_api.drop(mesh.simulation.now_ms, "totals")
    said = mesh.transcript()
    assert [report.status for report in mesh.run_to(2_000).reports(600)] == ["incomplete", "complete"]
    assert not fetched_ms(said)


def returning(select, window, ending, restarts=False):
    """A gauge is back after an hour, in which the text has ended. Returns what was said since."""
    mesh = columns_of("base", "relay", "rain rain rain soil", seconds=7_200).noisy(30)
    mesh.running(summary("q", select, window), strategy="path").measure(**STORM)
    mesh.run_to(1_700).fault("crash", 2, for_s=3)
    mesh.run_to(2_500).fault("partition", 2, for_s=3_600)
    if ending == "dropped":
        mesh.run_to(5_500).base.catalog_api.drop(5_500_000, "q")
    else:
        change(mesh.run_to(5_500), lambda fleet: fleet.retire(4))
    if restarts:
        mesh.run_to(5_800).fault("crash", 0, for_s=20)
    said = mesh.run_to(6_000).transcript()
    assert not mesh.verdict(operated=True).violations
    assert [each for each in mesh.reports() if each.window_end == 5_400_000][-1].status == "complete"
    return said


@pytest.mark.parametrize(("ending", "restarts"), [("dropped", False), ("dropped", True), ("renewed", False)])
@pytest.mark.parametrize(
    ("select", "advance"),
    [(TOTALS, 30), (TOTALS, 10), (TOTALS, 5), (WETNESS, 30), (WETNESS, 5)],
    ids=lambda each: str(each)[:12],
)
def test_and_so_for_panes_of_any_length_and_for_digests(select, advance, ending, restarts):
    said = returning(select, f"HOPPING (SIZE 30 MINUTES, ADVANCE BY {advance} MINUTES)", ending, restarts)
    # One that is asked before it has the new text's fragment sends that window's readings.
    assert fetched_ms(said) <= 700_000 + 3_600_000 * (ending == "renewed")


def test_a_source_whose_plan_has_no_such_fragment_sends_its_readings(monkeypatch):
    monkeypatch.setattr("meshjoin.base.control.editions.name_of", lambda number, _: FragmentName(number, 0))
    assert fetched_ms(returning(TOTALS, "TUMBLING (SIZE 30 MINUTES)", "dropped", restarts=True)) > 3_000_000


@pytest.mark.parametrize(("reboots", "apart_s"), [(10, 60), (50, 22)])
def test_a_gauge_that_has_often_rebooted_in_a_window_sends_only_subtotals_of_the_time_before(
    reboots, apart_s
):
    mesh = columns_of("base", "rain rain", seconds=7_200).noisy(30)
    mesh.running(summary("totals", TOTALS, "TUMBLING (SIZE 1 HOUR)"))
    for reboot in range(reboots):
        mesh.run_to(6_000 + apart_s * reboot).fault("crash", 2, for_s=3)
    said = mesh.transcript()
    assert mesh.run_to(7_300).reports(3_600)[0].final
    facts = (fact for _, message in said for fact in getattr(message, "facts", ()))
    assert all(fact.end_ms > 6_000_000 for fact in facts if isinstance(fact, Logged))
    mesh.keeps_every_promise()
