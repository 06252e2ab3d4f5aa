"""Exports against what the sensors measured, and against the reports."""

import csv
import io
import json
import os
import re
import subprocess
import sys
from concurrent.futures import Future
from contextlib import ExitStack, closing
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from http.client import HTTPResponse
from pathlib import Path
from xml.etree import ElementTree

import httpx
import pyarrow.parquet as pq
import pytest

from meshjoin.base.retention import Keeping
from meshjoin.emulator.board import MESHJOIN
from meshjoin.scenario.model import Fault, ScheduledQuery, Trace
from meshjoin.serve.errors import NotFound, Refused, Unreachable
from meshjoin.serve.exports.readings import ReadingsExport
from meshjoin.serve.processes.line import Line
from meshjoin.serve.processes.worker import _Host
from meshjoin.serve.questions import Asking
from meshjoin.serve.results import Results
from meshjoin.store.errors import Removed
from tests.support.commands import meshjoin
from tests.support.fleet import change
from tests.support.mesh import line_of
from tests.support.served import ORIGIN, VirtualMesh
from tests.support.sockets import connect

PI = {"": "http://www.wldelft.nl/fews/PI"}
NAMES = ['=HYPERLINK("x")', "Pont-y-pŵl, <Weir> & \x01", "+4412", "@home", "-3", "two\nlines"]
MINUTES = "WINDOW TUMBLING (SIZE 1 MINUTE)"
QUERIES = {
    "every": f"SELECT node, ts, mm FROM rain {MINUTES}",
    "totals": f"SELECT node, name, sum(mm) AS total, max(mm) AS peak FROM rain GROUP BY node, name {MINUTES}",
    "areas": f"SELECT catchment, sum(mm) AS total FROM rain GROUP BY catchment {MINUTES}",
}


class Basin(VirtualMesh):
    """One gauge is away for a while, one goes for good, and the sensor of a third stops for five minutes."""

    def __init__(self, folder, back_ms=None):
        self._back_ms = back_ms
        super().__init__(folder, change=self._changed)

    def _changed(self, scenario):
        stations = scenario.deployment.stations
        self.gauges = [each.node for each in stations if each.kind == "rain"]
        self.probe = next(each.node for each in stations if each.kind == "soil")
        self.away, self.gone, self.stuck = self.gauges[:3]
        self.names = dict(zip(self.gauges, NAMES, strict=False))
        named = tuple(replace(s, static={**s.static, "name": self.names.get(s.node)}) for s in stations)
        trace = scenario.readings[self.stuck]
        taken = (trace.ts < 400_000) | (trace.ts >= 700_000)
        self.traces = {**scenario.readings, self.stuck: Trace(trace.ts[taken], trace.values[taken])}
        queries = [ScheduledQuery(name, f"CREATE QUERY {name} AS {sql}") for name, sql in QUERIES.items()]
        return replace(
            scenario,
            deployment=replace(scenario.deployment, stations=named),
            readings=self.traces,
            queries=(*scenario.queries, *queries),
            faults=(
                Fault(300_000, 500_000, "partition", (self.away,)),
                Fault(930_000, self._back_ms, "partition", (self.gone,)),
            ),
        )


@pytest.fixture(scope="module")
def basin(tmp_path_factory):
    with closing(Basin(tmp_path_factory.mktemp("basin"))) as basin:
        basin.advance(1_219)
        yield basin


@pytest.fixture
def client(basin):
    with basin.client() as client:
        yield client


def rows_of(export, *what, **options):
    return pq.read_table(io.BytesIO(b"".join(export(*what, format="parquet", **options)))).to_pylist()


def series_of(pieces):
    return {
        (each.findtext("header/locationId", "", PI), each.findtext("header/parameterId", "", PI)): each
        for each in ElementTree.fromstring(b"".join(pieces)).findall("series", PI)
    }


def spans_of(rows, node, *statuses):
    spans = []
    for row in (row for row in rows if row["node"] == node and row["status"] in statuses):
        start_ms = spans.pop()[0] if spans and spans[-1][1] == row["ts"] else row["ts"]
        spans.append((start_ms, row["until_ts"]))
    return spans


