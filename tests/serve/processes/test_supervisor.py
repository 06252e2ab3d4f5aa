"""The API in real processes of its own, beside a base in virtual time."""

import json
import os
import signal
from contextlib import ExitStack, closing, suppress
from itertools import islice

import pytest

from meshjoin.serve import logs
from meshjoin.serve.processes import supervisor
from tests.support.copies import LOSSES, keep_a_copy
from tests.support.served import WARMUP_S, VirtualMesh, eventually, flood
from tests.support.sockets import connect, request


def pids(mesh):
    """Of all the API processes that have been ready."""
    lines = map(json.loads, (mesh.folder / logs.LOG_NAME).read_text().split("\n")[:-1])
    return [line["pid"] for line in lines if line["event"] == "api process ready"]


@pytest.fixture
def mesh(tmp_path):
    with closing(VirtualMesh(tmp_path, processes=2)) as mesh:
        eventually(lambda: len(pids(mesh)) == 2)
        assert os.getpid() not in pids(mesh)
        yield mesh


def test_to_kill_the_api_processes_costs_a_client_only_time(flooded, client):
    stream = client.watch()
    reports = list(islice(stream, 3))
    with ExitStack() as stack:
        assert connect(stack, flooded, request("/stream?query=held", flooded.access.viewer_token)).recv(12)
        for pid in pids(flooded):
            os.kill(pid, signal.SIGKILL)
        eventually(lambda: len(pids(flooded)) == 4)
    flooded.advance(121)
    reports += islice(stream, 5)
    assert [each.window_start_ms // 1000 for each in reports] == [WARMUP_S + 30 * n for n in range(8)]
    assert len(list(client.rows(reports[-1].report))) == reports[-1].total_rows > 0


def test_every_process_shows_a_change_once_it_is_confirmed_and_a_frozen_one_is_replaced(mesh, monkeypatch):
    def states():
        return {mesh.http("GET", "/api/v1/queries/flood").json()["state"] for _ in range(8)}

    for verb, state in [("pause", "paused"), ("resume", "running")]:
        states()
        assert mesh.http("POST", f"/api/v1/queries/flood/{verb}").is_success
        assert states() == {state}
    monkeypatch.setattr(supervisor, "HUNG_AFTER", 30)
    os.kill(frozen := pids(mesh)[0], signal.SIGSTOP)
    os.waitid(os.P_PID, frozen, os.WSTOPPED | os.WNOWAIT)
    assert mesh.http("POST", "/api/v1/queries", json={"sql": flood("other")}).is_success
    eventually(lambda: len(pids(mesh)) == 3)
    assert not os.path.exists(f"/proc/{frozen}")


def test_no_request_waits_for_a_log_that_takes_no_writes_and_none_goes_unlogged(mesh):
    (log := mesh.folder / logs.LOG_NAME).unlink()
    os.mkfifo(log)
    assert mesh.http("GET", path := "/api/v1/reports/77").status_code == 404
    with open(os.open(log, os.O_RDWR)) as lines:
        assert any(path in line for line in lines)
        log.unlink()


def test_the_log_that_they_share_is_rotated(mesh, monkeypatch):
    def newest_old_log():
        with suppress(FileNotFoundError):
            return (mesh.folder / f"{logs.LOG_NAME}.1").read_text()
        return ""

    monkeypatch.setattr(logs, "LOG_BYTES", 1)
    for number in range(logs.OLD_LOGS + 2):
        mesh.http("GET", path := f"/api/v1/reports/{number + 1}")
        eventually(lambda path=path: path in newest_old_log())
        eventually(lambda: not (mesh.folder / logs.LOG_NAME).exists())
    assert len(list(mesh.folder.glob(f"{logs.LOG_NAME}*"))) == logs.OLD_LOGS


def test_no_process_answers_from_a_store_that_is_lost(flooded, client, tmp_path_factory):
    keep_a_copy(flooded.store_path, old := tmp_path_factory.mktemp("old") / "base.sqlite")
    flooded.advance(90)
    [last] = client.latest()
    for name, lose in LOSSES.items():
        lose(flooded.store_path, old, 1)
        assert client.report(last.report) == last and client.latest() == [last], name


def test_a_process_that_hangs_as_it_starts_is_replaced(mesh, monkeypatch):
    start, frozen = supervisor.subprocess.Popen, []

    def start_and_freeze_the_first(*arguments, **options):
        process = start(*arguments, **options)
        if not frozen and supervisor.__package__ in process.args:
            frozen.append(process)
            process.send_signal(signal.SIGSTOP)
        return process

    monkeypatch.setattr(supervisor.subprocess, "Popen", start_and_freeze_the_first)
    with monkeypatch.context() as briefly:
        briefly.setattr(supervisor, "STARTING_SHARE", 5, raising=False)
        os.kill(pids(mesh)[0], signal.SIGKILL)
        eventually(lambda: frozen and frozen[0].returncode)
    eventually(lambda: len(pids(mesh)) == 3)
