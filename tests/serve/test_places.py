"""A client that gives its name holds its own place, and only for as long as it may still want it."""

import gc
import json
import re
import subprocess
import sys
import threading
import weakref
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

import pytest

from meshjoin.serve import cursors
from meshjoin.serve.backend import Backend
from meshjoin.serve.client import Client
from meshjoin.serve.cursors import CLIENTS_NAME, HOLD_MS, ClientCursors, Cursors, Reader
from meshjoin.serve.processes.notes import note_taking
from tests.support.browser import browsing
from tests.support.commands import meshjoin
from tests.support.known_issues import known_issue, promised
from tests.support.served import (
    PATIENCE_S,
    WARMUP_S,
    VirtualMesh,
    assert_each_window_comes_once,
    eventually,
    wipe,
)

NEVER_CLOSED = "import sys; from meshjoin.serve.client import Client; [*Client(*sys.argv[1:]).reports()]"
REFUSE_STREAMS = """() => {
  const send = fetch, refuse = () => Promise.reject(window.wasRefused = true);
  window.fetch = (url, options) => url.includes("/stream?") ? refuse() : send(url, options);
}"""


@pytest.fixture
def mesh(tmp_path):
    with closing(VirtualMesh(tmp_path / "run")) as mesh:
        mesh.advance(WARMUP_S + 80)
        yield mesh


def overtake_and_wipe(mesh):
    """Returns what the other client had."""
    mesh.advance(90)
    with mesh.client() as quick:
        had = list(quick.reports())
    wipe(mesh)
    return had


@pytest.mark.parametrize("how", ["closed", "exited", "silent"])
def test_a_client_that_has_gone_brings_back_no_window_for_the_others(mesh, monkeypatch, how):
    if how == "closed":
        with Client(mesh.access.url, mesh.access.viewer_token) as viewer:
            assert list(viewer.reports())
    elif how == "exited":
        subprocess.run(
            [sys.executable, "-c", NEVER_CLOSED, mesh.access.url, mesh.access.viewer_token], check=True
        )
    else:
        monkeypatch.setattr(cursors, "HOLD_MS", 60_000)
        assert mesh.http("GET", "/api/v1/reports?reader=killed").json()
        eventually(lambda: Cursors.of_run(mesh.folder).clients.places)
        mesh.advance(90)
        eventually(lambda: not Cursors.of_run(mesh.folder).clients.places)
    had = overtake_and_wipe(mesh)
    with mesh.client() as client:
        assert_each_window_comes_once(client, had)


def test_silence_counts_from_the_request_however_long_ago_the_service_looked_at_the_clock(mesh, monkeypatch):
    monkeypatch.setattr(cursors, "HOLD_MS", 60_000)
    noted = ClientCursors(mesh.folder, looked_ms := mesh.now_ms)
    mesh.advance(90)
    note_taking(Backend(mesh, mesh.access, None), noted, set())["said"]("", 0, Reader("slow"))
    noted.note_time(looked_ms)
    noted.note_said("", 0, Reader("other"))
    noted.note_time(mesh.now_ms + 60_000)
    noted.save()
    assert Cursors.of_run(mesh.folder).clients.places == {"slow/": 0, "other/": 0}


@known_issue("leave-overtakes-a-request")
def test_a_request_that_was_sent_before_a_client_left_does_not_take_its_place_again(mesh, monkeypatch):
    arrived, has_left, note_reader = threading.Event(), threading.Event(), Backend.note_reader

    def held_up(backend, query, after, reader):
        if reader.name:
            arrived.set()
            has_left.wait(PATIENCE_S)
        note_reader(backend, query, after, reader)

    monkeypatch.setattr(Backend, "note_reader", held_up)
    with ThreadPoolExecutor(1) as thread:
        asked = thread.submit(mesh.http, "GET", "/api/v1/reports?reader=console&passing=true")
        assert arrived.wait(PATIENCE_S) and mesh.http("GET", "/api/v1/leave?reader=console").is_success
        has_left.set()
        assert asked.result().is_success
    assert mesh.http("GET", "/api/v1/stream?follow=false").is_success  # which saves the cursors
    promised(not (places := Cursors.of_run(mesh.folder).clients.places), places)


def test_a_script_that_names_itself_keeps_its_place_from_one_start_to_the_next(mesh):
    with Client(mesh.access.url, mesh.access.viewer_token, reader="Hourly") as script:
        had = list(script.reports("flood"))
    overtake_and_wipe(mesh)
    with mesh.client() as script:
        assert_each_window_comes_once(script, had)


