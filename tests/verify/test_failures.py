"""A window may be reported with no answer only if it has none, or its query could have been refused."""

from dataclasses import replace

import pytest

from meshjoin.verify.violation import Promise
from tests.support.handmade import FAR_PROBE, PROBE

FAILED = {"status": "incomplete", "failure": "it took too long"}
BAD_AT_THE_FAR_PROBE = f"SELECT node, 1 // (node <> {FAR_PROBE} OR ts // 30000 <> 5)::INT FROM soil"


def test_only_a_query_that_could_have_been_refused_may_fail_a_window_that_has_an_answer(run):
    window = run.window(150_000)
    window.rows, window.overrides = [], FAILED
    assert run.breaks(Promise.WITHIN_BUDGET, "has an answer, but failed: it took too long")
    run.scenario = replace(run.scenario, may_refuse=frozenset({"flood"}))
    assert run.holds()
    window.overrides = FAILED | {"failure": ""}
    assert "no reason" in run.verdict().broken()[Promise.WITHIN_BUDGET][0]


@pytest.mark.parametrize("reason", ["the base could not work it out: KeyError('x')", "Division by zero"])
def test_and_only_for_one_of_the_limits(run, reason):
    run.scenario = replace(run.scenario, may_refuse=frozenset({"flood"}))
    run.window(150_000).rows, run.window(150_000).overrides = [], FAILED | {"failure": reason}
    assert run.breaks(Promise.WITHIN_BUDGET, "has an answer, but failed")


@pytest.fixture
def failing(run):
    """The far probe's readings make the window from 150 s fail."""
    run.asking(BAD_AT_THE_FAR_PROBE, [(PROBE, 1), (FAR_PROBE, 1)] * 3)
    run.window(150_000).rows, run.window(150_000).overrides = [], FAILED
    return run


def test_a_window_whose_sql_fails_must_say_so_and_bring_no_rows(failing):
    assert failing.holds()
    window = failing.window(150_000)
    window.overrides = FAILED | {"status": "complete"}
    assert failing.breaks(Promise.NEVER_PARTIAL, "is complete")
    window.overrides = {}
    assert failing.breaks(Promise.EXACT, "no true answer")
    window.rows, window.overrides = [(PROBE, 1)], FAILED
    assert failing.breaks(Promise.EXACT, "failed, and has rows")


def test_the_windows_around_one_that_fails_are_held_to_their_rows(failing):
    failing.window(180_000).rows = [(PROBE, 1)] * 3
    assert failing.breaks(Promise.NEVER_PARTIAL, "3 rows lacking")


@pytest.mark.parametrize(("rows", "broken"), [(3, []), (2, [Promise.NEVER_PARTIAL]), (4, [Promise.EXACT])])
def test_rows_that_came_before_the_bad_readings_are_checked(failing, rows, broken):
    failing.suffer("sleep", FAR_PROBE, 180_000, 188_000)
    failing.hold_back(150_000, [FAR_PROBE], 230_000).overrides = FAILED
    failing.window(150_000).rows, failing.window(150_000).overrides = [(PROBE, 1)] * rows, {}
    assert list(failing.verdict().broken()) == broken
