"""Work beside the loop, on real threads."""

import math
import time
from concurrent.futures import wait
from contextlib import closing
from functools import partial
from threading import Event, current_thread

import numpy as np
import pytest

from meshjoin.base.results import workers as module
from meshjoin.base.results.workers import BRIEF_S, MOST_AT_ONCE, TURNS, OnThreads
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.boxes import Readings
from meshjoin.query.pushdown.driver import plan_query
from tests.stories.test_live_overrun import ENDLESS, MEDIAN
from tests.support.known_issues import promised
from tests.support.mesh import deployment_of

PATIENCE_S = 30  # only a failing test waits this long
READINGS = Readings(np.array([1]), np.array([0]), np.array([[90]]))


def answerer_of(sql):
    deployment = deployment_of("base", "rain")
    return Answerer(plan_query(sql, deployment), deployment)


def overrunning():
    endless = answerer_of(ENDLESS)
    return partial(endless.sandbox.run, endless.prepared, READINGS, None, 2 * BRIEF_S)


@pytest.fixture
def workers():
    with closing(OnThreads()) as workers:
        yield workers


def test_stuck_work_holds_up_its_own_lane_and_no_other(workers):
    freed = Event()
    stuck = [workers.start(lane, partial(freed.wait, 2 * PATIENCE_S)) for lane in range(TURNS + 1)]
    behind = workers.start(0, freed.is_set)
    assert workers.start("another", lambda: 7).result(PATIENCE_S) == 7
    assert not any(each.done() for each in (*stuck, behind))
    freed.set()
    assert behind.result(PATIENCE_S)


def test_lanes_that_are_slow_every_time_leave_threads_for_the_others(workers, monkeypatch):
    monkeypatch.setattr(module, "SLOW_S", -1)
    lanes, freed = range(MOST_AT_ONCE + 1), Event()
    wait([workers.start(lane, int) for lane in lanes], PATIENCE_S)
    try:
        for lane in lanes:
            workers.start(lane, partial(freed.wait, 2 * PATIENCE_S))
        assert workers.start("another", lambda: 7).result(PATIENCE_S) == 7
    finally:
        freed.set()


def test_so_do_slow_lanes_that_have_just_passed_over_a_window(workers, monkeypatch):
    """While the bug is open, every thread is held until the end, so no length of waiting can pass."""
    lanes, freed = range(MOST_AT_ONCE + TURNS), Event()
    for slow_s in (-1, math.inf):  # an overrun, and then a window that takes no time
        monkeypatch.setattr(module, "SLOW_S", slow_s)
        wait([workers.start(lane, int) for lane in lanes])
    try:
        for lane in lanes:
            workers.start(lane, freed.wait)
        promised(wait([workers.start("another", int)], 3).done, "it waits for an overrun to end")
    finally:
        freed.set()


def test_so_do_lanes_that_overrun_for_the_first_time(workers):
    freed = Event()
    try:
        for lane in range(MOST_AT_ONCE):
            workers.start(lane, freed.wait)
        promised(wait([workers.start("another", int)], 3).done, "it waits for an overrun to end")
    finally:
        freed.set()


def test_meanwhile_a_quick_query_is_answered_and_a_dear_one_gets_its_full_time_later(workers):
    quick, dear, freed = answerer_of(MEDIAN), overrunning(), Event()
    try:
        for lane in range(MOST_AT_ONCE):
            workers.start(lane, freed.wait)
        waiting = [workers.start(("dear", lane), dear) for lane in range(TURNS + 1)]
        assert len(workers.start("quick", partial(quick.answer, READINGS)).result(2 * PATIENCE_S)) == 1
        assert not any(each.done() for each in waiting)
    finally:
        freed.set()
    assert all(f"{2 * BRIEF_S:g} s of" in str(each.exception(2 * PATIENCE_S)) for each in waiting)


def test_a_slow_lane_is_set_aside_only_until_a_real_try_is_quick(workers, monkeypatch):
    def is_set_aside():
        workers.note_try("lane")
        return current_thread().name.startswith("slow")

    found = []
    for slow_s in (-1, -1, math.inf, math.inf):
        monkeypatch.setattr(module, "SLOW_S", slow_s)
        found.append(workers.start("lane", is_set_aside).result(PATIENCE_S))
    assert found == [False, True, True, False]


def test_a_lane_is_set_aside_for_the_processor_time_that_it_took_and_not_for_a_stall(workers, monkeypatch):
    monkeypatch.setattr(module, "SLOW_S", BRIEF_S)
    wait([workers.start("stalled", partial(time.sleep, 2 * BRIEF_S)), workers.start("dear", overrunning())])
    threads = [workers.start(lane, current_thread).result(PATIENCE_S) for lane in ("stalled", "dear")]
    assert [thread.name.startswith("slow") for thread in threads] == [False, True]


def test_first_reports_are_answered_before_the_revisions_that_wait(monkeypatch):
    monkeypatch.setattr(module, "TURNS", 1)
    monkeypatch.setattr(module, "TURN_S", 2 * PATIENCE_S)
    with closing(OnThreads()) as workers:
        done, freed = [], Event()
        workers.start("first", freed.wait, is_urgent=True)
        waiting = [workers.start(lane, partial(done.append, lane), lane >= 3) for lane in range(5)]
        freed.set()
        wait(waiting, PATIENCE_S)
    assert done == [3, 4, 0, 1, 2]


def test_a_lane_keeps_its_order_past_work_that_fails(workers):
    done = []
    failed = workers.start("lane", lambda: 1 / 0)
    wait([workers.start("lane", partial(done.append, number)) for number in range(200)], PATIENCE_S)
    assert isinstance(failed.exception(), ZeroDivisionError)
    assert done == list(range(200))
