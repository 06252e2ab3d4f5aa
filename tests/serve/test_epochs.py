"""What each kind of client is told when the base has lost reports. None has told the base anything before."""

import csv
import json
from contextlib import closing
from itertools import islice

import pytest
from playwright.sync_api import expect

from meshjoin.serve.losses import Lacked
from meshjoin.serve.questions import Asking
from meshjoin.serve.schemas import EPOCH
from meshjoin.store.store import Store
from meshjoin.store.tables import FLOOR, Floor
from tests.support.browser import browsing
from tests.support.commands import meshjoin
from tests.support.served import WARMUP_S, VirtualMesh, flood, meanwhile, wipe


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


def streamed(mesh, after, query=""):
    """Each event's id, name and data."""
    text = mesh.http("GET", f"/api/v1/stream?follow=false&after={after}&query={query}").text
    events = [dict(line.split(":", 1) for line in each.splitlines()) for each in text.split("\n\n")]
    return [(int(e["id"]), e["event"].strip(), json.loads(e["data"])) for e in events if "data" in e]


def assert_goes_on_from(end_ms, reports):
    ends_ms = [each["window_end_ms"] for each in reports if not each["revision"]]
    assert len(ends_ms) > 3 and ends_ms == list(range(end_ms + 30_000, ends_ms[-1] + 1, 30_000))


@pytest.mark.parametrize("query", ["", "FLOOD"])
def test_a_stream_from_any_old_cursor_has_one_event_and_then_every_later_window(mesh, query):
    had = overtake_and_wipe(mesh)
    for after in 0, had[0].report, had[-1].report:
        (cursor, name, epoch), *rest = streamed(mesh, after, query)
        assert (name, epoch["follows"], epoch["resumes_ms"]) == ("epoch", 0, had[-1].window_end_ms)
        assert {(name, each["epoch"]) for _, name, each in rest} == {("report", epoch["epoch"])}
        assert_goes_on_from(epoch["resumes_ms"], [each for *_, each in rest])
        assert cursor == epoch["after"] and streamed(mesh, cursor, query) == rest
    assert {report.epoch for report in had} == {0}


def test_the_event_has_its_place_among_the_reports_and_comes_before_the_next_is_published(mesh, client):
    client.submit(flood("second"), override_energy=True)
    mesh.advance(900)
    last = client.latest()[0].report
    mesh.strike_base("rollback", 5)
    mesh.advance(300)
    for query in "", "flood", "second", "none":
        events = streamed(mesh, 0, query)
        [(at, epoch)] = [(at, each) for at, (_, name, each) in enumerate(events) if name == "epoch"]
        assert [e for e in events if e[0] <= epoch["follows"]] == events[:at]
        assert streamed(mesh, last, query) == events[at:]
    last = client.latest()[0].report
    mesh.strike_base("wipe", 5)
    assert [name for _, name, _ in streamed(mesh, last)] == ["epoch"]


def test_a_cursor_proves_a_loss_that_the_base_has_not_noticed(mesh, client, monkeypatch):
    monkeypatch.setattr(Store, "begin_epoch", lambda *_: None)
    mesh.advance(900)
    had = list(client.reports())
    mesh.strike_base("rollback", 5)
    mesh.advance(300)
    kept = [report for report in client.reports() if report in had]
    (cursor, name, epoch), *rest = streamed(mesh, had[-1].report)
    assert (name, epoch["follows"], epoch["resumes_ms"]) == ("epoch", kept[-1].report, kept[-1].window_end_ms)
    assert_goes_on_from(epoch["resumes_ms"], [each for *_, each in rest])
    assert streamed(mesh, cursor) == rest
    assert [each.model_dump(mode="json") for each in client.epochs(had[-1].report)] == [epoch]
    assert EPOCH in mesh.http("GET", f"/api/v1/reports?after={had[-1].report}").headers
    assert not client.epochs(2**52) and mesh.http("GET", f"/api/v1/stream?after={2**52}").status_code == 409


def test_a_program_that_knows_no_epochs_still_gets_only_reports_and_sees_the_loss(mesh):
    had = overtake_and_wipe(mesh)
    text = mesh.http("GET", f"/api/v1/stream?follow=false&after={had[-1].report}&lost=false").text
    got = [json.loads(line.removeprefix("data: ")) for line in text.splitlines() if line.startswith("data: ")]
    assert got == mesh.http("GET", f"/api/v1/reports?after={had[-1].report}&wait=false").json()
    assert got[0]["follows"] == 0


def test_a_poller_is_told_on_just_the_page_that_crosses_into_the_epoch(mesh, client):
    had = overtake_and_wipe(mesh)
    after, got, told = had[0].report, [], []
    while page := (answer := mesh.http("GET", f"/api/v1/reports?after={after}&limit=2")).json():
        told += client.epochs(after) if EPOCH in answer.headers else []
        got, after = got + page, page[-1]["report"]
    [epoch] = told
    assert_goes_on_from(epoch.resumes_ms, got)


