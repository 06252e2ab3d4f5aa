"""The base loses its store. The run folder then holds only what the store held at the end."""

from dataclasses import replace

import numpy as np
import pytest

from meshjoin.scenario.model import Fault, ScheduledQuery
from meshjoin.verify.outages import Outages
from meshjoin.verify.violation import Promise
from tests.support import scenarios
from tests.support.handmade import PROBE, word_at
from tests.support.mesh import line_of


def wiped(run):
    """The base is back at 310 s, and goes on from the window that ended as it was wiped."""
    run.suffer("wipe", 0, 300_000, 310_000)
    run.entries = [entry for entry in run.entries if entry.start_ms >= 270_000]
    run.entries[0].at_ms = 315_000
    run.frames += word_at(312_000)
    return run


def rolled_back(run):
    """The base is back at 915 s with its store of 300 s, and reports all that it has forgotten."""
    run.suffer("rollback", 0, 900_000, 915_000)
    for entry in run.entries:
        if 300_000 <= entry.at_ms < 940_000:
            entry.at_ms = 940_000
    return run


def test_after_a_wipe_every_window_is_owed_that_can_have_had_no_report(run):
    assert wiped(run).holds()
    run.entries.pop(0)  # it may have had one, at the last moment
    assert run.holds()
    run.entries.pop(0)
    assert run.breaks(Promise.IN_ORDER, "window to 330 s: never reported")


def test_so_is_a_window_that_ended_while_the_base_was_down_before_the_wipe(run):
    run.suffer("crash", 0, 235_000, 305_000)
    assert wiped(run).breaks(Promise.IN_ORDER, "window to 240 s: never reported")


@pytest.mark.parametrize(
    ("starts_s", "complaint"),
    [([240], None), ([210], "window to 270 s: never reported"), ([180, 210, 240], "is not owed")],
)
def test_a_wiped_base_goes_back_without_a_gap_and_to_no_window_that_was_due(run, starts_s, complaint):
    earlier = [replace(run.window(1000 * start_s), at_ms=314_000) for start_s in starts_s]
    wiped(run).entries[:0] = earlier
    assert complaint in run.verdict().broken()[Promise.IN_ORDER][0] if complaint else run.holds()


def test_a_wiped_base_has_two_minutes_before_its_deadlines_run(run):
    for entry in wiped(run).entries:
        entry.at_ms = max(entry.at_ms, 490_000)
    assert run.holds()
    for entry in run.entries:
        entry.at_ms = max(entry.at_ms, 493_000)
    assert run.breaks(Promise.ON_TIME, "late")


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


def test_a_radio_that_ran_between_two_outages_is_not_surely_off():
    faults = [Fault(10_000, 15_000, "crash", (1,)), Fault(24_000, 60_000, "crash", (1,))]
    outages = Outages(line_of("base", "rain").running().scenario, faults, slack_ms=12_000)
    is_off = outages.radio_surely_off(np.ones(4, int), np.array([24_000, 35_999, 36_000, 48_000]))
    assert is_off.tolist() == [False, False, True, False]


@pytest.mark.parametrize(
    ("alone_ms", "is_apart", "stopped"),
    [((), False, (True, True)), ((10_000,), False, (True, False)), ((), True, (False, True))],
)
def test_a_crash_of_node_0_stops_the_base_or_its_gateway_or_both(alone_ms, is_apart, stopped):
    outages = Outages(scenarios.line(), [scenarios.fault("crash", 10, 30, 0)], 2_000, (), alone_ms, is_apart)
    assert (outages.base_surely_absent(20_000), outages.radio_surely_off(0, 20_000)) == stopped
