import multiprocessing
import os
import signal
import threading
import time
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from dataclasses import replace

import pytest

from meshjoin.base.catalog import Decision
from meshjoin.base.control.runner import Delayed, Subprocess, new_pool
from meshjoin.base.explanation import InAnotherProcess, Study, explain
from meshjoin.planner.plan import Effort, make_plan
from meshjoin.pools import result_of
from tests.support.mesh import TOTAL
from tests.support.served import PATIENCE_S, eventually
from tests.support.snapshots import DEPLOYMENT, WORKLOAD, snapshot_of


def delay_ms(effort):
    runner, snapshot = Delayed(WORKLOAD), snapshot_of(TOTAL, effort=effort)
    runner.start(snapshot)
    found_ms = next(ms for ms in range(60_000) if runner.poll(snapshot.now_ms + ms))
    assert runner.poll(snapshot.now_ms + 60_000) is None, "a plan is handed over once"
    return found_ms


def test_in_virtual_time_a_plan_takes_effect_only_after_a_delay_that_grows_with_its_effort():
    assert 0 < delay_ms(Effort.KEEP) < delay_ms(Effort.LAY)


def test_another_process_makes_the_same_plan_even_if_it_is_killed_at_first():
    others, runner, snapshot = (
        set(multiprocessing.active_children()),
        Subprocess(DEPLOYMENT),
        snapshot_of(TOTAL),
    )
    try:
        runner.start(snapshot)
        assert runner.poll(0) is None
        [planner] = set(multiprocessing.active_children()) - others
        planner.kill()
        until_s = time.monotonic() + 60
        while (plan := runner.poll(0)) is None and time.monotonic() < until_s:
            time.sleep(0.02)
    finally:
        runner.close()
    here = make_plan(WORKLOAD, snapshot)
    assert plan and (plan.parent, plan.compiled) == (here.parent, here.compiled)


def test_the_base_may_use_the_deployment_while_that_is_being_sent_to_the_planner():
    class Meanwhile:
        """Does what the base's loop does, just as the pool's thread is half way through."""

        def __reduce__(self):
            return dict, ({} if deployment.index_of else None,)

    deployment = replace(DEPLOYMENT, lookups=Meanwhile())
    runner = Subprocess(deployment)
    try:
        runner.start(snapshot_of(TOTAL))
        assert eventually(lambda: runner.poll(0))
    finally:
        runner.close()


class Fatal:
    """Ends the process that reads it."""

    def __reduce__(self):
        return os._exit, (1,)


def test_nobody_waits_for_a_process_that_dies_before_it_has_read_a_large_deployment():
    large, broken = replace(DEPLOYMENT, lookups={"first": Fatal(), "rest": bytes(1 << 20)}), threading.Event()

    def ask():
        with pytest.raises(BrokenProcessPool):
            new_pool(large).submit(int).result()
        broken.set()

    threading.Thread(target=ask, daemon=True).start()
    assert broken.wait(60)


def stop_the_child_that_is_not_among(others):
    [child] = eventually(lambda: set(multiprocessing.active_children()) - others)
    os.kill(child.pid, signal.SIGSTOP)
    return child


def test_a_planner_that_is_stopped_is_replaced():
    others, runner = set(multiprocessing.active_children()), Subprocess(DEPLOYMENT)
    stopped = stop_the_child_that_is_not_among(others)
    try:
        runner.start(snapshot_of(TOTAL))
        assert eventually(lambda: runner.poll(0)).parent
    finally:
        stopped.kill()
        runner.close()


def test_so_is_the_process_that_explains_plans():
    others, explainer = set(multiprocessing.active_children()), InAnotherProcess(DEPLOYMENT)
    study = Study(snapshot := snapshot_of(TOTAL), min(snapshot.queries), Decision("total", True), False)
    expected = explainer.finish(explain, study)
    stopped = stop_the_child_that_is_not_among(others)
    with ThreadPoolExecutor(1) as thread:
        try:
            assert thread.submit(explainer.finish, explain, study).result(PATIENCE_S) == expected
        finally:
            stopped.kill()
            explainer.close()


def test_nobody_waits_for_a_job_that_was_cancelled_as_its_pool_closed(monkeypatch):
    monkeypatch.setattr("meshjoin.pools.kill_stopped_pools", lambda: pytest.fail("it would wait for ever"))
    (job := Future()).cancel()
    with pytest.raises(CancelledError):
        result_of(job)