def assert_accounted_for(basin, rows, nodes, column, start_ms, end_ms):
    assert (order := [(row["ts"], row["node"]) for row in rows]) == sorted(set(order))
    for node in nodes:
        trace, lacking = basin.traces[node], spans_of(rows, node, "unknown", "removed")
        assert [(r["ts"], r[column]) for r in rows if (r["node"], r["status"]) == (node, "measured")] == [
            (ts, Decimal(value) / 10)
            for ts, (value,) in zip(trace.ts.tolist(), trace.values.tolist(), strict=True)
            if start_ms <= ts < end_ms and not any(first <= ts < last for first, last in lacking)
        ]
    assert all(row[column] is None for row in rows if row["status"] != "measured")


@pytest.mark.parametrize("slice_bytes", [2 << 20, 40])
def test_each_reading_is_there_or_in_a_span_that_is_said_to_be_unknown(
    basin, client, monkeypatch, slice_bytes
):
    monkeypatch.setattr("meshjoin.serve.exports.readings.SLICE_BYTES", slice_bytes)
    rows = rows_of(client.export_readings, "Rain", 200_000)
    assert_accounted_for(basin, rows, basin.gauges, "mm", 200_000, basin.now_ms)
    assert spans_of(rows, basin.away, "unknown") == [(1_200_000, basin.now_ms)]
    assert spans_of(rows, basin.gone, "unknown") == [(900_000, basin.now_ms)]
    [(start_ms, end_ms)] = spans_of(rows, basin.stuck, "no reading")
    assert abs(start_ms - 400_000) <= 20_000 and 0 <= end_ms - 700_000 <= 10_000
    assert {row["node"] for row in rows if row["status"] == "no reading"} == {basin.stuck}
    assert all((r["time"], r["name"]) == (ORIGIN.time_of(r["ts"]), basin.names.get(r["node"])) for r in rows)


def test_readings_that_stayed_at_home_are_unknown_until_a_question_fetches_them(tmp_path):
    with closing(Basin(tmp_path)) as basin, basin.client() as client:
        basin.advance(400)
        [row] = rows_of(client.export_readings, "soil", 300_000, 360_000, nodes=[basin.probe])
        assert (row["status"], row["ts"], row["until_ts"]) == ("unknown", 300_000, 360_000)
        client.ask(Asking(sql="SELECT * EXCLUDE (pos) FROM soil", from_ms=300_000, to_ms=360_000))
        basin.advance(120)
        rows = rows_of(client.export_readings, "soil", 300_000, 360_000, nodes=[basin.probe])
        assert {row["status"] for row in rows} == {"measured"}
        assert_accounted_for(basin, rows, [basin.probe], "saturation", 300_000, 360_000)


def test_results_are_each_windows_latest_revision_and_every_window_has_a_row(basin, client, monkeypatch):
    monkeypatch.setattr("meshjoin.serve.exports.results.TABLE_ROWS", 7)
    for name in "totals", "every", "flood":
        latest = {report.window_start_ms: report for report in client.reports(name)}
        before, *rows = rows_of(
            client.export_results, name, end=max(r.window_end_ms for r in latest.values())
        )
        assert (before["window_status"], before["window_end_ms"]) == ("unreported", 180_000)
        assert [row["report"] for row in rows] == [
            report.report for report in latest.values() for _ in range(report.total_rows or 1)
        ]
        for report in latest.values():
            own = [row for row in rows if row["report"] == report.report]
            assert {(r["window_status"], r["window_rows"], r["missing_nodes"]) for r in own} == {
                (report.status, report.total_rows, len(report.missing))
            }
            whole = pq.read_table(io.BytesIO(client.download(report.report, "parquet")))
            own = [{column: row[column] for column in whole.column_names} for row in own]
            assert own == (whole.to_pylist() or [dict.fromkeys(whole.column_names)])
        assert any(report.revision for report in latest.values())
        assert rows[-1]["window_status"] == "incomplete"


def test_spans_that_adjoin_share_no_window_however_their_times_are_written(client):
    middle = ORIGIN.start + timedelta(minutes=10)
    whole = rows_of(client.export_results, "totals", "2020-01-01", "0:15:00")
    assert whole == [
        *rows_of(client.export_results, "totals", end=middle),
        *rows_of(client.export_results, "totals", "2026-03-02T03:40+05:30", 900_000),
    ]


