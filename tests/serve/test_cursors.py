"""What the service notes of its readers, and what they get after a wipe."""

from contextlib import closing

import pytest

from meshjoin.emulator import readers
from meshjoin.serve.cursors import BROKER_NAME, CLIENTS_NAME, Cursors
from tests.serve.meshes import WARMUP_S, VirtualMesh, eventually


@pytest.mark.parametrize("path", ["reports?", "reports?query=FLOOD&", "stream?follow=false&"])
def test_a_client_that_returns_after_a_wipe_gets_each_old_window_once(tmp_path, path, monkeypatch):
    monkeypatch.setattr(readers, "MOST_DOUBTED_WINDOWS", 0)
    with closing(VirtualMesh(tmp_path / "run")) as mesh, mesh.client() as client:
        mesh.advance(WARMUP_S + 80)
        had = client.latest(limit=100)
        assert had and mesh.http("GET", f"/api/v1/{path}after=0").is_success
        eventually(lambda: Cursors.of_run(mesh.folder).of("flood") == had[-1].report)
        mesh.advance(180)
        mesh.strike_base("wipe", 10)
        mesh.advance(240)
        starts_ms = [
            r.window_start_ms for r in (*had, *client.reports(after=had[-1].report)) if not r.revision
        ]
        assert starts_ms == list(range(1000 * WARMUP_S, starts_ms[-1] + 1, 30_000))


def test_a_client_that_has_had_nothing_yet_is_a_reader_of_a_query_that_exists(tmp_path):
    with closing(VirtualMesh(tmp_path / "run")) as mesh, mesh.client() as client:
        assert list(client.reports("nonsense")) == list(client.reports("flood", after=10**15)) == []
        assert eventually(lambda: Cursors.of_run(mesh.folder).clients) == {"flood": 0}


@pytest.mark.parametrize("name", [BROKER_NAME, CLIENTS_NAME])
@pytest.mark.parametrize("data", [b"", b"\0\xff", b"[7]"])
def test_a_reader_whose_cursor_is_damaged_has_had_nothing(tmp_path, name, data):
    assert Cursors.of_run(tmp_path).of("flood") is None
    (tmp_path / name).write_bytes(data)
    assert Cursors.of_run(tmp_path).of("flood") == 0


def test_a_client_that_is_behind_another_misses_no_window_in_a_wipe(tmp_path):
    with closing(VirtualMesh(tmp_path / "run")) as mesh, mesh.client() as slow, mesh.client() as quick:
        mesh.advance(WARMUP_S + 80)
        had = list(slow.reports())
        mesh.advance(90)
        newest = list(quick.reports())[-1]
        eventually(lambda: Cursors.of_run(mesh.folder).of("flood") == newest.report)
        mesh.strike_base("wipe", 10)
        mesh.advance(240)
        starts_ms = {report.window_start_ms for report in (*had, *slow.reports(after=had[-1].report))}
        assert newest.window_start_ms in starts_ms


@pytest.mark.parametrize("path", ["stream?follow=false", "reports", "latest", "status"])
def test_a_client_that_took_nothing_from_the_answer_misses_no_window_in_a_wipe(tmp_path, path):
    """To the service, a client that is cut off or frozen looks just like this."""
    with closing(VirtualMesh(tmp_path / "run")) as mesh, mesh.client() as client:
        mesh.rain()
        mesh.advance(WARMUP_S + 170)
        assert mesh.http("GET", f"/api/v1/{path}").is_success
        eventually(lambda: path in ("latest", "status") or Cursors.of_run(mesh.folder).of("flood"))
        mesh.strike_base("wipe", 10)
        mesh.advance(240)
        last_words = {report.window_start_ms: report for report in client.reports()}
        assert list(last_words) == list(range(1000 * WARMUP_S, max(last_words) + 1, 30_000))
        assert all(
            each.status == "complete" and list(client.rows(each.report)) for each in last_words.values()
        )


def test_a_request_without_a_token_is_no_sign_of_a_client(tmp_path):
    with closing(VirtualMesh(tmp_path / "run")) as mesh:
        assert mesh.http("GET", "/api/v1/reports", token="").status_code == 401
    assert not Cursors.of_run(mesh.folder).has_readers
