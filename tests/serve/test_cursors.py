"""What the service notes of its readers, and what they get after a wipe."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from meshjoin.cli.query import _watched
from meshjoin.serve import client as stock
from meshjoin.serve import cursors
from meshjoin.serve.cursors import BROKER_NAME, CLIENTS_NAME, Cursors
from meshjoin.serve.errors import Unreachable
from meshjoin.serve.routes import reports
from tests.support.known_issues import known_issue, promised
from tests.support.served import (
    PATIENCE_S,
    WARMUP_S,
    VirtualMesh,
    assert_each_window_comes_once,
    eventually,
    wipe,
)


@pytest.mark.parametrize("away_s", [0, 180])
@pytest.mark.parametrize("path", ["reports?", "reports?query=FLOOD&", "stream?follow=false&"])
def test_a_client_that_returns_after_a_wipe_gets_each_window_once(tmp_path, path, away_s):
    with closing(VirtualMesh(tmp_path / "run")) as mesh, mesh.client() as client:
        mesh.advance(WARMUP_S + 80)
        had = client.latest(limit=100)
        assert had and mesh.http("GET", f"/api/v1/{path}after={had[-1].report}").is_success
        mesh.advance(away_s)
        wipe(mesh)
        assert_each_window_comes_once(client, had)


def test_a_watch_that_waits_for_more_has_said_how_far_it_has_got(tmp_path):
    with (
        closing(VirtualMesh(tmp_path / "run")) as mesh,
        mesh.client() as client,
        ThreadPoolExecutor() as pool,
    ):
        mesh.advance(WARMUP_S + 170)
        watched = client.watch()
        had = [next(watched) for _ in client.latest(limit=100)]
        following = pool.submit(next, watched)
        try:
            eventually(lambda: Cursors.of_run(mesh.folder).of("flood") == had[-1].report)
        finally:
            wipe(mesh)
        assert following.result(PATIENCE_S).window_start_ms == had[-1].window_start_ms + 30_000
        watched.close()
        assert_each_window_comes_once(client, had)


def test_a_watch_does_not_say_that_it_is_past_the_report_in_its_consumers_hands(tmp_path, monkeypatch):
    monkeypatch.setattr(stock, "SAY_EVERY_S", 0)
    with closing(VirtualMesh(tmp_path / "run")) as mesh, mesh.client() as client:
        mesh.advance(WARMUP_S + 50)
        with closing(client.watch()) as watched:
            first = next(watched)
            mesh.advance(30)
            second = next(watched)
            eventually(lambda: Cursors.of_run(mesh.folder).of("flood") == first.report)
            wipe(mesh)
            assert next(watched).window_start_ms == second.window_start_ms


def test_a_client_of_the_latest_reports_gets_the_revisions_that_were_to_come_and_nothing_else_again(tmp_path):
    with closing(VirtualMesh(tmp_path / "run")) as mesh, mesh.client() as client:
        mesh.rain()
        mesh.advance(WARMUP_S + 80)
        mesh.cut_off(next(s.node for s in mesh.deployment.stations if s.kind == "rain"), 200)
        mesh.advance(150)
        had = {report.window_start_ms: report.status for report in client.latest(limit=100)}
        assert set(had.values()) == {"complete", "incomplete"}
        wipe(mesh)
        mesh.advance(400)
        again = {r.window_start_ms: r.status for r in client.latest(limit=100) if r.window_start_ms in had}
        assert again == {start_ms: "complete" for start_ms, status in had.items() if status == "incomplete"}


def test_a_client_that_has_had_nothing_yet_is_a_reader_of_a_query_that_exists(tmp_path, monkeypatch):
    monkeypatch.setattr(cursors, "MOST_NAMES_LENGTH", 0)  # as once a client has made up a great many
    with closing(VirtualMesh(tmp_path / "run")) as mesh, mesh.client() as client:
        assert list(client.reports("nonsense")) == list(client.reports("flood", after=10**15)) == []
        assert eventually(lambda: Cursors.of_run(mesh.folder).clients.said) == {"flood": 0}


@pytest.mark.parametrize("name", [BROKER_NAME, CLIENTS_NAME])
@pytest.mark.parametrize("data", [b"", b"\0\xff", b"[7]", b"{}"])
def test_a_reader_whose_cursor_is_damaged_has_had_nothing(tmp_path, name, data):
    assert Cursors.of_run(tmp_path).of("flood") is None
    (tmp_path / name).write_bytes(data)
    assert Cursors.of_run(tmp_path).of("flood") == 0


@pytest.mark.parametrize("query", ["", "FLOOD"])
def test_an_open_stream_that_is_behind_another_client_misses_no_window_in_a_wipe(tmp_path, query):
    with closing(VirtualMesh(tmp_path / "run")) as mesh, mesh.client() as slow, mesh.client() as quick:
        mesh.advance(WARMUP_S + 80)
        first, second = slow.latest(limit=2)
        with closing(slow.watch(query, after=first.report)) as frozen:
            assert next(frozen) == second
            mesh.advance(90)
            assert len(list(quick.reports())) > 2
            wipe(mesh)
        assert_each_window_comes_once(slow, [first])


def test_a_stream_that_has_been_closed_holds_nobody_back(tmp_path):
    with closing(VirtualMesh(tmp_path / "run")) as mesh, mesh.client() as client:
        mesh.advance(WARMUP_S + 80)
        with closing(client.watch()) as watched:
            next(watched)
            newest = list(client.reports())[-1]
        eventually(lambda: Cursors.of_run(mesh.folder).of("flood") == newest.report)


def test_a_client_that_is_behind_another_misses_no_window_in_a_wipe(tmp_path):
    with closing(VirtualMesh(tmp_path / "run")) as mesh, mesh.client() as slow, mesh.client() as quick:
        mesh.advance(WARMUP_S + 80)
        had = list(slow.reports())
        mesh.advance(90)
        newest = list(quick.reports())[-1]
        assert newest.report > had[-1].report
        wipe(mesh)
        assert newest.window_start_ms in {r.window_start_ms for r in slow.reports(after=had[-1].report)}
        assert_each_window_comes_once(slow, had)


@pytest.mark.parametrize("path", ["stream?follow=false", "reports"])
def test_a_client_that_took_nothing_from_the_answer_misses_no_window_in_a_wipe(tmp_path, path):
    """To the service, a client that is cut off or frozen looks just like this."""
    with closing(VirtualMesh(tmp_path / "run")) as mesh, mesh.client() as client:
        mesh.rain()
        mesh.advance(WARMUP_S + 170)
        assert mesh.http("GET", f"/api/v1/{path}").is_success
        eventually(lambda: Cursors.of_run(mesh.folder).has_reader("flood"))
        mesh.strike_base("wipe", 10)
        mesh.advance(240)
        last_words = {report.window_start_ms: report for report in client.reports()}
        assert list(last_words) == list(range(1000 * WARMUP_S, max(last_words) + 1, 30_000))
        assert all(
            each.status == "complete" and list(client.rows(each.report)) for each in last_words.values()
        )


@known_issue("wipe-before-the-first-reader")
@pytest.mark.parametrize("path", ["latest", "status"])
def test_a_client_that_first_follows_the_reports_after_a_wipe_misses_no_window(tmp_path, path):
    with closing(VirtualMesh(tmp_path / "run")) as mesh, mesh.client() as client:
        mesh.advance(WARMUP_S + 170)
        assert mesh.http("GET", f"/api/v1/{path}").is_success
        wipe(mesh)
        first = next(client.reports())
        promised(first.window_start_ms == 1000 * WARMUP_S, first)


def test_a_request_without_a_token_or_for_no_reports_is_no_sign_of_a_reader(tmp_path):
    with closing(VirtualMesh(tmp_path / "run")) as mesh:
        assert mesh.http("GET", "/api/v1/reports", token="").status_code == 401
        assert mesh.http("GET", "/api/v1/status").is_success
    assert not Cursors.of_run(mesh.folder).has_reader("flood")


def test_a_watch_that_lags_gets_all_that_it_was_sent_before_the_run_ended(tmp_path, monkeypatch):
    async def spied(*arguments, events=reports._events):
        async for each in events(*arguments):
            yield each
            sent.append(each)

    sent = []
    monkeypatch.setattr(reports, "_events", spied)
    monkeypatch.setattr(stock, "SAY_EVERY_S", 0)
    with closing(VirtualMesh(tmp_path / "run")) as mesh:
        mesh.advance(WARMUP_S + 50)
        client, got = mesh.client(), []
        watched = client.watch(patience_s=1)
        got.append(next(watched))
        mesh.advance(120)
        published = client.latest(limit=100)
        eventually(lambda: f"id: {published[-1].report}\n" in "".join(sent))
    with client, pytest.raises(Unreachable):
        got.extend(watched)
    assert len(got) > 3 and got == published


def test_a_watch_holds_its_place_while_it_reopens_its_stream(tmp_path, monkeypatch):
    monkeypatch.setattr(stock, "SAY_EVERY_S", 0)
    with closing(VirtualMesh(tmp_path / "run")) as mesh, mesh.client() as client:
        mesh.advance(WARMUP_S + 50)
        opened, open_stream, were_open = [], client._stream, []

        def spied(query, after):
            were_open.append(sum(each.gi_suspended for each in opened))
            opened.append(open_stream(query, after))
            return opened[-1]

        monkeypatch.setattr(client, "_stream", spied)
        with closing(client.watch()) as watched:
            for _ in range(3):
                next(watched)
                mesh.advance(30)
        assert were_open[:2] == [0, 1] and set(were_open[1:]) == {1}
        assert not any(each.gi_suspended for each in opened)


@pytest.mark.parametrize("path", ["stream?follow=false&", "reports?"])
def test_a_client_that_came_before_its_query_misses_no_window_in_a_wipe(tmp_path, path):
    with closing(VirtualMesh(tmp_path / "run")) as mesh, mesh.client() as client:
        assert mesh.http("GET", f"/api/v1/{path}query=later").is_success
        assert client.submit(client.query("flood").sql.replace("flood", "later", 1)).admitted
        mesh.advance(WARMUP_S + 170)
        first = client.latest("later", limit=100)[0]
        wipe(mesh)
        assert next(client.reports("later")).window_start_ms == first.window_start_ms


def test_the_command_that_watches_one_query_speaks_for_no_other(tmp_path):
    with closing(VirtualMesh(tmp_path / "run")) as mesh, mesh.client() as client:
        assert client.submit(client.query("flood").sql.replace("flood", "other", 1)).admitted
        mesh.advance(WARMUP_S + 170)
        of_another = client.latest("other", limit=2)[0].report
        with closing(_watched(client, "flood", of_another, rows=False)) as watched:
            assert next(watched)[0].follows_in_query < of_another
    assert Cursors.of_run(mesh.folder).clients.said == {"flood": of_another}


@known_issue("wipe-repeats-a-window")
@pytest.mark.parametrize("other_is", ["behind", "silent"])
def test_a_client_that_is_caught_up_gets_no_window_twice_in_a_wipe(tmp_path, other_is):
    with closing(VirtualMesh(tmp_path / "run")) as mesh, mesh.client() as other, mesh.client() as client:
        mesh.advance(WARMUP_S + (50 if other_is == "behind" else 170))
        with closing(other.watch()) as watched:
            next(watched)
            mesh.advance(120 if other_is == "behind" else 5)
            had = list(client.reports())
            wipe(mesh)
        starts_ms = [
            r.window_start_ms for r in (*had, *client.reports(after=had[-1].report)) if not r.revision
        ]
        assert set(starts_ms) == set(range(1000 * WARMUP_S, starts_ms[-1] + 1, 30_000))
        promised(len(starts_ms) == len(set(starts_ms)), starts_ms)


def test_a_frozen_watch_that_is_behind_another_misses_no_window_in_a_crash_and_then_a_wipe(tmp_path):
    with closing(VirtualMesh(tmp_path / "run")) as mesh, mesh.client() as slow, mesh.client() as quick:
        mesh.advance(WARMUP_S + 50)
        with closing(slow.watch()) as frozen:
            first = next(frozen)
            mesh.strike_base("crash", 10)
            mesh.advance(120)
            passed_ms = {report.window_start_ms for report in quick.reports(after=first.report)}
            wipe(mesh)
        starts_ms = {report.window_start_ms for report in slow.reports(after=first.report)}
        assert passed_ms and passed_ms <= starts_ms