@known_issue("nameless-clients-share-a-cursor")
def test_so_does_one_that_gives_no_name(mesh):
    last = mesh.http("GET", "/api/v1/reports").json()[-1]
    assert mesh.http("GET", f"/api/v1/reports?after={last['report']}").json() == []
    overtake_and_wipe(mesh)
    first = mesh.http("GET", f"/api/v1/reports?after={last['report']}").json()[0]
    promised(first["window_start_ms"] == last["window_start_ms"] + 30_000, first)


def test_the_console_holds_its_place_between_two_streams_and_leaves_no_cursor_behind(mesh):
    with browsing(mesh) as page:
        page.goto(mesh.access.console_url)
        [place] = eventually(lambda: Cursors.of_run(mesh.folder).clients.places).values()
        page.evaluate(REFUSE_STREAMS)
        eventually(lambda: page.evaluate("window.wasRefused"))  # so its last stream has ended
        mesh.advance(90)
        eventually(lambda: page.wait_for_timeout(50) or not Cursors.of_run(mesh.folder).clients.streams)
        assert Cursors.of_run(mesh.folder).of("flood") == place
        page.evaluate("location = '/healthz'")
        eventually(lambda: page.wait_for_timeout(50) or Cursors.of_run(mesh.folder).of("flood") is None)
    mesh.advance(90)
    with mesh.client() as client:
        had = client.latest(limit=100)
        wipe(mesh)
        assert_each_window_comes_once(client, had)


def cursor_after(noted, folder):
    noted.save()
    return Cursors.of_run(folder).of("flood")


def test_a_passing_client_does_not_take_the_cursor_of_another_with_it(tmp_path):
    noted = ClientCursors(tmp_path)
    noted.note_said("", 7, Reader("console", is_passing=True))
    noted.note_said("flood", 3)
    noted.note_left("console")
    assert cursor_after(noted, tmp_path) == 7
    assert Cursors.of_run(tmp_path).of("other") is None


@contextmanager
def streaming(noted, *place):
    noted.note_opened("stream", *place)
    yield
    noted.note_closed("stream")


def test_neither_an_open_stream_nor_the_bases_absence_counts_as_silence(tmp_path):
    noted = ClientCursors(tmp_path)
    noted.note_said("", 9)
    noted.note_said("", 3, slow := Reader("slow"))
    with streaming(noted, "", 3, slow):
        noted.note_time(2 * HOLD_MS)
    noted.note_time(3 * HOLD_MS)
    assert cursor_after(noted, tmp_path) == 3
    (noted := ClientCursors(tmp_path, 9 * HOLD_MS)).note_time(10 * HOLD_MS)
    assert cursor_after(noted, tmp_path) == 3
    noted.note_time(10 * HOLD_MS + 1)
    assert cursor_after(noted, tmp_path) == 9


def test_made_up_names_take_only_so_much_room(tmp_path, monkeypatch):
    monkeypatch.setattr(cursors, "MOST_PLACES_LENGTH", 8)
    noted = ClientCursors(tmp_path)
    for minute in range(100, 1_000):
        noted.note_time(60_000 * minute)
        noted.note_said("", minute, Reader(str(minute)))
    assert cursor_after(noted, tmp_path) == 930  # the first of the ten minutes in which the last hour began
    assert len(Cursors.of_run(tmp_path).clients.places) == 2 + 7


def test_a_cursor_from_before_there_were_names_still_counts(tmp_path):
    (tmp_path / CLIENTS_NAME).write_text(
        json.dumps({"said": {"": 5}, "streams": {}, "sent": {}, "glanced": {}})
    )
    assert Cursors.of_run(tmp_path).of("flood") == 5


def test_a_client_that_is_dropped_unclosed_is_collected_and_gives_up_its_place(mesh):
    client = Client(mesh.access.url, mesh.access.viewer_token)
    assert list(client.reports())
    eventually(lambda: Cursors.of_run(mesh.folder).clients.places)
    dropped = weakref.ref(client)
    del client
    gc.collect()
    assert dropped() is None
    eventually(lambda: not Cursors.of_run(mesh.folder).clients.places)


def test_a_place_that_a_client_no_longer_asks_about_lapses_while_it_follows_another_query(tmp_path):
    noted = ClientCursors(tmp_path)
    noted.note_said("", 2, one := Reader("one"))
    noted.note_said("flood", 9, Reader("two"))
    noted.note_said("other", 8, one)
    with streaming(noted, "other", 8, one):
        noted.note_time(HOLD_MS)
        noted.note_said("flood", 9, Reader("two"))
        assert cursor_after(noted, tmp_path) == 2
        noted.note_time(HOLD_MS + 1)
        assert cursor_after(noted, tmp_path) == 9
    assert Cursors.of_run(tmp_path).clients.places == {"one/other": 8, "two/flood": 9}


