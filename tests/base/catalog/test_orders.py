"""A scheduled text that takes long to plan, on a base that runs in real time."""

from threading import Event, Timer

import pytest

from meshjoin.base.catalog import orders
from meshjoin.base.catalog.queries import INSTALL_MS
from meshjoin.emulator.orders import Order
from meshjoin.scenario.model import ScheduledQuery
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import line_of, summary

PATIENCE_S = 60  # only a failing test waits this long
SLOW = summary("slow", "SELECT node, ts FROM rain WHERE mm > 8")


@pytest.fixture
def planning(monkeypatch):
    """A mesh that has been given SLOW at 300 s, and what lets its planning end."""
    monkeypatch.setattr(orders, "HOLD_S", 0)
    mesh = line_of("base", "rain", seconds=900).running(summary("other", "SELECT node, ts FROM rain"))
    base, freed = mesh.run_to(300).base, Event()

    def begin(*arguments):
        plan = base.desk.begin_planning(*arguments)
        return lambda: freed.wait(PATIENCE_S) and plan()

    base.orders = orders.Orders(base.desk, begin, mesh.deployment.settings.duration_ms)
    assert base.submit(300_000, SLOW) is None
    yield mesh, freed
    freed.set()


def test_the_other_queries_are_reported_meanwhile_and_it_owes_the_same_windows(planning):
    mesh, freed = planning
    before = len(mesh.reports())
    assert len(mesh.run_to(355).reports()) > before and not mesh.base.catalog.named("slow")
    Timer(0.1, freed.set).start()
    assert mesh.run_to(362).base.catalog.latest("slow").submitted_ms == 300_000
    first = next(report for report in mesh.run_to(540).reports() if report.query == "slow")
    assert (first.window_start, first.missing) == (300_000 + INSTALL_MS, [])


def test_no_other_change_overtakes_it(planning):
    mesh, freed = planning
    Timer(0.1, freed.set).start()
    mesh.base.drop(300_000, "slow")
    assert mesh.base.catalog.latest("slow").state == "dropped"


def test_a_base_that_crashes_meanwhile_is_given_it_again(planning):
    mesh, _ = planning
    mesh.simulation.world.base.orders.append(Order("submit", "slow", 300_000, SLOW))
    mesh.run_to(310).fault("crash", 0, for_s=20)
    first = next(report for report in mesh.run_to(540).reports() if report.query == "slow")
    assert (first.window_start, first.missing) == (300_000 + INSTALL_MS, [])


@known_issue("scheduled-query-holds-the-loop")
@pytest.mark.parametrize(
    "go_on",
    [lambda mesh: mesh.run_to(365), lambda mesh: mesh.base.drop(300_000, "other")],
    ids=["a minute on", "a scheduled drop"],
)
def test_the_loop_never_waits_for_the_plan(planning, go_on):
    """While the bug is open, it goes on only once it has the plan, however late that is."""
    mesh, freed = planning
    Timer(2, freed.set).start()
    go_on(mesh)
    promised(not mesh.base.catalog.named("slow"), "it waited")


@pytest.mark.parametrize("is_dropped", [False, True])
def test_a_scheduled_submission_does_not_take_the_name_of_a_paused_query(is_dropped):
    paused, other = (summary("wet", f"SELECT node, ts FROM rain WHERE mm > {mm}") for mm in (8, 1))
    mesh = line_of("base", "rain").running(paused, ScheduledQuery("wet", other, 300_000))
    mesh.base.desk.pause(mesh.simulation.now_ms, "wet")
    mesh.run_to(300.1)
    if is_dropped:
        mesh.base.desk.drop(300_100, "wet")
    mesh.fault("crash", 0, for_s=5)
    kept, refused = mesh.run_to(320).archive.queries()
    assert (kept.sql, kept.state) == (paused, "dropped" if is_dropped else "paused")
    assert (refused.sql, refused.state) == (other, "refused") and "is paused" in refused.reason