def test_an_export_does_not_end_at_the_time_that_its_process_last_heard(tmp_path, monkeypatch):
    hear = _Host.hear
    monkeypatch.setattr(_Host, "hear", lambda host, news: hear(host, news._replace(now_ms=0)))
    with closing(Basin(tmp_path)) as basin, basin.client() as client:
        basin.advance(320)
        *_, report = client.reports("totals")
        rows = rows_of(client.export_results, "totals", report.window_start_ms, report.window_end_ms)
        assert {row["report"] for row in rows} == {report.report}
        assert rows_of(client.export_readings, "soil")[-1]["until_ts"] == basin.now_ms


def test_while_the_base_does_not_answer_only_the_past_is_exported(tmp_path, monkeypatch):
    ask = Line.ask
    monkeypatch.setattr(Line, "ask", lambda line, *what: Future() if what == ("time",) else ask(line, *what))
    monkeypatch.setattr("meshjoin.serve.routes.exports.ASKING_THE_TIME_S", 0)
    with closing(Basin(tmp_path)) as basin:
        basin.advance(320)
        answers = [basin.http("GET", f"/api/v1/readings/rain?to_ms={ms}") for ms in (250_000, 400_000)]
        assert [each.status_code for each in answers] == [200, 503]


def test_a_pause_a_new_text_and_retention_all_show(tmp_path):
    with closing(Basin(tmp_path, back_ms=960_000)) as basin, basin.client() as client:
        basin.advance(260)
        client.pause("areas")
        client.resume("areas")
        basin.advance(300)
        client.replace(
            "areas", f"CREATE QUERY areas AS SELECT count(*) AS total, 7 AS revision FROM rain {MINUTES}"
        )
        basin.advance(300)
        rows = rows_of(client.export_results, "areas", 180_000, 840_000)
        [paused] = [row for row in rows if row["window_status"] != "complete"]
        assert (paused["window_start_ms"], paused["window_end_ms"]) == (240_000, 420_000)
        assert (paused["window_status"], paused["total"]) == ("unreported", None)
        for row in rows[0], rows[-1]:
            assert float(row["total"]) == float(next(client.rows(row["report"]))["total"])
        assert [rows[-1].get(each) for each in ("total_1", "catchment", "revision", "revision_1")] == [
            None,
            None,
            0,
            7,
        ]
        basin.advance(1_200)
        while basin.call(lambda base, now_ms: base.retention.step(now_ms, Keeping(1_300_000))):
            pass
        first, *rest = rows_of(client.export_results, "totals")
        assert (first["window_status"], first["window_end_ms"]) == ("removed", rest[0]["window_start_ms"])
        rows = rows_of(client.export_readings, "rain")
        [(start_ms, end_ms)] = spans_of(rows, basin.away, "removed")
        assert start_ms == 0 < end_ms <= basin.now_ms - 1_300_000
        assert_accounted_for(basin, rows, basin.gauges, "mm", 0, basin.now_ms)


def test_a_node_is_where_it_stood_at_the_time_and_is_not_missed_once_it_has_left_the_fleet():
    mesh = line_of("base", "rain", "rain", seconds=1_200).with_software(
        replace(MESHJOIN, base="tests.support.wired:Wired")
    )
    mesh.running(f"CREATE QUERY q AS {QUERIES['every']}")
    change(mesh.run_to(400), lambda edits: (edits.retire(2), edits.move(1, (90, 30))))
    results = Results(mesh.run_to(900).archive, mesh.deployment, None, "run")
    export = ReadingsExport(results, mesh.deployment.settings.tables["rain"], (), 300_000, 900_000)
    rows = [row for table in export.tables() for row in table.to_pylist()]
    assert {(row["ts"] >= 400_000, row["y"]) for row in rows if row["node"] == 1} == {(False, 0), (True, 30)}
    assert all(end_ms <= 400_000 for _, end_ms in spans_of(rows, 2, "unknown", "no reading"))
    assert {(row["node"], row["time"]) for row in rows} == {(1, None), (2, None)}


