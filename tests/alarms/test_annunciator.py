"""Through the API, on a mesh in virtual time."""

import json
from contextlib import closing, contextmanager
from dataclasses import replace

import numpy as np
import pytest

from meshjoin.alarms.health import LOOK_EVERY_MS
from meshjoin.alarms.model import Channel, Rule
from meshjoin.alarms.records import Records
from meshjoin.base.errors import StoreError
from meshjoin.scenario.model import RULES_NAME, ScheduledQuery, Trace
from meshjoin.serve.alarm_client import AlarmClient
from meshjoin.serve.client import Client
from meshjoin.serve.errors import ApiError, Refused
from tests.alarms.test_cap import links_in, valid
from tests.serve.meshes import WARMUP_S, VirtualMesh, eventually, flood

BY_GAUGE = Rule(query="flood", place=["gauge"], value="mm", clear_after=2)
SUMMARY = "CREATE QUERY {} AS SELECT catchment, avg(mm) AS mm FROM rain {} WINDOW TUMBLING (SIZE 30 SECONDS)"


@contextmanager
def desk_of(mesh):
    with Client(mesh.access.url, mesh.access.administrator_token) as client:
        yield AlarmClient(client)


@pytest.fixture
def desk(mesh):
    with desk_of(mesh) as desk:
        yield desk


