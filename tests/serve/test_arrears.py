"""What clients of the API get after a wipe. None has told the base anything before it."""

import csv
import json
from contextlib import closing
from urllib.parse import urlencode

import pytest

from meshjoin.serve.backend import Backend
from meshjoin.serve.errors import Gone, NotFound
from meshjoin.serve.exports.results import ResultsExport
from meshjoin.serve.routes import reports as routes
from meshjoin.serve.schemas import FETCHING
from tests.support.browser import browsing
from tests.support.commands import meshjoin
from tests.support.served import WARMUP_S, VirtualMesh, assert_each_window_comes_once, meanwhile, wipe


@pytest.fixture
def mesh(tmp_path):
    with closing(VirtualMesh(tmp_path / "run")) as mesh:
        mesh.rain()
        mesh.advance(WARMUP_S + 80)
        yield mesh


def overtake_and_wipe(mesh):
    """Returns what the other client had."""
    mesh.advance(90)
    with mesh.client() as quick:
        had = list(quick.reports())
    wipe(mesh)
    return had


@pytest.mark.parametrize("query", ["", "FLOOD"])
def test_a_poller_that_is_behind_another_gets_each_window_once_and_so_does_the_other(mesh, client, query):
    def poll():
        after = got[-1]["report"] if got else 0
        answer = mesh.http("GET", f"/api/v1/reports?query={query}&after={after}&limit=2&wait=false")
        got.extend(answer.json())
        return answer

    got = []
    poll()
    had = overtake_and_wipe(mesh)
    assert (waiting := poll()).json() == [] and FETCHING in waiting.headers
    assert_each_window_comes_once(client, had)
    mesh.advance(60)
    while (answer := poll()).json():
        assert FETCHING not in answer.headers
    starts_ms = [report["window_start_ms"] for report in got]
    assert starts_ms == list(range(1000 * WARMUP_S, client.latest()[0].window_start_ms + 1, 30_000))
    assert_each_window_comes_once(client, had)


def test_no_page_is_empty_while_a_report_is_being_made_for_it(mesh, monkeypatch):
    had = overtake_and_wipe(mesh)
    path = f"/api/v1/reports?after={had[0].report}"
    with monkeypatch.context() as briefly:
        briefly.setattr(routes, "HELD_S", 0, raising=False)
        assert mesh.http("GET", path).status_code == 503
    page = meanwhile(mesh, mesh.http, "GET", path).json()
    assert [r["window_start_ms"] for r in page if r["stand_in"]] == [r.window_start_ms for r in had[1:]]
    assert not page[-1]["stand_in"]


def test_a_client_that_first_comes_after_a_wipe_gets_every_window_with_the_same_rows(mesh, client):
    rows = [list(client.rows(report.report)) for report in client.latest(limit=100)]
    wipe(mesh)
    again = meanwhile(mesh, lambda: list(client.reports()))
    assert_each_window_comes_once(client, again)
    assert all(rows) and [list(client.rows(report.report)) for report in again[: len(rows)]] == rows
    for path in "", "/revisions", "/matches", "/download":
        assert mesh.http("GET", f"/api/v1/reports/{again[0].report}{path}").is_success


def test_so_does_one_that_came_before_its_query(mesh, client):
    assert not list(client.reports("later"))
    assert client.submit(client.query("flood").sql.replace("flood", "later", 1)).admitted
    mesh.advance(240)
    first = client.latest("later", limit=100)[0]
    wipe(mesh)
    assert meanwhile(mesh, next, client.reports("later")).window_start_ms == first.window_start_ms


@pytest.mark.parametrize("crashes_first", [False, True])
def test_a_frozen_watch_gets_again_the_reports_whose_rows_it_missed_and_nobody_else_does(
    mesh, client, crashes_first
):
    with mesh.client() as slow, closing(slow.watch()) as frozen:
        in_hand = next(frozen)
        if crashes_first:
            mesh.strike_base("crash", 29)
        had = overtake_and_wipe(mesh)
        with pytest.raises(NotFound):
            list(slow.rows(in_hand.report))
        again = meanwhile(mesh, lambda: [next(frozen) for _ in had])
        assert [report.window_start_ms for report in again] == [report.window_start_ms for report in had]
        assert all(list(slow.rows(report.report)) for report in again)
    assert_each_window_comes_once(client, had)


@pytest.mark.parametrize("path", ["rows", "download"])
def test_any_other_client_that_misses_a_reports_rows_gets_them_and_nobody_gets_a_repeat(mesh, client, path):
    rows = list(client.rows((lost := next(client.reports())).report, "report"))
    had = overtake_and_wipe(mesh)
    assert "ask again" in mesh.http("GET", f"/api/v1/reports/{lost.report}/{path}").json()["reason"]
    mesh.strike_base("crash", 10)
    assert "Retry-After" in mesh.http("GET", f"/api/v1/reports/{lost.report}/{path}").headers
    mesh.advance(90)
    assert mesh.http("GET", f"/api/v1/reports/{lost.report}/{path}").is_success
    assert list(client.rows(lost.report, "report")) == rows != []
    assert_each_window_comes_once(client, had)


