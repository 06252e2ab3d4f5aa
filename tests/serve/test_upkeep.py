"""What clients see of a store that lets the past go."""

import json
from datetime import UTC, datetime, timedelta
from unittest.mock import Mock

import pytest

from meshjoin.base.retention import Keeping
from meshjoin.deployment import DAY_MS
from meshjoin.serve import upkeep
from meshjoin.serve.errors import Gone
from meshjoin.serve.logs import AUDIT_NAME, Audit
from meshjoin.service.config import Config
from meshjoin.store.errors import NotActive
from meshjoin.store.tables import Floor
from tests.support.commands import meshjoin
from tests.support.deployments import showers
from tests.support.served import WARMUP_S, eventually, flood, scrape


def test_a_request_below_the_floor_gets_410_and_no_other_notices(flooded, client, monkeypatch):
    client.submit(flood("brief"))
    flooded.advance(240)
    client.drop("brief")
    flooded.advance(1_800)
    reports, [brief] = list(client.reports()), client.latest("brief")
    kept = [each for each in reports if each.reported_at_ms >= reports[-1].reported_at_ms - 900_000]
    monkeypatch.setattr(upkeep, "EVERY_S", 0.05)
    flooded.stop_service()
    flooded.start_service(keep_ms=900_000)
    eventually(lambda: list(client.reports()) == kept)
    old, floor = reports[0].report, kept[0].follows
    for is_restarted in False, True:
        for path in f"reports/{floor}", f"reports/{old}/rows", f"reports?after={old}", f"stream?after={old}":
            answer = flooded.http("GET", f"/api/v1/{path}")
            assert answer.status_code == 410 and f"up to {floor} " in answer.json()["reason"], is_restarted
        with pytest.raises(Gone):
            next(client.watch("flood", after=old))
        assert next(client.watch(after=floor)) == next(client.watch()) == kept[0]
        assert client.latest(limit=1_000) == kept and client.query("brief").latest is None
        assert list(client.reports("brief", after=brief.report)) == client.latest("brief") == []
        assert flooded.http("GET", f"/api/v1/stream?query=brief&after={brief.report}&follow=false").is_success
        assert client.status().windows == len(reports) and scrape(flooded)
        flooded.strike_base("crash", 1)


def test_an_alarms_history_stays_whole_until_its_end_is_old(mesh, client):
    def remove_what_is_old():
        while mesh.call(lambda base, now_ms: base.retention.step(now_ms, Keeping(600_000))):
            pass

    client.set_alarm("flood", place=["gauge"])
    mesh.rain(WARMUP_S + 1_500)
    mesh.advance(WARMUP_S + 1_700)
    number = client.ended_alarms()[-1].alarm
    raised, *_ = history = client.alarm_history(number)
    remove_what_is_old()
    assert client.alarm_history(number) == history
    assert f",{raised.id}," in mesh.http("GET", "/api/v1/cap").text, "the all-clear must say what it clears"
    mesh.advance(1_800)
    remove_what_is_old()
    assert mesh.http("GET", f"/api/v1/alarms/{number}/history").status_code == 404
    assert mesh.http("GET", f"/api/v1/alarm-events?after={number}").status_code == 410


def test_the_audit_log_is_kept_for_as_long(tmp_path):
    now = datetime.now(UTC)
    lines = [json.dumps({"time": (now - timedelta(days)).isoformat(), "event": days}) for days in (9, 6, 4)]
    (tmp_path / AUDIT_NAME).write_text("".join(f"{line}\n" for line in lines))
    (audit := Audit(tmp_path)).remove_before(now - timedelta(5))
    audit.record("new")
    assert [json.loads(line)["event"] for line in (tmp_path / AUDIT_NAME).read_text().splitlines()] == [
        4,
        "new",
    ]


@pytest.mark.parametrize(("floor_days", "kept"), [(0, [9, 6, 4]), (5, [4])])
def test_the_machines_clock_alone_takes_no_line_from_the_audit_log(tmp_path, floor_days, kept):
    """It has leapt, or an old backup is being read. The base believes neither, so its floor stays."""
    now = datetime.now(UTC)
    lines = [json.dumps({"time": (now - timedelta(days)).isoformat(), "event": days}) for days in (9, 6, 4)]
    (path := tmp_path / AUDIT_NAME).write_text("".join(f"{line}\n" for line in lines))
    backend, stop = Mock(), Mock()
    backend.archive.floor.return_value = Floor(windows_ms=floor_days * DAY_MS)
    backend.host.deployment.settings.time_of = lambda ms: now + timedelta(-10, milliseconds=ms)
    stop.wait.side_effect = [False, True]
    upkeep.keep_up(backend, None, Audit(tmp_path), 2 * DAY_MS, stop)
    assert [json.loads(line)["event"] for line in path.read_text().splitlines()] == kept


def test_a_base_has_its_first_turn_as_soon_as_it_is_active_and_hears_the_mesh(tmp_path):
    backend, stop = Mock(), Mock()
    backend.host.deployment.settings.time_of.return_value = None
    backend.host.call.side_effect = [NotActive("this base is a standby"), 0, 1_000, False]
    stop.wait.side_effect = [False, False, False, True]
    upkeep.keep_up(backend, None, Audit(tmp_path), 2 * DAY_MS, stop)
    assert [call.args[0] for call in stop.wait.call_args_list] == [2, 2, 2, 60]


def test_only_a_deployment_whose_settings_say_so_removes_anything(tmp_path):
    made = meshjoin("init", tmp_path / "site", "--scenario", showers(tmp_path / "scenario", hours=1).folder)
    assert "keeps all its results" in made.stdout
    path = tmp_path / "site" / "service.toml"
    assert Config.load(path).keep_days is None
    path.write_text(path.read_text().replace("# keep_days", "keep_days"))
    assert Config.load(path).keep_days == 400
