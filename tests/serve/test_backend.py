"""What readers may cost the base, and how it shows that it is alive."""

import time
from concurrent.futures import ThreadPoolExecutor

from meshjoin.serve import backend
from meshjoin.serve.backend import Recent
from tests.serve.meshes import eventually


def test_many_readers_cost_the_base_one_call_a_second(mesh, client):
    started_s = time.monotonic()
    with ThreadPoolExecutor(8) as pool:
        statuses = list(pool.map(lambda _: client.status(), range(200)))
    assert len(statuses[-1].nodes) == 20
    assert 1 <= mesh.calls <= 1 + (time.monotonic() - started_s) / backend.STATUS_KEPT_S


def test_a_slow_answer_is_not_worked_out_again_until_the_base_has_rested():
    def slowly(answer):
        return lambda: time.sleep(0.01) or answer

    eager, resting = Recent(kept_s=0), Recent(kept_s=0, rest=100_000)
    assert [eager.get("plan", slowly(n)) for n in (1, 2)] == [1, 2]
    assert [resting.get("plan", slowly(n)) for n in (1, 2)] == [1, 1]
    assert resting.get("another", slowly(3)) == 3


def test_the_health_check_fails_while_the_clock_stands_still(mesh, monkeypatch):
    monkeypatch.setattr(backend, "STALLED_AFTER_S", 0.5)
    eventually(lambda: mesh.http("GET", "/healthz").status_code == 503)
    eventually(lambda: mesh.advance(1) or mesh.is_up())
