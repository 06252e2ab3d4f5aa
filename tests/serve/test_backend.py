"""What readers may cost the base, and how it shows that it is alive."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from queue import Queue
from types import SimpleNamespace

import pytest

from meshjoin.base import explanation
from meshjoin.serve import backend
from meshjoin.serve.backend import Prompt, Recent
from tests.serve.meshes import PATIENCE_S, WARMUP_S, eventually, flood


def test_many_readers_cost_the_base_two_calls_a_second(mesh, client):
    started_s = time.monotonic()
    with ThreadPoolExecutor(8) as pool:
        statuses = list(pool.map(lambda _: client.status(), range(200)))
    assert len(statuses[-1].nodes) == 20
    assert 1 <= mesh.calls <= 1 + 2 * (time.monotonic() - started_s) / backend.STATUS_KEPT_S


def test_an_answer_in_steady_demand_is_renewed_without_holding_up_its_readers(monkeypatch):
    now_s, answers = [100.0], Queue()
    monkeypatch.setattr(backend, "time", SimpleNamespace(monotonic=lambda: now_s[0]))
    status = Prompt(1, answers.get)
    answers.put("first")
    assert status.get() == "first"
    now_s[0] += 0.9
    assert [status.get(), status.get()] == ["first"] * 2
    answers.put("second")
    eventually(lambda: status.get() == "second")
    now_s[0] += 1
    answers.put("third")
    assert status.get() == "third"


def test_a_slow_answer_is_not_worked_out_again_until_the_base_has_rested():
    def slowly(answer):
        return lambda: time.sleep(0.01) or answer

    eager, resting = Recent(kept_s=0), Recent(kept_s=0, rest=100_000)
    assert [eager.get("plan", slowly(n)) for n in (1, 2)] == [1, 2]
    assert [resting.get("plan", slowly(n)) for n in (1, 2)] == [1, 1]
    assert resting.get("another", slowly(3)) == 3


@pytest.mark.parametrize("ask", [lambda c: c.explain("flood"), lambda c: c.preview(flood("other"))])
def test_reports_are_published_while_a_plan_is_being_worked_out(mesh, client, monkeypatch, ask):
    begun, explain = threading.Event(), explanation.explain

    def until_there_is_a_report(workload, study):
        begun.set()
        eventually(client.latest)
        return explain(workload, study)

    monkeypatch.setattr(explanation, "explain", until_there_is_a_report)
    with ThreadPoolExecutor(1) as pool:
        answer = pool.submit(ask, client)
        assert begun.wait(PATIENCE_S)
        mesh.advance(WARMUP_S + 170)
        assert answer.result().plan.place == "mesh"


def test_the_health_check_fails_while_the_clock_stands_still(mesh, monkeypatch):
    monkeypatch.setattr(backend, "STALLED_AFTER_S", 0.5)
    eventually(lambda: mesh.http("GET", "/healthz").status_code == 503)
    eventually(lambda: mesh.advance(1) or mesh.is_up())
