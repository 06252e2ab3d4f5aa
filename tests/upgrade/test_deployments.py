"""A deployment that an earlier release really ran goes on, and so does its backup."""

import json

import duckdb
import pytest

from tests.support.commands import meshjoin
from tests.support.releases import (
    DESK,
    DURATION_S,
    KILLED_MS,
    WATCH,
    Deployed,
    has_all_of,
    unpack,
    unpack_state,
)

PAIRS = """SELECT r.node, s.node, r.ts, r.mm::DOUBLE, s.wet::DOUBLE
FROM read_parquet($folder || '/rain.parquet') r JOIN read_parquet($folder || '/soil.parquet') s
ON s.node = r.node + 1 WHERE r.mm > 8 AND s.wet > 8 AND r.ts // 60000 = $minute AND s.ts // 60000 = $minute"""


@pytest.mark.parametrize("commit", ["8add9a9", "b00b891", "a52fd72", "66b8218", "cdc81c1", "9ef89c6"])
@pytest.mark.parametrize("name", ["site", "restored"])
def test_it_has_all_that_it_had_served_and_completes_its_open_windows_from_the_old_flash(
    tmp_path, name, commit
):
    unpack(commit, tmp_path)
    then = json.loads((tmp_path / "site.json").read_text())
    if name == "restored":
        assert meshjoin("restore", tmp_path / "site.zip", tmp_path / name).returncode == 0
    with Deployed(tmp_path, name, speed=20) as site:
        site.wait(1000 * (DURATION_S + 60))
        now = site.everything()
        assert name == "restored" or site.call("GET", "/identity", then["ada"])["role"] == "viewer"
    assert len(then["reports"]) > 50 and has_all_of(now["reports"][: len(then["reports"])], then["reports"])
    assert {path: now["rows"][path] for path in then["rows"]} == then["rows"]
    assert has_all_of(now["tables"], then["tables"]) and has_all_of(now["questions"], then["questions"])
    texts = [[(q["query_id"], q["sql"], q["state"]) for q in each["queries"]] for each in (then, now)]
    assert texts[0] == texts[1]
    for end_ms, was_open in (KILLED_MS - 60_000, True), (1000 * DURATION_S, False):
        reports = [r for r in now["reports"] if (r["query"], r["window_end_ms"]) == ("pairs", end_ms)]
        assert reports[-1]["status"] == "complete" and reports[-1]["report"] > then["reports"][-1]["report"]
        assert (reports[0]["report"] <= then["reports"][-1]["report"]) == was_open
        rows = [tuple(row[:5]) for row in now["rows"][f"/reports/{reports[-1]['report']}/rows"]]
        asked = {"folder": str(tmp_path / "scenario" / "readings"), "minute": end_ms // 60_000 - 1}
        assert sorted(rows) == sorted(duckdb.execute(PAIRS, asked).fetchall()) != []


@pytest.mark.parametrize("commit", ["a52fd72", "66b8218", "cdc81c1", "9ef89c6"])
@pytest.mark.parametrize("name", ["site", "restored"])
def test_it_keeps_its_alarms_its_fleet_and_what_its_receivers_have_yet_to_take(tmp_path, name, commit):
    unpack(commit, tmp_path)
    served = json.loads((tmp_path / "site.json").read_text())
    if name == "restored":
        assert meshjoin("restore", tmp_path / "site.zip", tmp_path / name).returncode == 0
    with Deployed(tmp_path, name, speed=20) as site:
        site.wait(KILLED_MS)
        then, now = served["watch"], {path: site.get(f"/{path}") for path in WATCH}
        assert name == "restored" or site.call("GET", "/identity", served["bob"])["role"] == "operator"
    for path in "alarm-rules", "fleet/changes", "map-layers":
        assert then[path] and has_all_of(now[path], then[path])
    for event in then["alarm-events"] if commit == "66b8218" else ():
        del event["alarm"]["mildest_severity"]  # a working value that it let out, and no document had
    assert has_all_of(now["alarm-events"][: len(then["alarm-events"])], then["alarm-events"])
    lasting = "id", "place", "state", "acknowledged_by", "shelved_until_ms"
    alarms = [
        [[alarm[key] for key in lasting] for alarm in each["alarms"] + each["alarms/ended"]]
        for each in (then, now)
    ]
    assert {state for _, _, state, *_ in alarms[0]} == {"raised", "acknowledged", "shelved", "withdrawn"}
    assert all(alarm in alarms[1] for alarm in alarms[0])
    for before, after in zip(then["receivers"], now["receivers"], strict=True):
        assert after["name"] == before["name"] and after["waiting"] >= before["waiting"] >= 7


def archived(folder, table):
    return set(duckdb.execute("FROM read_parquet(?)", [f"{folder}/archive/{table}/*.parquet"]).fetchall())


@pytest.mark.parametrize("name", ["site", "restored"])
def test_it_keeps_its_marks_its_archives_its_alarm_over_reports_and_its_thefts(tmp_path, name):
    unpack_state("9ef89c6-desk", tmp_path)
    then = json.loads((tmp_path / "site.json").read_text())
    rows = {table: archived(tmp_path / "site", table) for table in ("rain", "soil-1m")}
    if name == "restored":
        assert meshjoin("restore", tmp_path / "since.zip", tmp_path / name).returncode == 0
    with Deployed(tmp_path, name, speed=20) as site:
        site.wait(1000 * (DURATION_S + 60))
        now = site.everything() | {path: site.get(f"/{path}") for path in DESK}
    assert has_all_of(now["reports"][: len(then["reports"])], then["reports"])
    assert {path: now["rows"][path] for path in then["rows"]} == then["rows"]
    assert any(each["query"] == "wettest" for each in now["reports"][len(then["reports"]) :])
    assert len(then["marks"]) == 3 and has_all_of(now["marks"], then["marks"])
    assert now["fleet/keys"]["stolen"] == [4] and now["fleet/keys"]["serial"] == 1
    for path, keys in ("archives", ("table", "every_ms", "step_ms", "start_ms")), ("alarms", ("id", "state")):
        before, after = ([[each[key] for key in keys] for each in served[path]] for served in (then, now))
        assert before and all(each in after for each in before)
    assert all(rows.values()) and rows["rain"] < archived(tmp_path / name, "rain")
    assert rows["soil-1m"] <= archived(tmp_path / name, "soil-1m")
