"""A scheduled text that takes long to plan, on a base that runs in real time."""

import time
from concurrent.futures import wait
from threading import Event

import pytest

from meshjoin.base.catalog import orders
from meshjoin.base.catalog.queries import INSTALL_MS
from meshjoin.emulator.orders import Order
from meshjoin.scenario.model import ScheduledQuery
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
        plan = base.catalog_api.begin_planning(*arguments)
        return lambda: freed.wait(PATIENCE_S) and plan()

    base.orders = orders.Orders(base.catalog_api, begin, mesh.deployment.settings.duration_ms)
    assert base.submit(300_000, SLOW) is None
    yield mesh, freed
    freed.set()


def test_the_other_queries_are_reported_meanwhile_and_it_owes_the_same_windows(planning):
    mesh, freed = planning
    before = len(mesh.reports())
    assert len(mesh.run_to(355).reports()) > before and not mesh.base.catalog.named("slow")
    freed.set()
    wait(mesh.base.orders.being_planned())
    assert mesh.run_to(362).base.catalog.latest("slow").submitted_ms == 300_000
    first = next(report for report in mesh.run_to(540).reports() if report.query == "slow")
    assert (first.window_start, first.missing) == (300_000 + INSTALL_MS, [])


def test_its_own_drop_does_not_overtake_it(planning):
    mesh, freed = planning
    mesh.base.drop(300_000, "slow")
    assert not mesh.base.catalog.named("slow")
    freed.set()
    wait(mesh.base.orders.being_planned())
    assert mesh.run_to(302).base.catalog.latest("slow").state == "dropped"


def test_a_base_that_crashes_meanwhile_is_given_it_again(planning):
    mesh, _ = planning
    mesh.simulation.world.base.orders.append(Order("submit", "slow", 300_000, SLOW))
    mesh.run_to(310).fault("crash", 0, for_s=20)
    first = next(report for report in mesh.run_to(540).reports() if report.query == "slow")
    assert (first.window_start, first.missing) == (300_000 + INSTALL_MS, [])


def test_the_loop_never_waits_for_the_plan(planning):
    mesh, _ = planning
    assert mesh.run_to(430).reports()[-1].window_end == 420_000 and not mesh.base.catalog.named("slow")


def test_a_fast_clock_is_slowed_to_real_time_once_half_the_time_for_installing_has_gone(request, monkeypatch):
    began_s = time.monotonic()
    mesh, _ = request.getfixturevalue("planning")
    monkeypatch.undo()
    assert not mesh.run_to(366).base.catalog.named("slow") and time.monotonic() - began_s > 4


def test_nor_does_it_wait_for_a_scheduled_drop_which_ends_its_query_on_time(planning):
    mesh, _ = planning
    mesh.base.submit(300_000, summary("other", "SELECT node FROM rain"))
    mesh.base.drop(300_000, "other")
    assert max(report.window_end for report in mesh.run_to(363).reports()) == 300_000
    assert len(mesh.base.catalog.named("other")) == 1 and not mesh.base.catalog.named("slow")


def test_a_text_whose_plan_comes_after_its_first_windows_reports_them_all(planning):
    mesh, freed = planning
    mesh.run_to(560)
    freed.set()
    wait(mesh.base.orders.being_planned())
    whole = {r.window_start for r in mesh.run_to(700).reports() if r.query == "slow" and not r.missing}
    assert whole >= set(range(300_000 + INSTALL_MS, 600_000, 30_000))


@pytest.mark.parametrize("is_dropped", [False, True])
def test_a_scheduled_submission_does_not_take_the_name_of_a_paused_query(is_dropped):
    paused, other = (summary("wet", f"SELECT node, ts FROM rain WHERE mm > {mm}") for mm in (8, 1))
    mesh = line_of("base", "rain").running(paused, ScheduledQuery("wet", other, 300_000))
    mesh.base.catalog_api.pause(mesh.simulation.now_ms, "wet")
    mesh.run_to(300.1)
    if is_dropped:
        mesh.base.catalog_api.drop(300_100, "wet")
    mesh.fault("crash", 0, for_s=5)
    kept, refused = mesh.run_to(320).archive.queries()
    assert (kept.sql, kept.state) == (paused, "dropped" if is_dropped else "paused")
    assert (refused.sql, refused.state) == (other, "refused") and "is paused" in refused.reason
