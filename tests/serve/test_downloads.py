"""What large answers hold of the base's memory while nobody reads them."""

import asyncio
import csv
import io
import json
import weakref
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from http.client import HTTPResponse, IncompleteRead

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from meshjoin.serve.client import Client
from meshjoin.serve.results import Results
from meshjoin.serve.turns import AT_ONCE, PIECE_BYTES, STALLED_S, Download, Turns
from tests.support.known_issues import known_issue, promised
from tests.support.served import eventually
from tests.support.sockets import connect, is_closed, request

ROWS = 60_000
NOISE = np.random.default_rng(0).bytes(ROWS * 150).hex()  # more than the kernel buffers, even compressed
TABLE = pa.table(
    {"gauge": range(ROWS), "probe": [1] * ROWS, "note": [NOISE[300 * n : 300 * n + 300] for n in range(ROWS)]}
)
NOTES_IN = {
    "csv": lambda file: [row["note"] for row in csv.DictReader(io.StringIO(file.decode()))],
    "geojson": lambda file: [each["properties"]["note"] for each in json.loads(file)["features"]],
    "parquet": lambda file: pq.read_table(io.BytesIO(file))["note"].to_pylist(),
}


@pytest.fixture
def made(flooded, monkeypatch):
    """Every report now has many rows. This lists the tables that were made of them, without keeping any."""
    made = []

    def build(*_):
        made.append(weakref.ref(table := TABLE.slice(0)))
        return table

    flooded.stop_service()
    monkeypatch.setattr(Results, "_build_table", build)
    monkeypatch.setattr("meshjoin.serve.kept.MOST_TABLES", 0)
    flooded.start_service()
    return made


@pytest.mark.parametrize("format", NOTES_IN)
def test_unread_downloads_are_cut_off_for_one_that_is_read(flooded, made, client, format):
    token = flooded.access.viewer_token
    with ExitStack() as stack:
        asking = request(f"/reports/1/download?format={format}", token)
        stalled = [connect(stack, flooded, asking) for _ in range(10)]
        assert {each.recv(12) for each in stalled} == {b"HTTP/1.1 200"}
        assert sum(table() is not None for table in made) <= 5
        with Client(flooded.access.url, token) as viewer:
            assert NOTES_IN[format](viewer.download(1, format)) == TABLE["note"].to_pylist()
        eventually(lambda: any(map(is_closed, stalled)))


def test_unread_pages_are_dropped_once_they_add_up(flooded, made, monkeypatch):
    monkeypatch.setattr("meshjoin.serve.connections.MOST_UNREAD_BYTES", 1)
    monkeypatch.setattr("meshjoin.serve.turns.rows_as_json", lambda _: json.dumps([[NOISE]]))
    with ExitStack() as stack:
        asking = request("/reports/1/rows", flooded.access.viewer_token)
        first = connect(stack, flooded, asking)
        got = first.recv(12)
        second = flooded.http("GET", "/api/v1/reports/1/rows", flooded.access.viewer_token)
        assert second.json()["rows"] == [[NOISE]]
        got += b"".join(iter(lambda: first.recv(1 << 20), b""))
        assert len(got) < len(NOISE)


def test_what_viewers_leave_unread_does_not_cut_off_an_operator(flooded, made, monkeypatch):
    monkeypatch.setattr("meshjoin.serve.connections.MOST_UNREAD_BYTES", 1)
    monkeypatch.setattr("meshjoin.serve.turns.rows_as_json", lambda _: json.dumps([[NOISE]]))
    with ExitStack() as stack:
        slow = HTTPResponse(
            connect(stack, flooded, request("/reports/1/rows", flooded.access.operator_token))
        )
        stack.enter_context(slow).begin()
        assert flooded.http("GET", "/api/v1/reports/1/rows", flooded.access.viewer_token).is_success
        assert json.loads(slow.read())["rows"] == [[NOISE]]


def test_the_kernel_does_not_hide_that_a_slow_download_is_being_read(flooded, made, monkeypatch):
    """It would take megabytes at once, and then nothing for so long that the client seemed stalled."""
    sent, send = [], Download._send_or_give_way

    async def counted(self, to, message):
        await send(self, to, message)
        sent.append(len(message.get("body", b"")))

    monkeypatch.setattr(Download, "_send_or_give_way", counted)
    with ExitStack() as stack:
        slow = connect(stack, flooded, request("/reports/1/download", flooded.access.viewer_token))
        read = 0
        while read < 2 << 20:
            read += len(slow.recv(4096))
            assert sum(sent) - read < 8 * PIECE_BYTES


@pytest.mark.parametrize("format", NOTES_IN)
def test_a_window_with_no_rows_is_a_file_all_the_same(mesh, client, format):
    mesh.advance(350)
    file = client.download(client.latest()[0].report, format)
    assert b"gauge" in file or json.loads(file)["features"] == []


@pytest.mark.parametrize("format", NOTES_IN)
def test_a_client_of_http_1_0_can_tell_a_whole_download_from_one_that_was_cut_short(flooded, made, format):
    asking = request(f"/reports/1/download?format={format}", flooded.access.viewer_token)
    with ExitStack() as stack:
        whole, cut = (
            stack.enter_context(HTTPResponse(connect(stack, flooded, asking.replace("HTTP/1.1", "HTTP/1.0"))))
            for _ in range(2)
        )
        whole.begin()
        assert NOTES_IN[format](whole.read()) == TABLE["note"].to_pylist()
        cut.begin()
        flooded.stop_service()
        with pytest.raises(IncompleteRead):
            cut.read()


@known_issue("slow-downloads-shut-out-other-viewers")
def test_downloads_that_are_read_slowly_hold_up_no_small_one():
    scope = {"type": "http", "http_version": "1.1", "asgi": {"spec_version": "2.4"}}

    async def story():
        turns = Turns()

        def download(pieces):
            response = Download(turns, lambda: (bytes(PIECE_BYTES) for _ in range(pieces)))
            return asyncio.create_task(response(scope, None, lambda _: asyncio.sleep(0.5)))

        slow = [download(1_000) for _ in range(AT_ONCE)]
        done, _ = await asyncio.wait([download(1)], timeout=4 * STALLED_S)
        assert not any(each.done() for each in slow)
        return done

    with ThreadPoolExecutor(1) as thread:
        promised(thread.submit(asyncio.run, story()).result(), "the small one still waits")
