"""The documented views, read with each database's own driver, against what the API has published."""

import os
import re
import sqlite3
import subprocess
import sys
from collections import Counter
from contextlib import closing
from dataclasses import replace
from pathlib import Path

import psycopg
import pytest

from meshjoin.mirror import follower
from meshjoin.mirror.follower import ForeignMirror, Mirror
from tests import postgres
from tests.serve.data.test_exports import last_reports, published
from tests.serve.meshes import ORIGIN, eventually

PEAKS = "CREATE QUERY Peaks AS SELECT node, {} FROM rain GROUP BY ALL WINDOW TUMBLING (SIZE 30 SECONDS)"


@pytest.fixture(params=["sqlite", "postgresql"])
def location(request, tmp_path):
    return str(tmp_path / "mirror.sqlite") if request.param == "sqlite" else postgres.new_database()


def ask(location, sql):
    with closing((psycopg if "://" in location else sqlite3).connect(location)) as db:
        return db.execute(sql).fetchall()


def update(client, location, **options):
    with closing(Mirror(client, location, **options)) as mirror:
        mirror.catch_up()


def check_against_the_api(client, location):
    reports = last_reports(client, "flood")
    windows = (
        "SELECT window_start, status, total_rows, revision FROM windows WHERE query = 'flood' ORDER BY time"
    )
    assert ask(location, windows) == [
        (r.window_start_ms, r.status, r.total_rows, r.revision) for r in reports
    ]
    missing = ask(location, "SELECT window_start, node, cause FROM missing_nodes WHERE query = 'flood'")
    assert sorted(missing) == [(r.window_start_ms, m.node, m.cause) for r in reports for m in r.missing]
    rows = "SELECT window_start, window_status, gauge, rain_ts, mm, probe, soil_ts FROM results_flood"
    assert Counter(ask(location, rows)) == published(client, reports)
    [example] = re.findall("```sql(.*?)```", (Path(__file__).parents[3] / "docs/data.md").read_text(), re.S)
    charted = ask(location, example.replace("flash_flood", "flood"))
    assert [row[1:3] for row in charted] == [(r.status, 25 if r.total_rows else None) for r in reports]
    rain = client.readings("rain")[["node", "ts", "mm"]].to_numpy().tolist()
    assert ask(location, "SELECT node, ts, mm FROM readings_rain ORDER BY time, node") == list(
        map(tuple, rain)
    )
    return missing


@pytest.mark.slow
def test_the_views_follow_revisions_late_readings_and_a_restored_base(flooded, client, analyst, location):
    flooded.cut_off(next(client.rows(client.latest()[0].report))["gauge"], for_s=180)
    flooded.advance(150)
    update(analyst, location)
    update(analyst, location, listings=["flood"])
    assert check_against_the_api(analyst, location)
    flooded.advance(600)
    update(analyst, location, listings=["flood"])
    assert not check_against_the_api(analyst, location)
    flooded.strike_base("rollback", 20)
    flooded.advance(700)
    update(analyst, location, listings=["flood"])
    check_against_the_api(analyst, location)

    [(time, ts, x)] = ask(
        location, "SELECT time, ts, x FROM readings_rain JOIN stations USING (node) LIMIT 1"
    )
    assert (time.timestamp() if "://" in location else time) == pytest.approx(
        ORIGIN.time_of(ts).timestamp(), abs=1e-4
    )
    assert isinstance(x, int) and ask(
        location, "SELECT count(*) FROM progress WHERE caught_up IS NOT NULL"
    ) == [(1,)]
    update(analyst, location, listings=["flood"], keep_days=300 / 86_400)
    for sql in (
        "min(ts) FROM readings_soil",
        "min(window_end) FROM windows",
        "min(window_end) FROM results_flood",
    ):
        assert 0 <= ask(location, f"SELECT {sql}")[0][0] - (flooded.now_ms - 300_000) <= 30_000


@pytest.mark.slow
def test_a_view_only_gains_columns_when_its_query_is_replaced(flooded, client, analyst, location):
    client.submit(PEAKS.format('max(mm) AS peak, 7 AS "time", \'%:\' AS "100% :odd"'))
    flooded.advance(200)
    update(analyst, location)
    client.replace("Peaks", PEAKS.format("'high' AS peak, count(*) AS n"))
    flooded.advance(240)
    update(analyst, location)
    rows = ask(
        location,
        'SELECT DISTINCT peak, time_, "100% :odd", peak_, n FROM results_peaks WHERE NOT provisional',
    )
    assert set(rows) == {(25, 7, "%:", None, None), (None, None, None, "high", 3)}
    with pytest.raises(Exception, match="results_flood"):
        ask(location, "SELECT * FROM results_flood")


@pytest.mark.slow
def test_it_loses_nothing_when_it_is_stopped_half_way_and_mirrors_only_one_mesh(
    flooded, analyst, location, monkeypatch
):
    monkeypatch.setattr(follower, "REPORTS_AT_ONCE", 2)
    fourth, download = list(analyst.reports())[3].report, analyst.download
    with monkeypatch.context() as patched, pytest.raises(ZeroDivisionError):
        patched.setattr(analyst, "download", lambda n, format: download(n, format) if n != fourth else 1 / 0)
        update(analyst, location, listings=["flood"])
    assert ask(location, "SELECT count(*) FROM windows") == [(2,)]
    update(analyst, location, listings=["flood"])
    check_against_the_api(analyst, location)

    flooded.stop_service()
    flooded.access = replace(flooded.access, run_id="another")
    flooded.start_service()
    for taken in (location, str(flooded.store)):
        with pytest.raises(ForeignMirror):
            update(analyst, taken)


@pytest.mark.slow
def test_the_command_waits_for_a_base_that_has_crashed(flooded, analyst, tmp_path):
    location, said = str(tmp_path / "mirror.sqlite"), tmp_path / "said"
    command = [
        sys.executable,
        "-m",
        "meshjoin.cli.main",
        "mirror",
        "--to",
        location,
        "--rows=flood",
        "--every=0.1",
    ]
    where = {"MESHJOIN_RUN": flooded.access.url, "MESHJOIN_TOKEN": flooded.access.viewer_token}
    with said.open("w") as file, subprocess.Popen(command, env=os.environ | where, stderr=file) as process:
        try:
            eventually(lambda: "up to date" in said.read_text())
            flooded.stop_service()
            eventually(lambda: "Waiting" in said.read_text())
            flooded.start_service()
            flooded.strike_base("crash", 20)
            flooded.advance(120)
            now_s = ORIGIN.time_of(flooded.now_ms).timestamp()
            eventually(lambda: ask(location, "SELECT caught_up FROM progress") == [(now_s,)])
        finally:
            process.kill()
    check_against_the_api(analyst, location)