def test_a_client_of_the_latest_reports_gets_the_revisions_that_were_to_come_and_nothing_else_again(
    mesh, client
):
    mesh.cut_off(next(s.node for s in mesh.deployment.stations if s.kind == "rain"), 200)
    mesh.advance(150)
    had = {report.window_start_ms: report.status for report in client.latest(limit=100)}
    assert set(had.values()) == {"complete", "incomplete"}
    wipe(mesh)
    client.latest()
    mesh.advance(400)
    again = {r.window_start_ms: r.status for r in client.latest(limit=100) if r.window_start_ms in had}
    assert again == {start_ms: "complete" for start_ms, status in had.items() if status == "incomplete"}


def test_the_command_that_watches_misses_no_window_between_two_starts(mesh, monkeypatch):
    monkeypatch.setenv("MESHJOIN_TOKEN", mesh.access.viewer_token)

    def starts_ms(after, count):
        options = f"--after={after}", f"--count={count}", "--json", "--run", mesh.access.url
        reports = list(map(json.loads, meshjoin("query", "watch", *options).stdout.splitlines()))
        return reports[-1]["report"], [report["window_start_ms"] for report in reports]

    last, [first_ms] = starts_ms(0, 1)
    overtake_and_wipe(mesh)
    assert meanwhile(mesh, starts_ms, last, 8)[1] == [first_ms + 30_000 * n for n in range(1, 9)]


def test_an_export_has_the_windows_of_its_span_made_again_and_no_others(mesh, client):
    def export(**span):
        answer = mesh.http("GET", f"/api/v1/results/flood?{urlencode(span)}")
        rows = [row | {"report": ""} for row in csv.DictReader(answer.text.splitlines())]
        return rows, FETCHING in answer.headers

    mesh.advance(90)
    first, *_, last, _ = client.reports()
    span = {"from_ms": first.window_end_ms, "to_ms": last.window_end_ms}
    before, _ = export(**span)
    wipe(mesh)
    [lacking], is_fetching = export(**span)
    assert is_fetching and lacking["window_status"] == "unreported"
    mesh.advance(90)
    assert export(**span) == (before, False) and len(before) > 1
    assert export(to_ms=first.window_end_ms)[1]


def test_an_export_that_lacks_a_stand_in_says_so_though_that_is_made_meanwhile(mesh, monkeypatch):
    def overtaken(*arguments):
        export = ResultsExport(*arguments)
        mesh.advance(90)
        return export

    wipe(mesh)
    assert FETCHING in mesh.http("GET", "/api/v1/results/flood").headers
    monkeypatch.setattr("meshjoin.serve.routes.exports.ResultsExport", overtaken)
    answer = mesh.http("GET", "/api/v1/results/flood")
    assert "unreported" in answer.text and FETCHING in answer.headers


def test_so_does_one_that_lacks_a_window_which_is_to_come_afresh(mesh, client):
    mesh.cut_off(next(s.node for s in mesh.deployment.stations if s.kind == "rain"), 200)
    mesh.advance(150)
    end_ms = next(report.window_end_ms for report in client.reports() if report.status == "incomplete")
    mesh.strike_base("wipe", 10)
    mesh.advance(11)
    path = f"/api/v1/results/flood?from_ms={end_ms - 1}&to_ms={end_ms}"
    assert FETCHING in mesh.http("GET", path).headers
    mesh.advance(200)
    assert FETCHING not in (answer := mesh.http("GET", path)).headers and "unreported" not in answer.text


@pytest.mark.parametrize("away_s", [0, 180])
def test_a_stream_that_ends_once_it_has_caught_up_leaves_no_gap(mesh, client, away_s):
    last = client.latest(limit=100)[-1]
    mesh.advance(away_s)
    wipe(mesh)
    text = meanwhile(mesh, mesh.http, "GET", f"/api/v1/stream?follow=false&after={last.report}").text
    got = [json.loads(line[5:]) for line in text.splitlines() if line.startswith("data:")]
    starts_ms = [each["window_start_ms"] for each in got if not each["revision"]]
    assert starts_ms == list(range(last.window_start_ms + 30_000, starts_ms[-1] + 1, 30_000))


def test_the_console_waits_for_no_lost_window(mesh):
    mesh.strike_base("wipe", 1)
    with browsing(mesh) as page, page.expect_request_finished(lambda sent: "/stream?after=0" in sent.url):
        page.goto(mesh.access.console_url)
    assert not mesh.call(lambda base, _: base.windows.retelling.untold)


def test_a_client_that_returns_only_after_the_runs_end_is_told_what_it_has_missed(mesh, client, monkeypatch):
    first = next(client.reports())
    had = overtake_and_wipe(mesh)
    mesh.stop_service()
    monkeypatch.setattr(Backend, "has_ended", lambda _: True)
    mesh.start_service()
    for read in client.reports, client.watch:
        with pytest.raises(Gone, match="a wipe took") as told:
            next(read(after=first.report))
    for after in 0, had[-1].report, int(str(told.value).split()[-1]):
        assert list(client.reports(after=after)) == client.latest(limit=100)
