"""An export's span, digits, file and patience, and the place that a watch starts from."""

import os
from datetime import UTC, datetime

import httpx
import pytest

from meshjoin.cli.export import _save
from meshjoin.scenario.model import Origin
from meshjoin.serve.client import Client
from meshjoin.serve.exports.fews import pi_xml
from meshjoin.serve.exports.results import ResultsExport
from meshjoin.serve.moments import moment_ms
from meshjoin.serve.results import Results
from tests.support.exporting import MINUTE, TOTALS, cells, exported, rewrite, series, valley
from tests.support.mesh import summary

BEGAN = datetime(2026, 3, 1, tzinfo=UTC)


@pytest.mark.parametrize(
    ("seconds", "began"), [(10_800_120, BEGAN), (100_000_000, BEGAN), (20_260_701, None)]
)
def test_seconds_go_on_beyond_the_116th_day(seconds, began):
    assert moment_ms(str(seconds), 0, began, any_date=True) == 1000 * seconds


@pytest.mark.parametrize("digits", ["20260701", "1780120111030"])
def test_digits_alone_never_pass_for_a_date(digits):
    with pytest.raises(ValueError, match="seconds"):
        moment_ms(digits, 0, BEGAN, any_date=True)


def test_a_column_of_integers_and_doubles_is_text_only_if_a_double_would_change_one():
    mesh = valley("SELECT count(*) + 9007199254740987 AS n FROM rain WHERE node = 1")
    for at_s, item in (250, "avg(mm) / 2"), (310, "count(*)"):
        rewrite(mesh, at_s, f"SELECT {item} AS n FROM rain WHERE node = 1")
    mesh.run_to(600)
    assert cells(exported(mesh, 360, 480), "n") == [("9007199254740993",), ("0.5",)]
    assert "9007199254740993" in " ".join(series(mesh, exported(mesh, 360, 480), by="type").values())
    assert cells(exported(mesh, 420, 540), "n") == [(0.5,), (6,)]


@pytest.mark.parametrize("mode", [0o600, 0o666])
def test_a_file_that_is_replaced_keeps_its_permissions(tmp_path, mode):
    (out := tmp_path / "out.csv").touch()
    out.chmod(mode)
    os.chown(out, -1, group := max([os.getgid(), *os.getgroups()]) if os.geteuid() else 1)
    _save(iter([b"rows"]), out)
    assert (out.read_bytes(), out.stat().st_mode & 0o777, out.stat().st_gid) == (b"rows", mode, group)


@pytest.mark.parametrize("call", [Client.export_readings, Client.export_results])
@pytest.mark.parametrize("name", ["rain", "stream"])
def test_among_several_bases_an_export_may_take_a_minute_to_begin(monkeypatch, call, name):
    def slow_base(_, request):
        if "healthz" not in request.url.path and request.extensions["timeout"]["read"] < 60:
            raise httpx.ReadTimeout("still gathering")
        return httpx.Response(200, content=b"rows")

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", slow_base)
    with Client("http://127.0.0.1:1,http://127.0.0.1:2", "token") as mesh:
        mesh._http.auth = None
        assert b"".join(call(mesh, name)) == b"rows"


def test_a_dropped_window_is_unreported_though_shorter_ones_have_begun_before_its_end():
    mesh = valley(window="TUMBLING (SIZE 5 MINUTES)")
    (catalog_api := mesh.run_to(700).base.catalog_api).drop(700_000, "q")
    assert catalog_api.submit(700_000, summary("q", TOTALS, MINUTE), at_once=True).admitted
    rows = cells(exported(mesh.run_to(1_000), 540, 900), "window_start_ms", "window_end_ms", "window_status")
    assert sorted(set(rows)) == [
        (300_000, 600_000, "complete"),
        (600_000, 900_000, "unreported"),
        (780_000, 840_000, "complete"),
        (840_000, 900_000, "complete"),
    ]


def test_what_is_computed_from_readings_is_no_part_of_a_place():
    items = "upper(station) AS code, sum(mm) AS total, sum(mm) > 20 AS flood"
    mesh = valley(f"SELECT {items}, if(total > 20, 'high', 'low') AS word FROM rain GROUP BY station")
    mesh.run_to(360).measure([1], rain=9)
    assert series(mesh.run_to(500), exported(mesh, 300, 420)) == {"MILL": "6.0 54.0", "WEIR": "12.0 12.0"}


def test_a_series_by_station_has_its_position():
    mesh = valley("SELECT station, sum(mm) AS total FROM rain GROUP BY station").run_to(400)
    results = Results(mesh.archive, mesh.base.deployment, Origin(54, -2, BEGAN), "run")
    export = ResultsExport(results, mesh.archive.queries(), 300_000, 360_000)
    longitude, latitude = results.position_at(180, 0)
    assert f"<lat>{latitude}</lat><lon>{longitude}</lon>".encode() in b"".join(pi_xml(results, export, ()))