@pytest.mark.parametrize(("subject", "name"), [("readings", "rain"), ("results", "totals")])
def test_all_formats_have_the_same_rows_and_text_stays_text(basin, client, subject, name):
    export, value = getattr(client, f"export_{subject}"), "mm" if name == "rain" else "total"
    rows = rows_of(export, name)
    plain, features = (json.loads(b"".join(export(name, format=each))) for each in ("json", "geojson"))
    cells = list(csv.DictReader(io.StringIO(b"".join(export(name)).decode())))
    stations = {each.node: each for each in basin.deployment.stations}
    for row, item, feature, line in zip(rows, plain, features["features"], cells, strict=True):
        assert feature["properties"].items() <= item.items()
        assert item[value] == (None if row[value] is None else float(row[value]))
        assert line[value] == ("" if row[value] is None else str(row[value]))
        assert item["name"] == row["name"]
        assert line["name"] == "'" * (str(row["name"])[0] in "=+-@") + (row["name"] or "")
        if station := stations.get(row["node"]):
            there = ORIGIN.lat_lon_of(station.x, station.y)[::-1]
            assert feature["geometry"] == {"type": "Point", "coordinates": pytest.approx(there, abs=1e-6)}
    assert json.loads(b"".join(export(name, 5, 5, format="json"))) == rows_of(export, name, 5, 5) == []


def test_the_manuals_urls_for_grafana_give_its_series(basin):
    page = (Path(__file__).parents[2] / "docs" / "exports.md").read_text("utf-8")
    filled = {"https://BASE": basin.access.url, "QUERY": "totals", "TABLE": "rain", "STATION": "@home"}
    for name, time_ms in ("from", 300_000), ("to", 420_000):
        filled[f"${{__{name}:date:iso}}"] = (
            f"{ORIGIN.time_of(time_ms).astimezone(UTC):%Y-%m-%dT%H:%M:%S}.000Z"
        )
    headers, answers = {"Authorization": f"Bearer {basin.access.viewer_token}"}, []
    for url in re.findall(r"https://BASE/\S+", page):
        for blank, value in filled.items():
            url = url.replace(blank, value)
        answers.append(httpx.get(url, headers=headers, trust_env=False).json())
    totals, readings = answers
    totals = {row["window_end"]: row["total"] for row in totals if row["node_name"] == "@home"}
    assert list(map(datetime.fromisoformat, totals)) == [ORIGIN.time_of(360_000), ORIGIN.time_of(420_000)]
    assert len(readings) == 12 and sum(row["mm"] for row in readings) == pytest.approx(sum(totals.values()))


def test_a_reports_own_csv_keeps_text_as_text_too(client):
    first = next(client.reports("totals"))
    assert b'"\'=HYPERLINK(""x"")"' in client.download(first.report, "csv")


def test_a_pi_file_has_a_missing_value_where_readings_are_unknown(basin, client):
    series = series_of(client.export_readings("rain", 200_000, stations=NAMES[1], format="pi-xml"))
    assert list(series) == [(f"node{basin.gone}", "mm")]
    [(header, *events, last)] = series.values()
    assert " ".join(each.tag.split("}")[1] for each in header) == (
        "type locationId parameterId timeStep startDate endDate missVal stationName lat lon units"
    )
    assert header.findtext("stationName", "", PI) == "Pont-y-pŵl, <Weir> & \ufffd"
    assert last.attrib == {"date": "2026-03-01", "time": "22:15:00", "value": "NaN", "flag": "9"}
    rows = rows_of(client.export_readings, "rain", 200_000, nodes=[basin.gone])
    assert [
        (datetime.fromisoformat(f"{e.get('date')}T{e.get('time')}Z"), Decimal(e.get("value"))) for e in events
    ] == [(row["time"].replace(microsecond=0), row["mm"]) for row in rows[:-1]]


