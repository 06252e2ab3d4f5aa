"""Clients that hold connections, and say or read nothing."""

import resource
import shutil
import socket
import threading
from contextlib import ExitStack

import pytest
from fastapi import HTTPException

from meshjoin.serve.app import CONSOLE
from meshjoin.serve.backend import VIEWERS_AT_ONCE, Backend
from meshjoin.serve.logs import LOG_NAME
from tests.support.served import PATIENCE_S, eventually
from tests.support.sockets import connect, is_closed, request

FILES = 256
CROWD = FILES // 2


@pytest.mark.parametrize(
    "saying",
    [
        "",
        "GET /healthz HTTP/1.1\r\nHost: x\r\nSlow: a",
        "POST /api/v1/queries HTTP/1.1\r\nHost: x\r\nContent-Length: 900\r\n\r\nslow",
        request("/stream", "{viewer}"),
    ],
    ids=["silence", "slow headers", "a slow body", "a viewer's streams"],
)
def test_a_crowd_gets_only_a_share_of_the_files_and_keeps_no_operator_out(mesh, client, monkeypatch, saying):
    mesh.stop_service()
    with monkeypatch.context() as patch:
        patch.setattr(resource, "getrlimit", lambda _: (FILES, FILES))
        mesh.start_service()
    with ExitStack() as stack:
        watcher = connect(stack, mesh, request("/stream", mesh.access.operator_token))
        assert watcher.recv(12) == b"HTTP/1.1 200"
        crowd = [connect(stack, mesh, saying.format(viewer=mesh.access.viewer_token)) for _ in range(CROWD)]
        eventually(lambda: CROWD - sum(map(is_closed, crowd)) <= FILES // 4)
        assert client.drop("flood").state == "dropped"
        assert not is_closed(watcher)


def test_a_service_that_stops_gives_no_false_answer_and_ends_its_streams_quietly(mesh, monkeypatch):
    asked, released, token = threading.Event(), threading.Event(), mesh.access.operator_token
    with ExitStack() as stack:
        stack.callback(mesh.start_service)
        assert connect(stack, mesh, request("/stream", token)).recv(12) == b"HTTP/1.1 200"
        mesh.stop_service()
        assert "traceback" not in (mesh.folder / LOG_NAME).read_text()
        mesh.start_service()
        monkeypatch.setattr(mesh, "call", lambda _: asked.set() or (released.wait() and []))
        waiting = connect(stack, mesh, request("/questions", token))
        assert asked.wait(PATIENCE_S)
        (stopping := threading.Thread(target=mesh.stop_service)).start()
        stack.callback(stopping.join)
        stack.callback(released.set)
        assert waiting.recv(100) == b""


def test_what_needs_no_token_opens_no_file(mesh, tmp_path, monkeypatch):
    """A request can outlive its connection, so the bound on connections would not bound these."""
    mesh.stop_service()
    monkeypatch.setattr("meshjoin.serve.app.CONSOLE", shutil.copytree(CONSOLE, tmp_path / "console"))
    mesh.start_service()
    shutil.rmtree(tmp_path / "console")
    assert mesh.http("GET", "/console/main.js", "").content == (CONSOLE / "main.js").read_bytes()
    assert [mesh.http("GET", path, "").status_code for path in ("/", "/console/x.js")] == [200, 404]


def test_viewers_who_wait_for_a_plan_leave_threads_for_an_operator(mesh, client, monkeypatch):
    released, explained = threading.Event(), []

    def explain(*_):
        explained.append(True)
        released.wait()
        raise HTTPException(409)

    monkeypatch.setattr(Backend, "explain", explain)
    asking = request("/queries/flood/plan", mesh.access.viewer_token)
    with ExitStack() as stack:
        stack.callback(released.set)
        crowd = [connect(stack, mesh, asking) for _ in range(60)]
        eventually(lambda: len(explained) >= VIEWERS_AT_ONCE)
        assert client.drop("flood").state == "dropped"

        for each in crowd:  # those that go while they wait must leave no work behind
            each.shutdown(socket.SHUT_WR)
        eventually(lambda: all(map(is_closed, crowd)))
        released.set()
        assert connect(stack, mesh, asking).recv(12) == b"HTTP/1.1 409"
        assert len(explained) == VIEWERS_AT_ONCE + 1
