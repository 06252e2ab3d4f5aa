"""Exports through the API, the Python client and the command. Files are read back with other libraries."""

import io
import json
import os
import socket
import subprocess
import sys
from collections import Counter
from datetime import UTC, datetime, timedelta

import duckdb
import pandas as pd
import pytest
import shapely

from meshjoin.base.store.retention import expire
from meshjoin.client import IncompleteWindows, Mesh
from meshjoin.serve.access import LOOPBACK, reserve_port
from meshjoin.serve.data import runner
from meshjoin.serve.errors import ApiError, CutShort
from tests.serve.meshes import ORIGIN, eventually, flood

COLUMNS = ["gauge", "rain_ts", "mm", "probe", "soil_ts"]
PEAKS = (
    "CREATE QUERY peaks AS SELECT {} FROM rain WHERE mm > 90 GROUP BY ALL WINDOW TUMBLING (SIZE 30 SECONDS)"
)


def last_reports(client, query):
    return list({report.window_start_ms: report for report in client.reports(query)}.values())


def published(client, reports):
    return Counter(
        (report.window_start_ms, report.status, *(row[name] for name in COLUMNS))
        for report in reports
        for row in client.rows(report.report)
    )


def bag(frame, columns=("window_start", "window_status", *COLUMNS)):
    return Counter(map(tuple, frame[list(columns)].to_numpy().tolist()))


def test_each_format_has_the_last_revision_of_every_window(revised, analyst, tmp_path):
    expected = published(analyst, last_reports(analyst, "flood"))
    for format in ("csv", "parquet", "geojson"):
        analyst.save(tmp_path / f"rows.{format}", analyst.export("results", "FLOOD", format))
    features = json.loads((tmp_path / "rows.geojson").read_text())["features"]
    assert bag(pd.read_csv(tmp_path / "rows.csv")) == expected
    assert bag(duckdb.sql(f"FROM '{tmp_path}/rows.parquet'").df()) == expected
    assert bag(pd.DataFrame(feature["properties"] for feature in features)) == expected
    row, points = features[0]["properties"], shapely.from_geojson(json.dumps(features[0])).geoms
    assert [(p.x, p.y) for p in points] == [
        (row[f"{n}_longitude"], row[f"{n}_latitude"]) for n in ("gauge", "probe")
    ]

    cut_ms = revised[0].window_start_ms
    before, after = (
        analyst.results("flood", end=cut_ms),
        analyst.results("flood", start=ORIGIN.time_of(cut_ms)),
    )
    assert bag(before) + bag(after) == expected and len(before) and after["window_revision"][0] > 0
    assert after["window_start_utc"][0] == ORIGIN.time_of(cut_ms)


@pytest.mark.slow
def test_an_incomplete_window_is_never_left_out_or_passed_off_as_whole(flooded, client, analyst):
    client.submit(PEAKS.format("node, max(mm) AS window_rows"))
    flooded.advance(180)
    gauge = next(client.rows(client.latest("flood")[0].report))["gauge"]
    flooded.cut_off(gauge, for_s=600)
    flooded.advance(150)
    windows = analyst.windows("peaks")
    lacking = windows[windows["status"] == "incomplete"]
    assert 0 < len(lacking) < len(windows) and all(gauge in nodes for nodes in lacking["missing"])

    file = pd.read_csv(io.BytesIO(b"".join(analyst.export("results", "peaks", "csv"))))
    assert file["window_start"].tolist() == lacking["window_start"].tolist()
    assert set(file["window_status"]) == {"incomplete"} and set(file["window_rows"]) == {0}
    assert file[["node", "window_rows_", "provisional"]].isna().all(axis=None)
    with pytest.warns(IncompleteWindows, match=f"{len(lacking)} windows of peaks"):
        assert analyst.results("peaks").empty
    with pytest.warns(IncompleteWindows):
        assert bag(analyst.results("flood")) == published(analyst, last_reports(analyst, "flood"))


@pytest.mark.slow
def test_a_query_that_was_replaced_has_the_columns_of_both_its_texts(flooded, client, analyst):
    client.replace("flood", flood().replace("r.mm, ", "r.pos AS mm, s.saturation, "))
    flooded.advance(240)
    frame = analyst.results("flood")
    old, new = frame[frame["saturation"].isna()], frame[frame["saturation"].notna()]
    assert (
        set(old["mm"]) == {"25.0"} and set(new["saturation"]) == {99} and "x" in json.loads(new["mm"].iloc[0])
    )
    assert len(frame) == sum(report.total_rows for report in last_reports(analyst, "flood"))


@pytest.mark.slow
def test_readings_and_their_coverage_are_those_of_the_stations_pages(revised, flooded, analyst):
    gauges = [station.node for station in flooded.deployment.stations if station.kind == "rain"]
    pages = [analyst.station(node, 0) for node in gauges]
    rain, coverage = analyst.readings("rain"), analyst.coverage("rain")
    assert rain["ts"].is_monotonic_increasing and rain["ts_utc"][0] == ORIGIN.time_of(int(rain["ts"][0]))
    held = [(p.node, *reading) for p in pages for reading in zip(p.ts_ms, p.values["mm"], strict=True)]
    assert bag(rain, ["node", "ts", "mm"]) == Counter(held) and len(held) > 300
    spans = [(page.node, span.from_ms, span.to_ms, span.state) for page in pages for span in page.spans]
    assert bag(coverage, ["node", "span_start", "span_end", "state"]) == Counter(spans)
    recent = analyst.readings("rain", start=timedelta(minutes=2), nodes=gauges[:1])
    assert recent["ts"].tolist() == [ts for ts in pages[0].ts_ms if ts >= flooded.now_ms - 120_000]
    assert list(analyst.readings("soil", end=datetime(2001, 1, 1, tzinfo=UTC))) == [
        *("node", "ts", "saturation", "ts_utc", "node_latitude", "node_longitude")
    ]
    for mistake, reason in (
        (("rian",), "did you mean rain"),
        (("rain", None, None, [0]), "does not measure"),
    ):
        with pytest.raises(ApiError, match=reason):
            analyst.readings(*mistake)


