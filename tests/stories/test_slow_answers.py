"""Answers take time, as on a live base, and the mesh goes on meanwhile."""

import time

import numpy as np
import pytest

from meshjoin.base import program
from meshjoin.base.past.questions import Asked
from meshjoin.base.results.workers import OnThreads
from tests.support.answering import ByHand
from tests.support.mesh import FLASH_FLOOD, STORM, TOTAL, columns_of, complete

PROBE, OTHER_PROBE = 3, 4


@pytest.fixture
def workers(monkeypatch):
    workers = ByHand()
    monkeypatch.setattr(program, "AtOnce", lambda: workers)
    return workers


def storm(*queries):
    mesh = columns_of("base", "relay", "rain soil soil", seconds=900).running(*queries)
    mesh.measure(**STORM)
    return mesh


def work_until(mesh, workers, time_s, but_for_lane=None):
    while mesh.now_s < time_s:
        workers.finish(but_for_lane)
        mesh.run_to(mesh.now_s + 0.5)


def work_to_the_end(mesh, workers):
    work_until(mesh, workers, mesh.deployment.settings.finish_ms / 1000 - 1)
    mesh.keeps_every_promise()


def test_what_arrives_while_a_window_is_being_answered_goes_into_its_next_revision(workers):
    """The other query's reports put the second probe's readings into the store in the meantime."""
    mesh = storm(FLASH_FLOOD, TOTAL)
    slow = mesh.base.catalog.latest("flash_flood").id
    revisions = slow, False
    mesh.run_to(245).fault("sleep", PROBE, for_s=100)
    mesh.fault("sleep", OTHER_PROBE, for_s=400)
    work_until(mesh, workers, 345)
    work_until(mesh, workers, 900, but_for_lane=revisions)
    assert mesh.has_reached_base(OTHER_PROBE, 240, 270)
    assert [report.missing for report in mesh.reports(240) if report.query_id != slow][-1] == []
    work_to_the_end(mesh, workers)
    reports = [report for report in mesh.reports(240) if report.query_id == slow]
    assert [(len(mesh.archive.rows(report)), report.missing) for report in reports] == [
        (0, [PROBE, OTHER_PROBE]),
        (9, [OTHER_PROBE]),
        (9, []),
    ]


def test_a_deadline_leaves_time_for_the_answer(workers):
    mesh = storm(FLASH_FLOOD)
    mesh.run_to(245).fault("sleep", PROBE, for_s=100)
    mesh.run_until(lambda: mesh.base.windows.next_deadline_ms is not None)
    assert mesh.base.windows.next_deadline_ms <= 270_000 + 60_000 - 1_500


def test_a_base_that_crashes_while_it_is_answering_reports_the_window_once(workers):
    mesh = storm(FLASH_FLOOD)
    mesh.run_until(lambda: bool(workers.queued))
    mesh.fault("crash", 0, for_s=5)
    work_to_the_end(mesh, workers)
    assert mesh.story_of(240) == [complete(rows=18)]


def test_a_question_about_the_past_is_answered_beside_the_loop_too(workers):
    mesh = storm(FLASH_FLOOD)
    asked = mesh.base.past.ask(240_000, Asked("SELECT count(*) FROM rain", 0, 200_000), override_energy=True)
    work_until(mesh, workers, 400, but_for_lane=("once", asked.id))
    assert (mesh.base.past.get(asked.id).state, len(workers.queued) >= 1) == ("fetching", True)
    work_to_the_end(mesh, workers)
    assert list(mesh.archive.answer_to(asked.id).to_pylist()[0].values()) == [20, False]


def test_a_question_does_not_wait_for_a_query_that_is_slow_to_answer(workers):
    mesh = storm(FLASH_FLOOD).run_to(280)
    asked = mesh.base.past.ask(280_000, Asked("SELECT count(*) FROM rain", 0, 200_000), override_energy=True)
    work_until(mesh, workers, 440, but_for_lane=(mesh.base.catalog.latest("flash_flood").id, True))
    assert mesh.base.past.get(asked.id).state == "complete"


def test_a_backlog_after_an_outage_is_on_time_however_fast_the_clock_runs(monkeypatch):
    """A probe that never answers keeps the windows back until their deadline. Answers take real time."""

    class Slow(OnThreads):
        def start(self, lane, work, is_urgent=False):
            return super().start(lane, lambda: time.sleep(0.5) or work(), is_urgent)

    mesh = storm(FLASH_FLOOD).run_to(290)
    mesh.fault("crash", 0, for_s=150)
    monkeypatch.setattr(program, "AtOnce", Slow)
    monkeypatch.setattr(mesh.node(PROBE)._source, "answer", lambda *_: [])
    mesh.run_to(500)
    firsts = [report for report in mesh.reports() if report.revision == 0]
    assert [report.window_end // 1000 for report in firsts][:6] == [*range(270, 421, 30)]
    assert firsts[-1].reported_at > 480_000


def first_starts_ms(mesh):
    return [report.window_start for report in mesh.reports() if not report.revision]


@pytest.mark.parametrize("base_is_down_s", [0, 80])
def test_a_new_text_waits_for_the_last_window_of_the_old_one_which_lacks_a_source(base_is_down_s):
    mesh = storm(FLASH_FLOOD)
    assert (
        mesh.run_to(300)
        .base.catalog_api.replace(300_000, FLASH_FLOOD.replace("> 8", f"> 8 AND s.node = {PROBE}"))
        .admitted
    )
    first_s = mesh.base.catalog.owing[-1].next_start_ms / 1000
    mesh.run_to(first_s - 10).fault("sleep", OTHER_PROBE, for_s=200)
    if base_is_down_s:
        mesh.fault("crash", 0, for_s=base_is_down_s)
    assert first_starts_ms(mesh.run_to(755)) == list(range(240_000, 750_000, 30_000))
    assert all(
        r.reported_at <= r.window_end + 1000 * (60 + base_is_down_s) for r in mesh.reports() if not r.revision
    )


def test_and_for_its_last_answer(workers):
    mesh = storm(FLASH_FLOOD)
    old = mesh.base.catalog.latest("flash_flood").id
    assert mesh.base.catalog_api.replace(240_000, FLASH_FLOOD.replace("> 8", "> 7")).admitted
    first_s = mesh.base.catalog.owing[-1].next_start_ms / 1000
    work_until(mesh, workers, first_s - 1)
    work_until(mesh, workers, first_s + 45, but_for_lane=(old, True))
    work_until(mesh, workers, 615)
    assert first_starts_ms(mesh) == list(range(240_000, 600_000, 30_000))


def test_the_first_window_to_end_after_a_restart_leaves_time_for_a_cold_sandbox(workers):
    """A source cannot answer, and is not given up before the deadline. Then the answer takes 5 s."""
    mesh = storm(FLASH_FLOOD)
    work_until(mesh, workers, 320)
    mesh.fault("crash", 0, for_s=1)
    mesh.run_to(322)
    standing = mesh.base.repair.standing
    mesh.base.repair.standing = lambda now_ms: standing(now_ms)._replace(given_up_ms=np.full(5, -1))
    mesh.fault("sleep", PROBE, for_s=200)
    mesh.run_until(lambda: workers.queued)
    work_until(mesh.run_to(mesh.now_s + 5), workers, 400)
    [report] = mesh.reports(300)
    assert report.missing == [PROBE] and 375_000 < report.reported_at <= 390_000
