"""Reports as a stream, and their rows as pages and files."""

import csv
import io
import json
import socket
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from itertools import islice

import pyarrow.parquet as pq
import pytest

from meshjoin.serve.errors import Refused, Unreachable
from tests.support.served import ORIGIN, PATIENCE_S, eventually, flood


def streamed_ids(mesh, headers=(), **parameters):
    text = mesh.http("GET", "/api/v1/stream", headers=headers, params={"follow": False, **parameters}).text
    return [int(line.removeprefix("id: ")) for line in text.splitlines() if line.startswith("id: ")]


@pytest.mark.parametrize("held_in_memory", [2, 1_000])
def test_a_stream_resumes_after_the_last_event_and_can_keep_to_one_query(
    monkeypatch, held_in_memory, flooded, client
):
    monkeypatch.setattr("meshjoin.serve.tally.RECENT_REPORTS", held_in_memory)
    client.submit(flood("other"))
    flooded.advance(300)
    numbers = [report.report for report in client.reports()]
    assert streamed_ids(flooded) == numbers == list(range(1, len(numbers) + 1))
    assert streamed_ids(flooded, {"Last-Event-ID": "3"}, after=1) == numbers[3:]
    assert streamed_ids(flooded, query="other") == [report.report for report in client.reports("other")] != []


def test_a_cursor_from_another_run_is_refused_rather_than_skipping_reports(flooded, client):
    with pytest.raises(Refused, match="another run"):
        next(client.watch(after=10_000))


def test_a_watcher_gets_once_what_was_published_while_the_service_was_away(flooded, client):
    watched = client.watch()
    before = list(islice(watched, 2))
    flooded.stop_service()
    flooded.advance(300)
    with ThreadPoolExecutor() as pool:
        after = pool.submit(list, islice(watched, 10))
        flooded.start_service()
        assert before + after.result(PATIENCE_S) == list(client.reports())[:12]


def test_a_watcher_gives_up_on_a_base_that_stays_away(mesh, client):
    mesh.stop_service()
    with pytest.raises(Unreachable):
        next(client.watch(patience_s=0.3))


def test_clients_that_never_read_hold_nobody_up(flooded, client):
    """More of them than the server has threads, each with as small a buffer as the system allows."""
    token = flooded.access.viewer_token
    request = f"GET /api/v1/stream HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n"
    stalled = [socket.socket() for _ in range(60)]
    for each in stalled:
        each.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
        each.connect((flooded.access.host, flooded.access.port))
        each.sendall(request.encode())
    flooded.advance(1_800)
    [last] = client.latest()
    assert next(client.watch(after=last.report - 1)) == last
    assert flooded.calls == 0
    for each in stalled:
        each.close()


def test_a_revision_adds_to_its_window_only_the_rows_that_were_lacking(revised, client):
    first, last = revised
    [missing] = first.missing
    had, whole = list(client.rows(first.report)), list(client.rows(last.report))
    added = list(client.rows(last.report, scope="report"))
    assert (missing.cause, last.status, len(whole)) == ("unreachable", "complete", last.total_rows)
    assert sorted(map(str, had + added)) == sorted(map(str, whole))
    assert {row["gauge"] for row in added} == {missing.node}


def test_pages_cover_the_rows_once(flooded, client):
    pages, offset = [], 0
    while offset is not None:
        pages.append(flooded.http("GET", f"/api/v1/reports/1/rows?limit=50&offset={offset}").json())
        offset = pages[-1]["next_offset"]
    assert len(pages) > 1
    assert [row for page in pages for row in page["rows"]] == [list(row.values()) for row in client.rows(1)]


def test_the_matches_are_the_nodes_of_the_newest_rows(flooded, client):
    [last] = client.latest()
    [matches] = eventually(lambda: [each for each in client.matches() if each.report == last])
    assert matches.nodes == sorted(
        {row[side] for row in client.rows(last.report) for side in ("gauge", "probe")}
    )


def test_rows_carry_real_times_and_coordinates(flooded, client):
    report, row = next(client.reports()), next(client.rows(1))
    gauge = flooded.deployment.stations[flooded.deployment.index_of[row["gauge"]]]
    assert report.window_end == ORIGIN.start + timedelta(milliseconds=report.window_end_ms)
    assert datetime.fromisoformat(row["rain_ts_utc"]) == ORIGIN.time_of(row["rain_ts"])
    assert ORIGIN.xy_of(row["gauge_latitude"], row["gauge_longitude"]) == (gauge.x, gauge.y)
    assert row["mm"] == 25


def test_every_download_has_the_rows_and_says_that_they_are_not_all(revised, flooded, client):
    report, _ = revised
    answer = flooded.http("GET", f"/api/v1/reports/{report.report}/download")
    assert "incomplete.csv" in answer.headers["content-disposition"]
    assert [row["window_status"] for row in csv.DictReader(io.StringIO(answer.text))] == [
        "incomplete"
    ] * report.rows

    table = pq.read_table(io.BytesIO(client.download(report.report, "parquet")))
    assert (len(table), json.loads(table.schema.metadata[b"report"])["status"]) == (report.rows, "incomplete")

    missing, *rows = json.loads(client.download(report.report, "geojson"))["features"]
    assert (missing["properties"]["missing_node"], len(rows)) == (report.missing[0].node, report.rows)
    named = rows[0]["properties"]
    places = [[named[f"{side}_longitude"], named[f"{side}_latitude"]] for side in ("gauge", "probe")]
    assert rows[0]["geometry"]["coordinates"] == places


def test_a_download_of_the_rows_that_a_revision_adds_does_not_pass_for_the_window(revised, flooded):
    def said(report, scope):
        """In the file's name, and within each kind of file."""
        path = f"/api/v1/reports/{report.report}/download?scope={scope}&format="
        text, parquet, geojson = (flooded.http("GET", path + each) for each in ("csv", "parquet", "geojson"))
        return {
            text.headers["content-disposition"].split(f"-r{report.revision}-")[1].removesuffix('.csv"'),
            *(row["window_status"] for row in csv.DictReader(io.StringIO(text.text))),
            pq.read_table(io.BytesIO(parquet.content)).schema.metadata.get(b"window_status", b"").decode(),
            geojson.json().get("window_status"),
            *(feature["properties"]["window_status"] for feature in geojson.json()["features"]),
        }

    first, last = revised
    assert said(last, "report") == {"complete-added-rows"}
    assert (said(last, "window"), said(first, "report")) == ({"complete"}, {"incomplete"})


def test_a_stream_tells_a_proxy_not_to_hold_its_events_back(mesh):
    assert mesh.http("GET", "/api/v1/stream?follow=false").headers["X-Accel-Buffering"] == "no"
