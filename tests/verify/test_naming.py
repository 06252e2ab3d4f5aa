from dataclasses import replace

import pytest

from meshjoin.scenario.model import Trace
from meshjoin.verify.violation import Promise
from tests.support.handmade import FAR_PROBE, GAUGE, PROBE


def test_a_reachable_source_may_not_be_named(run):
    run.hold_back(150_000, [PROBE], until_ms=230_000)
    assert run.breaks(Promise.ON_TIME, f"names {PROBE}, reachable")


def test_a_dead_node_that_is_no_source_may_not_be_named(run):
    run.schedule("sleep", FAR_PROBE, 0, None)
    run.window(150_000).missing = [FAR_PROBE]
    assert run.breaks(Promise.ON_TIME, "not among its sources")


@pytest.mark.parametrize(("kind", "victim"), [("sleep", PROBE), ("partition", PROBE), ("sleep", GAUGE)])
def test_a_source_may_be_named_if_it_or_its_only_route_fails_before_the_deadline(run, kind, victim):
    run.suffer(kind, victim, 230_000, 235_000)
    run.hold_back(150_000, [PROBE], until_ms=260_000)
    assert run.holds()


@pytest.mark.parametrize(("start_ms", "end_ms"), [(160_000, 177_000), (246_000, 250_000)])
def test_sleeping_outside_those_seconds_is_no_excuse(run, start_ms, end_ms):
    run.suffer("sleep", PROBE, start_ms, end_ms)
    run.hold_back(150_000, [PROBE], until_ms=260_000)
    assert run.breaks(Promise.ON_TIME, "reachable")


def test_a_fast_run_gets_a_real_second_of_slack(run):
    run.speed = 10
    run.suffer("sleep", PROBE, 246_000, 250_000)
    run.hold_back(150_000, [PROBE], until_ms=260_000)
    assert run.holds()


def test_a_link_that_is_poor_one_way_is_no_route(run):
    links = {(0, GAUGE): 1.0, (GAUGE, 0): 1.0, (PROBE, GAUGE): 1.0, (GAUGE, PROBE): 0.49}
    run.scenario = replace(run.scenario, links=links)
    run.frames = [frame for frame in run.frames if not frame.ack]
    run.hold_back(150_000, [PROBE], until_ms=None)
    assert run.holds()


def test_a_crash_is_a_hole_only_within_a_period_of_the_window(run):
    run.suffer("crash", PROBE, 137_000, 141_000)
    run.window(150_000).missing = [PROBE]
    assert run.holds()
    run.window(180_000).missing = [PROBE]
    assert Promise.ON_TIME in run.verdict().broken()


def test_a_source_that_has_been_back_for_ten_minutes_is_named_no_more(run):
    run.suffer("sleep", PROBE, 179_000, 195_000)
    revision = run.hold_back(150_000, [PROBE], until_ms=795_000)
    assert run.holds()
    revision.at_ms = 800_000
    assert run.breaks(Promise.NOT_LOST, f"still names {PROBE}")


def test_a_later_fault_does_not_excuse_a_catch_up_that_was_already_overdue(run):
    run.suffer("sleep", PROBE, 179_000, 195_000)
    run.suffer("sleep", PROBE, 1_000_000, 1_110_000)
    run.hold_back(150_000, [PROBE], until_ms=None)
    assert run.breaks(Promise.NOT_LOST, "still names")


def test_a_revision_may_newly_name_only_a_source_that_has_failed_since(run):
    run.suffer("sleep", PROBE, 179_000, 195_000)
    run.hold_back(150_000, [PROBE], until_ms=400_000)
    run.entries.append(replace(run.window(150_000), at_ms=300_000, missing=[GAUGE, PROBE]))
    assert run.breaks(Promise.NOT_LOST, f"names {GAUGE}, reachable")
    run.suffer("sleep", GAUGE, 290_000, 295_000)
    assert run.holds()


@pytest.fixture
def idle(run):
    """The probe takes no reading in the window from 150 s, and its report says so."""
    trace = run.scenario.readings[PROBE]
    taken = (trace.ts < 150_000) | (trace.ts >= 180_000)
    readings = {**run.scenario.readings, PROBE: Trace(trace.ts[taken], trace.values[taken])}
    run.scenario = replace(run.scenario, readings=readings)
    run.saved = [(node, ts) for node, ts in run.saved if ts in readings[node].ts]
    run.window(150_000).rows, run.window(150_000).overrides = [], {"no_reading": [PROBE]}
    return run


def test_a_source_that_took_no_reading_is_listed_in_a_complete_report(idle):
    assert idle.holds()


def test_a_source_that_saved_a_reading_is_not(idle):
    idle.window(180_000).overrides = {"no_reading": [PROBE]}
    assert idle.breaks(
        Promise.EXACT, f"window to 210 s, revision 0: has no reading of {PROBE}, which saved one"
    )


def test_a_source_is_not_both_missing_and_known_to_have_no_reading(idle):
    idle.suffer("sleep", PROBE, 200_000, 205_000)
    idle.hold_back(150_000, [PROBE], until_ms=230_000)
    assert idle.breaks(Promise.NEVER_PARTIAL, "also named as missing")


def test_only_word_from_a_source_can_show_that_it_took_no_reading(idle):
    idle.frames = [f for f in idle.frames if PROBE not in (f.src, f.dst) or f.start_us // 10**6 != 185]
    assert idle.breaks(Promise.OVER_THE_AIR, "had sent no word")


def test_a_hole_is_measured_by_the_longest_period_of_any_table(run):
    tables = run.scenario.deployment.settings.tables
    run.set(tables={**tables, "rain": replace(tables["rain"], period_ms=40_000)})
    run.suffer("crash", PROBE, 137_000, 141_000)
    run.window(180_000).missing = [PROBE]
    assert run.holds()
