from dataclasses import replace

from meshjoin.verify.violation import Promise
from tests.support.handmade import PROBE, Entry


def test_every_owed_window_must_be_reported(run):
    run.entries.remove(run.window(150_000))
    assert run.breaks(Promise.IN_ORDER, "window to 180 s: never reported")


def test_a_window_from_the_warm_up_must_not_be(run):
    run.entries.append(Entry(90_000, 159_000, []))
    assert run.breaks(Promise.IN_ORDER, "not owed")


def test_a_late_query_owes_nothing_for_two_minutes_and_nothing_after_its_drop(run):
    (query,) = run.scenario.queries
    run.scenario = replace(run.scenario, queries=(replace(query, submit_ms=1, drop_ms=299_999),))
    run.entries = [entry for entry in run.entries if 150_000 <= entry.start_ms <= 240_000]
    assert run.holds()


def test_windows_come_in_order(run):
    run.window(150_000).at_ms = 225_000
    assert run.breaks(Promise.IN_ORDER, "came after")


def test_no_window_is_reported_before_it_ends(run):
    run.window(150_000).at_ms = 179_999
    assert "before the window ended" in run.verdict().broken()[Promise.IN_ORDER][0]


def test_nothing_is_reported_after_the_run(run):
    run.suffer("sleep", PROBE, 1_000_000, 1_010_000)
    run.hold_back(960_000, [PROBE], until_ms=1_110_001)
    assert run.breaks(Promise.IN_ORDER, "after the run had ended")


def test_revision_0_comes_once(run):
    run.suffer("sleep", PROBE, 179_000, 195_000)
    run.hold_back(150_000, [PROBE], until_ms=219_000).overrides = {"revision": 0}
    assert run.breaks(Promise.IN_ORDER, "should be revision 1")


def test_the_deadline_is_exact(run):
    run.entries[-1].at_ms = 1_050_000
    assert run.holds()
    run.entries[-1].at_ms += 1
    assert run.breaks(Promise.ON_TIME, "0.001 s late")


def test_the_deadline_runs_from_the_return_of_the_base(run):
    run.suffer("crash", 0, 1_000_000, 1_020_000)
    run.entries[-1].at_ms = 1_080_000
    assert run.holds()
    run.entries[-1].at_ms = 1_083_000
    assert run.breaks(Promise.ON_TIME, "late")


def test_a_base_that_never_returns_owes_no_more(run):
    run.schedule("crash", 0, 999_000, None)
    run.entries.pop()
    assert run.holds()


def test_complete_means_that_nobody_is_named(run):
    run.window(150_000).overrides = {"status": "incomplete"}
    assert run.breaks(Promise.NEVER_PARTIAL, "is incomplete, and names 0")


def test_nothing_follows_complete(run):
    run.entries.append(Entry(150_000, 400_000, []))
    assert run.breaks(Promise.NOT_LOST, "follows a complete report")


def test_a_refused_query_has_no_reports(run):
    run.scenario = replace(run.scenario, may_refuse=frozenset({"flood"}))
    run.admissions = [{"query": "flood", "admitted": False, "reason": "too hungry"}]
    assert set(run.verdict().broken()) == {Promise.IN_ORDER, Promise.EXACT}