def play(mesh, seconds):
    """Half a minute at a time. Each time, it waits for the alarms to see the health and the reports."""
    records = Records(mesh.call(lambda base, _: base.store.database))

    def have_caught_up():
        last = mesh.call(lambda base, _: base.store.last_report)
        has_looked = any(w.start_ms + LOOK_EVERY_MS > mesh.now_ms for w in records.windows("silent_node"))
        return has_looked and all(
            saved.after_report >= last for saved in records.rules().values() if saved.rule
        )

    for _ in range(seconds // 30):
        mesh.advance(30 - mesh.now_ms // 1000 % 30)
        eventually(have_caught_up)


def flooded(mesh, desk):
    desk.put_rule("flood", BY_GAUGE)
    mesh.rain()
    play(mesh, WARMUP_S + 90)
    return desk.alarms(kind="query")


@pytest.mark.slow
def test_a_rule_shows_a_flood_that_is_under_way_by_name_and_on_the_map(mesh, desk):
    mesh.rain()
    play(mesh, WARMUP_S + 90)
    desk.put_rule("flood", BY_GAUGE)
    alarm = eventually(desk.alarms)[0]
    station = mesh.deployment.stations[alarm.place.key["gauge"]]
    assert (alarm.place.name, alarm.place.x, alarm.value) == (f"rain {station.node}", station.x, 25)
    assert alarm.place.catchment == f"catchment {station.static['catchment']}"
    links = links_in(mesh.http("GET", "/api/v1/cap").content)
    alert = valid(mesh.http("GET", links[0].removeprefix(mesh.access.url)).content)
    assert (len(links), alert("status")) == (len(desk.alarms()), "Exercise")
    assert alert("circle") == f"{alarm.place.latitude:.6f},{alarm.place.longitude:.6f} 0.2"


@pytest.mark.slow
def test_only_an_operator_acknowledges_and_only_an_administrator_sets_channels(mesh, desk, client, webhook):
    first, second, *_ = flooded(mesh, desk)
    asked = {"alarms": [first.id]}
    assert (
        mesh.http("POST", "/api/v1/alarms/acknowledge", mesh.access.viewer_token, json=asked).status_code
        == 403
    )
    with pytest.raises(ApiError, match="no alarm 999"):
        desk.acknowledge([second.id, 999])
    assert AlarmClient(client).acknowledge([first.id])[0].acknowledged_by == "operator"
    assert [alarm.id for alarm in desk.alarms() if alarm.acknowledged_by] == [first.id]

    channel = Channel(url=webhook.url, secret="s3cret")
    with pytest.raises(ApiError, match="needs an administrator"):
        AlarmClient(client).put_channel("duty", channel)
    desk.put_channel("duty", channel)
    eventually(lambda: [told for told in desk.history(second.id).told if told.delivered_ms])
    assert not desk.history(first.id).told
    shown = (
        mesh.http("GET", f"/api/v1/{path}", mesh.access.administrator_token) for path in ("channels", "audit")
    )
    logs = (path.read_text() for path in mesh.folder.glob("*.jsonl"))
    assert not any(
        "s3cret" in text for text in [*(answer.raise_for_status().text for answer in shown), *logs]
    )


def test_a_rule_that_does_not_fit_is_refused_with_the_reason(desk):
    for changes, reason in (
        ({"place": ["guage"]}, "did you mean gauge"),
        ({"query": "nope"}, "no query named"),
        ({"place": ["rain_ts"]}, "the time of a reading"),
    ):
        with pytest.raises(Refused, match=reason):
            desk.put_rule("flood", BY_GAUGE.model_copy(update=changes))
    with pytest.raises(Refused, match="built in"):
        desk.delete_rule("silent_node")


@pytest.mark.slow
def test_alarms_outlive_a_change_of_severity_or_of_the_query_but_not_of_the_place(mesh, desk, client):
    ids = {alarm.id for alarm in flooded(mesh, desk)}
    desk.put_rule("flood", BY_GAUGE.model_copy(update={"severity": "extreme"}))
    client.replace("flood", flood(mm=9))
    play(mesh, 240)
    assert {(a.id, a.severity, a.state) for a in desk.alarms("all")} == {
        (id_, "extreme", "active") for id_ in ids
    }
    desk.put_rule("flood", BY_GAUGE.model_copy(update={"place": ["probe"]}))
    assert {(alarm.id, alarm.state) for alarm in desk.alarms("ended")} == {(id_, "withdrawn") for id_ in ids}
    assert "probe" in eventually(desk.alarms)[0].place.key


@pytest.mark.slow
def test_pausing_a_query_clears_nothing_and_is_itself_an_alarm(mesh, desk, client):
    count = len(flooded(mesh, desk))
    client.pause("flood")
    play(mesh, 300)
    assert [alarm.state for alarm in desk.alarms(kind="query")] == count * ["unknown"]
    assert [(a.rule, a.place.name) for a in desk.alarms(kind="health")] == [("stopped_query", "rule flood")]
    assert desk.rules()[0].problem == "flood is paused"
    client.resume("flood")
    play(mesh, 240)
    assert [alarm.state for alarm in desk.alarms()] == count * ["active"]


@pytest.mark.slow
def test_a_provisional_row_raises_an_alarm_only_if_the_missing_node_cannot_remove_it(tmp_path):
    texts = {"wet": "WHERE mm > 8 GROUP BY catchment", "mean": "GROUP BY catchment HAVING avg(mm) > 8"}

    def in_one_catchment(scenario):
        stations = tuple(
            replace(s, static={**s.static, "catchment": 1}) for s in scenario.deployment.stations
        )
        queries = tuple(ScheduledQuery(name, SUMMARY.format(name, text)) for name, text in texts.items())
        return replace(scenario, deployment=replace(scenario.deployment, stations=stations), queries=queries)

    with closing(VirtualMesh(tmp_path, change=in_one_catchment)) as mesh, desk_of(mesh) as desk:
        for name in texts:
            desk.put_rule(name, Rule(query=name, place=["catchment"], value="mm"))
        play(mesh, WARMUP_S + 30)
        mesh.cut_off(next(s.node for s in mesh.deployment.stations if s.kind == "rain"), for_s=150)
        mesh.rain()
        play(mesh, 120)
        assert [(a.rule, a.place.name) for a in desk.alarms(kind="query")] == [("wet", "catchment 1")]
        play(mesh, 300)
        wet, mean = sorted(desk.alarms(kind="query"), key=lambda alarm: alarm.raised_ms)
        assert mean.since_ms == wet.since_ms


@pytest.mark.slow
def test_a_silent_node_is_an_alarm_until_it_is_heard_even_if_the_base_restarts(mesh, desk):
    node = flooded(mesh, desk)[0].place.nodes[0]
    mesh.cut_off(node, for_s=600)
    play(mesh, 270)
    [silent] = desk.alarms(kind="health")
    assert (silent.rule, silent.place.nodes) == ("silent_node", [node])
    mesh.strike_base("crash", 10)
    play(mesh, 270)
    assert [alarm.id for alarm in desk.alarms("all", kind="health")] == [silent.id]
    assert desk.history(silent.id).alarm.is_open
    play(mesh, 420)
    assert not desk.alarms(kind="health")


@pytest.mark.slow
def test_a_dead_sensor_and_a_weak_battery_are_alarms_and_a_place_with_no_data_does_not_clear(tmp_path):
    broken = {}

    def with_bad_hardware(scenario):
        stations = scenario.deployment.stations
        gauge, probe = (next(s for s in stations if s.kind == kind) for kind in ("rain", "soil"))
        broken.update(dead_sensor=[gauge.node], low_battery=[probe.node])
        kept = np.flatnonzero((trace := scenario.readings[gauge.node]).ts < 300_000)
        stations = tuple(
            replace(s, static={**s.static, "battery_j": 3000 if s is probe else None}) for s in stations
        )
        settings = replace(scenario.deployment.settings, must_last_season=False)
        return replace(
            scenario,
            deployment=replace(scenario.deployment, stations=stations, settings=settings),
            readings={**scenario.readings, gauge.node: Trace(trace.ts[kept], trace.values[kept])},
        )

    with closing(VirtualMesh(tmp_path, change=with_bad_hardware)) as mesh, desk_of(mesh) as desk:
        flooded(mesh, desk)
        play(mesh, 1_200)
        assert {alarm.rule: alarm.place.nodes for alarm in desk.alarms("all", kind="health")} == broken
        [blind] = [alarm for alarm in desk.alarms("all", kind="query") if alarm.state != "active"]
        assert (blind.state, blind.unknown_since_ms) == ("unknown", 300_000)
        assert blind.waiting_for == broken["dead_sensor"]


def test_a_channel_that_fails_is_an_alarm(mesh, desk, webhook):
    webhook.answer = lambda: 500
    desk.put_channel("duty", Channel(url=webhook.url))
    desk.try_channel("duty")
    eventually(lambda: desk.channels()[0].failure)
    play(mesh, 150)
    assert [alarm.place.name for alarm in desk.alarms(rule="failing_channel")] == ["channel duty"]
    assert (
        'meshjoin_alarms{kind="health",severity="severe",state="active"} 1'
        in mesh.http("GET", "/metrics").text
    )


@pytest.mark.slow
def test_a_commit_that_fails_loses_and_repeats_nothing(mesh, desk, monkeypatch):
    failures, save = [], Records._save_alarms

    def failing_twice(records, db, unsaved, numbers):
        save(records, db, unsaved, numbers)
        if unsaved.changes and len(failures) < 2:
            failures.append(len(unsaved.changes))
            raise StoreError("the disk is full")

    monkeypatch.setattr(Records, "_save_alarms", failing_twice)
    alarms = flooded(mesh, desk)
    assert len(failures) == 2
    assert sorted(event.alarm.key for event in desk.events()) == sorted({alarm.key for alarm in alarms})
    assert {alarm.since_ms for alarm in alarms} == {1000 * WARMUP_S}


@pytest.mark.slow
def test_declared_rules_come_back_after_a_wipe_with_new_ids_but_not_after_they_are_deleted(mesh, desk):
    (mesh.folder / RULES_NAME).write_text('[rules.flood]\nquery = "flood"\nplace = ["gauge"]')
    before = flooded(mesh, desk)
    mesh.strike_base("wipe", 10)
    play(mesh, 300)
    after = desk.alarms(kind="query")
    assert len(after) == len(before) and min(a.id for a in after) > max(a.id for a in before)
    desk.delete_rule("flood")
    mesh.strike_base("crash", 10)
    play(mesh, 60)
    assert {rule.kind for rule in desk.rules()} == {"health"}


@pytest.mark.slow
def test_the_stream_resumes_and_the_past_can_be_looked_at(mesh, desk):
    first = flooded(mesh, desk)[0]
    desk.withdraw(first.id, "a hose on the gauge")
    events = list(desk.events())
    text = mesh.http("GET", "/api/v1/alarm-stream?follow=false", headers={"Last-Event-ID": "1"}).text
    streamed = [
        json.loads(line.removeprefix("data: ")) for line in text.splitlines() if line.startswith("data")
    ]
    assert streamed == [event.model_dump() for event in events[1:]]

    def open_at(at_ms):
        return first.id in [alarm["id"] for alarm in mesh.http("GET", f"/api/v1/alarms?at_ms={at_ms}").json()]

    assert [open_at(ms) for ms in (first.raised_ms - 1, first.raised_ms, mesh.now_ms)] == [False, True, False]