def test_a_pi_file_flags_each_total_that_is_provisional_or_absent(basin, client):
    flags = set()
    for name, key, prefix in ("totals", "node", "node"), ("areas", "catchment", ""):
        rows = rows_of(client.export_results, name)
        by_event = {(f"{prefix}{row[key]}", f"{row['window_end']:%T}"): row for row in rows}
        for (place, column), (header, *events) in series_of(
            client.export_results(name, format="pi-xml")
        ).items():
            assert header[0].text == {"total": "accumulative", "peak": "instantaneous"}[column]
            assert len(events) == len({row["window_end"] for row in rows})
            for event in events:
                row = by_event.get((place, event.get("time")))
                expected = (str(row[column]), "6" if row["provisional"] else "0") if row else ("NaN", "9")
                assert (event.get("value"), event.get("flag")) == expected
                flags.add(event.get("flag"))
    assert flags == {"0", "6", "9"}


def test_what_cannot_be_exported_is_refused_with_its_reason(basin, client):
    for error, reason, pieces in (
        (NotFound, "did you mean rain", client.export_readings("rian")),
        (NotFound, "no node .* that measures rain", client.export_readings("rain", nodes=[basin.probe])),
        (NotFound, "no station Mill", client.export_readings("rain", stations=["Mill"])),
        (NotFound, "no query called", client.export_results("nothing")),
        (Refused, "yesterday is none of", client.export_results("totals", "yesterday")),
        (Refused, "ends before it starts", client.export_results("totals", "-1m", "-2m")),
        (Refused, "several rows for one place", client.export_results("every", format="pi-xml")),
        (Refused, "has no column", client.export_results("totals", place=["x"], format="pi-xml")),
    ):
        with pytest.raises(error, match=reason):
            next(pieces)


def test_a_file_that_is_made_twice_for_a_proxy_is_the_same_though_readings_arrive(tmp_path, monkeypatch):
    tables = ReadingsExport.tables

    def and_then_time_passes(export):
        yield from tables(export)
        basin.advance(200)

    with closing(Basin(tmp_path)) as basin, basin.client() as client, ExitStack() as stack:
        basin.advance(450)
        expected = b"".join(client.export_readings("rain"))
        monkeypatch.setattr(ReadingsExport, "tables", and_then_time_passes)
        asking = (
            f"GET /api/v1/readings/rain HTTP/1.0\r\nAuthorization: Bearer {basin.access.viewer_token}\r\n\r\n"
        )
        (answer := HTTPResponse(connect(stack, basin, asking))).begin()
        assert answer.read() == expected


def test_the_command_saves_a_whole_file_or_none(basin, client, tmp_path, monkeypatch):
    monkeypatch.setenv("MESHJOIN_TOKEN", basin.access.viewer_token)
    command = "export", "readings", "rain", "--from", "-10m", "--run", basin.access.url, "--out"
    out = tmp_path / "rain.parquet"
    assert meshjoin(*command, out).returncode == 0
    assert pq.read_table(out).to_pylist() == rows_of(client.export_readings, "rain", "-10m")
    tables, whole = ReadingsExport.tables, out.read_bytes()

    def cut_short(export):
        yield from tables(export)
        raise Removed("meanwhile")

    monkeypatch.setattr(ReadingsExport, "tables", cut_short)
    with pytest.raises(Unreachable):
        list(client.export_readings("rain"))
    assert meshjoin(*command, out).returncode == 3
    assert list(tmp_path.iterdir()) == [out] and out.read_bytes() == whole


@pytest.mark.slow
def test_the_client_gives_data_frames(basin):
    apart = Path(sys.prefix, "apart")
    if not apart.exists() and os.environ.get("CI") != "true":
        pytest.skip("pandas is not installed: make test-all")
    script = f"""
from meshjoin.serve.client import Client
mesh = Client({basin.access.url!r}, {basin.access.viewer_token!r})
rain = mesh.readings("rain", "0:03:00", "0:15:00", nodes=[{basin.away}])
totals = mesh.results("totals", "0:03:00", "0:15:00").query("node == {basin.away}")
by_minute = rain.resample("1min", on="time").mm.sum().round(1)
assert by_minute.to_dict() == totals.set_index("window_start").total.to_dict()
print(len(by_minute), rain.mm.dtype, rain.time.dt.tz, totals.node.dtype)
"""
    env = os.environ | {"PYTHONPATH": str(apart)}
    ran = subprocess.run([sys.executable, "-c", script], env=env, capture_output=True, text=True)
    assert ran.stdout == "12 float64 UTC Int64\n", ran.stderr
