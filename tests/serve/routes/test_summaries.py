"""A summary with columns of many types, as each kind of consumer gets it."""

import csv
import io
import json

import pyarrow.parquet as pq
import pytest

from tests.serve.summaries import Peaks
from tests.support.commands import meshjoin


@pytest.fixture
def peaks(flooded):
    peaks = Peaks(flooded)
    peaks.first, peaks.last = peaks.publish(is_complete=False), peaks.publish(is_complete=True)
    return peaks


def test_each_report_gives_the_whole_answer_and_says_what_is_in_doubt(peaks, client):
    watched = client.watch("peaks")
    first, last = next(watched), next(watched)
    assert [(r.kind, r.excluded, r.rows, r.provisional_rows) for r in (first, last)] == [
        ("summary", peaks.gauges[1:], 2, 1),
        ("summary", [], 2, 0),
    ]
    assert (client.latest("flood")[0].kind, client.query("peaks").size_ms) == ("listing", 30_000)
    firm, doubted = client.rows(first.report)
    assert (
        firm.items() >= {"peak": 9.0, "mean": 7.75, "heavy": True, "each": [9.0, 6.5], "ratio": "inf"}.items()
    )
    assert (firm["provisional"], doubted["provisional"], set(firm["pos"])) == (False, True, {"x", "y"})
    assert (doubted["peak"], doubted["node_latitude"], doubted["ratio"]) == (None, None, "nan")
    assert [row["peak"] for row in client.rows(last.report, scope="report")] == [9.0, 1.0]


def test_every_download_keeps_the_doubts(peaks, client):
    lines = list(csv.DictReader(io.StringIO(client.download(peaks.first, "csv").decode())))
    assert [(line["provisional"], json.loads(line["each"])) for line in lines] == [
        ("false", [9.0, 6.5]),
        ("true", [None]),
    ]
    table = pq.read_table(io.BytesIO(client.download(peaks.first, "parquet")))
    assert table["provisional"].to_pylist() == [False, True]
    assert json.loads(table.schema.metadata[b"report"])["excluded"] == peaks.gauges[1:]
    lacking, *rows = json.loads(client.download(peaks.first, "geojson"), parse_constant=pytest.fail)[
        "features"
    ]
    assert lacking["properties"]["excluded"]
    assert [(row["properties"]["provisional"], len(row["geometry"]["coordinates"])) for row in rows] == [
        (False, 2),
        (True, 1),
    ]


def test_the_command_says_that_a_revision_replaces_the_answer(peaks, flooded, monkeypatch):
    monkeypatch.setenv("MESHJOIN_TOKEN", flooded.access.viewer_token)
    options = "--after", "0", "--count", "2", "--rows", "--run", flooded.access.url
    first, _, _, doubted, second, *_ = meshjoin("query", "watch", "peaks", *options).stdout.splitlines()
    assert (
        "INCOMPLETE, 2 rows (1 provisional), missing" in first and f"leaving out {peaks.gauges[1]}" in first
    )
    assert doubted.split()[:2] == ["NULL", "NULL"]
    assert second.endswith("complete, 2 rows  (revision 1 replaces the answer)")


def test_a_gap_reaches_the_stream_the_downloads_and_the_command(flooded, client, monkeypatch):
    peaks = Peaks(flooded)
    number = peaks.publish(is_complete=False, has_gap=True)
    report = next(client.watch("peaks"))
    node, start_ms = peaks.gauges[1], report.window_start_ms
    gap = {"node": node, "start_ms": start_ms, "end_ms": start_ms + 5_000}
    gap |= {"start": "2026-03-01T22:05:00Z", "end": "2026-03-01T22:05:05Z"}
    assert (report.excluded, report.model_dump(mode="json")["gaps"], report.provisional_rows) == (
        [],
        [gap],
        1,
    )
    table = pq.read_table(io.BytesIO(client.download(number, "parquet")))
    assert json.loads(table.schema.metadata[b"report"])["gaps"] == [gap]
    lacking = json.loads(client.download(number, "geojson"))["features"][0]["properties"]
    assert (lacking["missing_node"], lacking["excluded"], lacking["gaps"]) == (node, False, [gap])
    monkeypatch.setenv("MESHJOIN_TOKEN", flooded.access.viewer_token)
    said = meshjoin("query", "watch", "peaks", "--after", "0", "--count", "1", "--run", flooded.access.url)
    assert f"leaving out {node} from 22:05:00 to 22:05:05" in said.stdout