@pytest.mark.slow
def test_the_command_writes_a_file_and_says_what_it_lacks(flooded, analyst, tmp_path):
    def export(*arguments):
        command = [sys.executable, "-m", "meshjoin.cli.main", "export", *arguments]
        where = {"MESHJOIN_RUN": flooded.access.url, "MESHJOIN_TOKEN": flooded.access.viewer_token}
        return subprocess.run(command, env=os.environ | where, capture_output=True, text=True, check=False)

    reports = last_reports(analyst, "flood")
    ran = export("results", "flood", "--from", "-1h", "--out", tmp_path / "flood.parquet")
    assert (ran.returncode, ran.stderr) == (0, f"{len(reports)} windows, of which 0 are incomplete.\n")
    assert len(pd.read_parquet(tmp_path / "flood.parquet")) == sum(report.total_rows for report in reports)
    ran = export("readings", "soil")
    assert (
        len(pd.read_csv(io.StringIO(ran.stdout))) == len(analyst.readings("soil"))
        and "% measured" in ran.stderr
    )
    assert export("results", "nothing", "--out", tmp_path / "no.csv").returncode == 2
    assert not list(tmp_path.glob("no.*"))


@pytest.mark.slow
def test_an_export_that_fails_half_way_cannot_pass_for_a_whole_one(flooded, analyst, tmp_path):
    hiding = "UPDATE answers SET report = -report WHERE abs(report) = (SELECT max(abs(report)) FROM answers)"
    with flooded.client() as client:
        client.submit(
            "CREATE QUERY q AS SELECT node, max(mm) FROM rain GROUP BY 1 WINDOW TUMBLING (SIZE 30 SECONDS)"
        )
    flooded.advance(240)
    with flooded.call(lambda base, _: base.store.database).write() as db:
        db.exec_driver_sql(hiding)
    with pytest.raises(CutShort):
        analyst.save(tmp_path / "q.csv", analyst.export("results", "q", "csv"))
    assert not list(tmp_path.glob("q.*"))
    with pytest.raises(ApiError, match="its log has the details"):
        analyst.results("q")
    with flooded.call(lambda base, _: base.store.database).write() as db:
        db.exec_driver_sql(hiding)
    assert len(analyst.results("q"))


@pytest.mark.slow
def test_what_retention_has_removed_is_refused_and_no_longer_called_measured(flooded, analyst):
    flooded.advance(600)
    assert "measured" in {
        span.state for span in analyst.station(analyst.readings("rain")["node"][0], 0, 600_000).spans
    }
    flooded.call(lambda base, _: expire(base.store, 600_000, 600_000))
    for export in (analyst.readings, analyst.coverage):
        with pytest.raises(ApiError, match="retention has removed"):
            export("rain", start=0)
    with pytest.raises(ApiError, match="retention has removed"):
        analyst.results("flood", start=0)
    assert bag(analyst.results("flood")) == published(analyst, last_reports(analyst, "flood"))
    rain = analyst.readings("rain")
    [before, after] = analyst.station(rain["node"][0], 0, 800_000).spans
    assert (before.state, after.state) == ("unknown", "measured") and 500_000 < before.to_ms <= rain["ts"][0]


@pytest.mark.slow
def test_only_a_few_run_at_once_and_one_whose_client_has_gone_is_stopped(flooded, analyst, monkeypatch):
    endless = "import os\nwhile True: os.write(1, bytes(1000))"
    path, address = "/api/v1/export/readings/rain", (flooded.access.host, flooded.access.port)
    request = (
        f"GET {path} HTTP/1.1\r\nHost: base\r\nAuthorization: Bearer {flooded.access.viewer_token}\r\n\r\n"
    )
    with monkeypatch.context() as patched:
        patched.setattr(runner, "COMMAND", (sys.executable, "-c", endless))
        readers = [socket.create_connection(address) for _ in range(runner.MOST_JOBS)]
        for reader in readers:
            reader.sendall(request.encode())
            assert reader.recv(12) == b"HTTP/1.1 200"
    assert flooded.http("GET", path).status_code == 429
    before = analyst.latest()[0].report
    flooded.advance(60)
    assert analyst.latest()[0].report > before
    for reader in readers:
        reader.close()
    eventually(lambda: flooded.http("GET", path).status_code == 200)


@pytest.mark.slow
def test_a_client_goes_on_to_the_next_base_that_answers(flooded):
    with reserve_port(LOOPBACK, 0) as standby:
        urls = [f"http://{LOOPBACK}:{standby.getsockname()[1]}", flooded.access.url]
        for use in (lambda c: c.pause("flood"), lambda c: next(c.watch()), lambda c: len(c.readings("rain"))):
            with Mesh(urls, flooded.access.operator_token) as client:
                assert use(client)