def test_no_bound_takes_windows_from_a_named_client_that_was_never_sent_them(mesh):
    with Client(mesh.access.url, mesh.access.viewer_token, reader="slow") as slow:
        had = list(slow.reports())
        newest = overtake_and_wipe(mesh)[-1]
        assert newest.window_start_ms in {r.window_start_ms for r in slow.reports(after=had[-1].report)}
        assert_each_window_comes_once(slow, had)


@pytest.mark.parametrize("path", ["stream?follow=false", "reports?limit=100"])
def test_what_a_named_client_was_sent_counts_for_nothing(mesh, path):
    last = mesh.http("GET", "/api/v1/latest").json()[-1]["report"]
    assert str(last) in mesh.http("GET", f"/api/v1/{path}&reader=Quiet&query=Flood").text
    assert mesh.http("GET", f"/api/v1/stream?follow=false&after={last}").is_success  # which saves the cursors
    assert Cursors.of_run(mesh.folder).of("flood") == 0


def test_a_watch_that_is_given_a_name_misses_no_window_between_two_starts(mesh, monkeypatch):
    monkeypatch.setenv("MESHJOIN_TOKEN", mesh.access.viewer_token)

    def starts_ms(after, count):
        options = f"--after={after}", f"--count={count}", "--reader=desk", "--json", "--run", mesh.access.url
        reports = list(map(json.loads, meshjoin("query", "watch", *options).stdout.splitlines()))
        return reports[-1]["report"], {report["window_start_ms"] for report in reports}

    last, [first_ms] = starts_ms(0, 1)
    overtake_and_wipe(mesh)
    assert starts_ms(last, 3)[1] >= {first_ms + 30_000, first_ms + 60_000}


def test_a_subscriber_that_fills_a_gap_as_the_guide_says_leaves_no_cursor(mesh):
    guide = (Path(__file__).parents[2] / "docs" / "api.md").read_text()
    advice = guide.partition("**So look for gaps.**")[2].partition("\n\n")[0]
    fetch, *rest = re.findall("`(/[^`]+)`", advice.replace("LAST", "0"))
    assert mesh.http("GET", f"/api/v1{fetch}").json()
    eventually(lambda: Cursors.of_run(mesh.folder).has_reader("flood"))
    assert all(mesh.http("GET", f"/api/v1{path}").is_success for path in rest)
    eventually(lambda: not Cursors.of_run(mesh.folder).has_reader("flood"))


@pytest.mark.parametrize("path", ["leave?", f"reports?after={2**53}&"])
def test_a_viewer_cannot_release_or_move_the_place_of_a_client_with_the_operators_token(mesh, path):
    with Client(mesh.access.url, mesh.access.operator_token, reader="slow") as slow:
        had = list(slow.reports())
        mesh.advance(90)
        with mesh.client() as quick:
            newest = list(quick.reports())[-1]
        assert mesh.http("GET", f"/api/v1/{path}reader=slow", token=mesh.access.viewer_token).is_success
        wipe(mesh)
        assert newest.window_start_ms in {r.window_start_ms for r in slow.reports(after=had[-1].report)}
        assert_each_window_comes_once(slow, had)


def test_nor_crowd_it_out_with_made_up_names(tmp_path, monkeypatch):
    monkeypatch.setattr(cursors, "MOST_PLACES_LENGTH", 50)
    noted = ClientCursors(tmp_path)
    noted.note_said("", 3, Reader("slow"))
    for number in range(100, 120):
        noted.note_time(number)
        noted.note_said("", number, Reader(f"viewer:{number}"))
    assert cursor_after(noted, tmp_path) == 3


@pytest.mark.parametrize("role", ["", cursors.OF_A_VIEWER])
def test_nor_do_made_up_names_crowd_out_a_client_of_their_own_role(tmp_path, monkeypatch, role):
    monkeypatch.setattr(cursors, "MOST_PLACES_LENGTH", 50)
    noted = ClientCursors(tmp_path)
    noted.note_said("", 3, Reader(f"{role}slow"))
    for number in range(100, 120):
        noted.note_time(number)
        noted.note_said("", number, Reader(f"{role}{number}"))
    assert cursor_after(noted, tmp_path) == 3