def test_a_frozen_watch_is_told_just_the_windows_that_it_lacks_and_a_question_fetches_them(mesh, client):
    slow_losses, quick_losses = [], []
    slow, quick = (client.watch(on_loss=each.append) for each in (slow_losses, quick_losses))
    before = [*islice(slow, len(list(client.reports())))]
    mesh.stop_service()
    mesh.advance(90)
    mesh.start_service()
    had = [*islice(quick, len(list(client.reports())))]
    rows = [row for report in had[len(before) :] for row in client.rows(report.report)]
    wipe(mesh)
    assert next(slow) == next(quick) == next(client.reports())
    [[lacked]], [none] = ([loss.lacked for loss in each] for each in (slow_losses, quick_losses))
    assert (lacked, none) == (Lacked("flood", before[-1].window_end_ms, had[-1].window_end_ms), [])
    select = client.query("flood").sql.split(" AS", 1)[1].split("WINDOW")[0]
    fetched = []
    for start_ms in range(lacked.after_ms, lacked.until_ms, 30_000):
        asked = client.ask(Asking(sql=select, from_ms=start_ms, to_ms=start_ms + 30_000))
        mesh.advance(90)
        fetched += client.answer(asked.id)
    assert rows and sorted(map(str, fetched)) == sorted(
        str({key: row[key] for key in fetched[0]}) for row in rows
    )


def test_it_also_lacks_the_windows_whose_revisions_were_still_to_come(mesh, client):
    mesh.cut_off(next(s.node for s in mesh.deployment.stations if s.kind == "rain"), 200)
    mesh.advance(150)
    losses = []
    had = [*islice(watch := client.watch(on_loss=losses.append), len(list(client.reports())))]
    wipe(mesh)
    next(watch)
    first_ms = min(report.window_end_ms for report in had if report.status == "incomplete")
    assert [loss.lacked for loss in losses] == [[Lacked("flood", first_ms - 1, had[-1].window_end_ms)]]


def test_a_client_that_asks_for_no_word_of_losses_has_them_logged(mesh, client, caplog):
    had = overtake_and_wipe(mesh)
    for read in client.reports, client.watch:
        caplog.clear()
        next(read(after=had[0].report))
        assert f"do not come: flood up to {had[-1].window_end_ms // 1000} s" in caplog.text


def test_the_command_that_watches_says_so_between_two_starts(mesh, monkeypatch):
    monkeypatch.setenv("MESHJOIN_TOKEN", mesh.access.viewer_token)
    had = overtake_and_wipe(mesh)
    options = f"--after={had[0].report}", "--count=4", "--json", "--run", mesh.access.url
    watched, end_s = meanwhile(mesh, meshjoin, "query", "watch", *options), had[-1].window_end_ms // 1000
    assert (
        f"Lost windows of flood: any that you lack up to 0:{end_s // 60:02}:{end_s % 60:02}" in watched.stderr
    )
    assert_goes_on_from(1000 * end_s, list(map(json.loads, watched.stdout.splitlines())))


def test_an_export_calls_lost_just_the_windows_that_the_wipe_took(mesh):
    had = overtake_and_wipe(mesh)
    rows = csv.DictReader(mesh.http("GET", "/api/v1/results/flood").text.splitlines())
    [lost] = (row for row in rows if row["window_status"] == "lost")
    span_ms = int(lost["window_start_ms"]), int(lost["window_end_ms"])
    assert span_ms == (had[0].window_start_ms, had[-1].window_end_ms)


def test_an_open_console_says_from_when_windows_come(mesh, client):
    with browsing(mesh) as page:
        with page.expect_request_finished(lambda sent: "/stream?after=" in sent.url):
            page.goto(mesh.access.console_url)
        end = client.latest()[0].window_end
        wipe(mesh)
        expect(page.locator("#banner")).to_contain_text(f"Windows that end after {end:%T}")


def test_a_flood_that_is_told_again_bears_the_new_epoch(mesh, client):
    def raisings():
        events = mesh.http("GET", "/api/v1/alarm-events?limit=1000").json()
        return {each["epoch"] for each in events if each["change"] == "raised" and each["report"]}

    assert mesh.http("PUT", "/api/v1/alarm-rules/flood", json={}).is_success
    mesh.advance(120)
    assert raisings() == {0}
    wipe(mesh)
    assert raisings() == {client.epochs()[0].epoch}


def test_a_report_that_was_removed_as_old_is_not_taken_for_lost(mesh, client):
    mesh.advance(90)
    *_, removed, kept = client.reports()

    def remove(base, _):
        with base.store.transaction():
            base.store.write("DELETE FROM reports WHERE report <= ?", [removed.report])
            base.store.put_state(FLOOR, Floor(report=removed.report))

    mesh.call(remove)
    assert [(cursor, name) for cursor, name, _ in streamed(mesh, removed.report)] == [(kept.report, "report")]


def test_a_client_that_returns_only_after_the_runs_end_is_told_what_it_has_missed(mesh, client, monkeypatch):
    first = next(client.reports())
    had = overtake_and_wipe(mesh)
    mesh.stop_service()
    monkeypatch.setattr("meshjoin.serve.backend.Backend.has_ended", lambda _: True)
    mesh.start_service()
    losses = []
    kept = client.latest(limit=100)
    assert kept and list(islice(client.watch(after=first.report, on_loss=losses.append), len(kept))) == kept
    assert len(losses) == 1 and client.epochs(first.report)[0].resumes_ms == had[-1].window_end_ms
