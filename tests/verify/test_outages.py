"""The base loses its store. The run folder then holds only what the store held at the end."""

from dataclasses import replace

from meshjoin.scenario.model import ScheduledQuery
from meshjoin.verify.violation import Promise
from tests.verify.handmade import PROBE


def wiped(run):
    """The base is back at 310 s, so the first window that is owed starts at 450 s."""
    run.suffer("wipe", 0, 300_000, 310_000)
    run.entries = [entry for entry in run.entries if entry.start_ms >= 450_000]
    return run


def rolled_back(run):
    """The base is back at 915 s with its store of 300 s, and reports all that it has forgotten."""
    run.suffer("rollback", 0, 900_000, 915_000)
    for entry in run.entries:
        if 300_000 <= entry.at_ms < 940_000:
            entry.at_ms = 940_000
    return run


def test_after_a_wipe_only_the_new_submission_owes_windows(run):
    assert wiped(run).holds()
    run.entries.pop(0)
    assert run.breaks(Promise.IN_ORDER, "window to 480 s: never reported")


def test_a_wipe_that_left_the_store_as_it_was_is_no_wipe(run):
    run.suffer("wipe", 0, 300_000, 303_000)
    assert "a lost store" in run.verdict().broken()[Promise.IN_ORDER][0]


def test_a_wiped_base_need_not_hear_of_a_query_that_was_dropped_before(run):
    (query,) = wiped(run).scenario.queries
    earlier = ScheduledQuery("earlier", query.sql, drop_ms=200_000)
    run.scenario = replace(run.scenario, queries=(query, earlier))
    assert run.holds()
    run.scenario = replace(run.scenario, queries=(query, replace(earlier, drop_ms=400_000)))
    assert run.breaks(Promise.WITHIN_BUDGET, "earlier was neither admitted nor refused")


def test_a_rollback_is_an_outage_that_began_ten_minutes_earlier(run):
    assert rolled_back(run).holds()
    run.window(270_000).at_ms = 310_000
    assert run.breaks(Promise.IN_ORDER, "a lost store")


def test_a_shorter_rollback_is_a_shorter_outage(run):
    (fault,) = rolled_back(run).scenario.faults
    run.scenario = replace(run.scenario, faults=(replace(fault, back_ms=300_000),))
    assert Promise.ON_TIME in run.verdict().broken()


def test_windows_that_a_rollback_forgot_are_still_owed(run):
    rolled_back(run).entries.remove(run.window(600_000))
    assert run.breaks(Promise.IN_ORDER, "window to 630 s: never reported")


def test_sources_may_be_named_for_the_windows_that_a_rollback_forgot_and_no_others(run):
    rolled_back(run).hold_back(600_000, [PROBE], until_ms=1_000_000)
    assert run.holds()
    run.hold_back(150_000, [PROBE], until_ms=230_000)
    assert run.breaks(Promise.ON_TIME, "reachable")


def test_a_base_that_never_returns_from_a_wipe_has_only_crashed(run):
    run.schedule("wipe", 0, 999_000, None)
    run.entries.pop()
    assert run.holds()
