"""A window whose SQL fails is reported as such, and costs no other window its rows."""

import pytest

from meshjoin.base.past.questions import Asked
from meshjoin.query.sandbox import process
from tests.support.mesh import columns_of, summary

INVERSES = summary("inverses", "SELECT node, ts, 100 // mm AS inverse FROM rain")
SHARE = "SELECT 100 // count(s.node) AS share FROM rain r LEFT JOIN soil s ON r.x = s.x GROUP BY r.node"


def said(mesh, window_s):
    return [(r.status, r.rows, r.missing, bool(r.failure)) for r in mesh.reports(window_s)]


def with_one_zero(asleep):
    """The first gauge measures 0.0 once, in the window from 300 s."""
    mesh = columns_of("base", "rain rain", seconds=240).running(INVERSES, until_s=200)
    mesh.measure(rain=4.0)
    mesh.run_to(250).fault("sleep", asleep, for_s=150)
    mesh.run_to(305).measure(at=[1], rain=0.0)
    mesh.run_to(315).measure(at=[1], rain=4.0)
    mesh.keeps_every_promise()
    for window_s in {*range(240, 480, 30)} - {300}:
        assert (mesh.reports(window_s)[-1].status, mesh.reports(window_s)[-1].total_rows) == ("complete", 6)
    return mesh


def test_one_division_by_zero_costs_neither_later_windows_nor_the_revisions_of_earlier_ones():
    mesh = with_one_zero(asleep=2)
    assert said(mesh, 300) == [("incomplete", 0, [2], True), ("incomplete", 0, [], True)]


def test_a_window_can_fail_in_a_revision_when_the_bad_reading_comes_late():
    mesh = with_one_zero(asleep=1)
    assert said(mesh, 300) == [("incomplete", 3, [1], False), ("incomplete", 0, [], True)]


def test_a_summary_that_fails_only_without_a_sleeping_probe_is_completed_when_it_wakes():
    mesh = columns_of("base", "rain soil", seconds=240).running(summary("share", SHARE))
    mesh.run_to(280).fault("sleep", 2, for_s=150)
    mesh.run_to(400).fault("crash", 0, for_s=1)
    mesh.keeps_every_promise()
    assert said(mesh, 300) == [("incomplete", 0, [2], True), ("complete", 1, [], False)]


def test_a_question_that_fails_without_a_sleeping_probe_names_it():
    mesh = columns_of("base", "rain soil").running(INVERSES)
    mesh.fault("sleep", 2)
    asked = mesh.base.past.ask(240_000, Asked(SHARE, 0, 200_000, patience_ms=60_000), override_energy=True)
    question = mesh.run_to(600).base.past.get(asked.id)
    assert (question.state, question.excluded) == ("failed", [2]) and "zero" in question.failure


@pytest.mark.parametrize("away", [(), (2,)], ids=["whole", "with a dead gauge"])
@pytest.mark.parametrize("restarts", [False, True])
def test_a_window_whose_sandboxes_were_killed_is_answered_later(monkeypatch, away, restarts):
    mesh = columns_of("base", "rain rain", seconds=60).running(
        summary("middle", "SELECT median(mm) FROM rain")
    )
    for node in away:
        mesh.fault("sleep", node)
    with monkeypatch.context() as patch:
        patch.setattr(process._Worker, "exchange", killed_in_mid_answer)
        mesh.run_until(lambda: mesh.reports(270))
        if restarts:
            patch.undo()
            mesh.fault("crash", 0, for_s=1)
    mesh.run_to(480)
    last = "incomplete" if away else "complete"
    for window_s in (240, 270):
        assert said(mesh, window_s) == [("incomplete", 0, [*away], True), (last, 1, [*away], False)]


def killed_in_mid_answer(worker, request):
    worker._process.kill()
    raise EOFError
