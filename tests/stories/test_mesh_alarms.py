"""The mesh's own alarms clear only on proof of health, and nothing begins their waits anew."""

import pytest

from meshjoin.alarms import records
from meshjoin.alarms.exercises import Exercises
from meshjoin.alarms.model import Choice
from meshjoin.gateway import messages as g
from meshjoin.gateway.remote import RemoteGateway
from meshjoin.service.base_loop import BaseLoop
from meshjoin.service.clock import WallClock
from tests.support.mesh import DRY, FLASH_FLOOD, STORM, columns_of, deployment_of, query, summary

GAUGE, GATEWAY = 2, 4


def story(mesh, rule):
    return [each.change for each in mesh.archive.read(records.events) if each.alarm.rule == rule]


def test_a_gateway_that_stays_away_is_an_alarm_until_it_works_though_the_base_restarts():
    mesh = columns_of("base", "relay", "rain soil", "gateway", seconds=1_200).running(FLASH_FLOOD)
    mesh.fault("crash", GATEWAY, for_s=500)
    [alarm] = mesh.run_to(340).archive.read(records.open_alarms)
    assert (alarm.rule, alarm.name, alarm.severity) == ("mesh.lost_gateway", "gateway 4", "severe")
    for at_s in 400, 499, 530:
        mesh.run_to(at_s).fault("crash", 0, for_s=10)
    assert story(mesh.run_to(735), "mesh.lost_gateway") == ["raised"]
    assert story(mesh.run_to(770), "mesh.lost_gateway") == ["raised", "cleared"]


def test_a_gateway_that_only_pings_is_not_connected():
    gateway = RemoteGateway(deployment_of("base", "rain").settings, 0, b"", lambda: None)
    state = g.State(0, False, False, 0, 0, 0, 0, 0, False, 0, 0, ())
    gateway.on_hello(0, g.Hello(g.VERSION, 1, 0, 1, 0, 0, b""))
    gateway.on_message(0, state, None)
    gateway.take_messages(100_000)
    assert gateway.is_connected, "it was the base that stalled"
    for now_ms in range(100_000, 131_000, 500):
        gateway.take_messages(now_ms)
    assert not gateway.is_connected and not gateway.is_soliciting
    gateway.on_message(131_000, state, None)
    assert gateway.is_connected


@pytest.mark.parametrize("how", ["rebuilt", "restarted"])
@pytest.mark.parametrize(
    "sql, every_s, due_s", [(FLASH_FLOOD, 120, 600), (None, 3_000, 9_000)], ids=["", "unneeded"]
)
def test_a_dead_node_is_an_alarm_in_time_however_often_the_base_begins_anew(how, sql, every_s, due_s):
    mesh = columns_of("base", "relay", "rain soil", seconds=10_000).running(*filter(None, [sql]))
    mesh.fault("crash", GAUGE)
    for at_s in range(240 + every_s, 240 + due_s, every_s):
        mesh.run_to(at_s)
        if how == "rebuilt":
            mesh.base.rebuild(mesh.simulation.now_ms)
        else:
            mesh.fault("crash", 0, for_s=5)
    assert story(mesh.run_to(240 + due_s), "mesh.silent_node") == ["raised"]


def test_so_is_a_failing_receiver_though_no_base_lives_for_a_whole_round():
    mesh = columns_of("base", "relay", "rain soil", seconds=1_000).running(FLASH_FLOOD).run_to(600)
    receivers = mesh.base.alarms.receivers
    receivers.note(
        receivers.put(600_000, "duty", "http://127.0.0.1/", Choice(kind="webhook")), failure="away"
    )
    for at_s in range(607, 720, 20):
        mesh.run_to(at_s).fault("crash", 0, for_s=6)
        assert at_s > 660 or not story(mesh, "mesh.failing_receiver")
    assert story(mesh.run_to(725), "mesh.failing_receiver") == ["raised"]


def test_a_dormant_node_that_is_cut_off_for_a_moment_is_no_alarm():
    mesh = columns_of("base", "relay", "rain soil", seconds=2_000).running(query())
    mesh.run_to(1_200).fault("partition", 2, 3, for_s=100)
    assert not story(mesh.run_to(2_000), "mesh.silent_node")


@pytest.mark.parametrize("is_emulated", [True, False])
def test_on_the_wall_clock_it_is_the_gateway_that_says_what_is_an_exercise(tmp_path, is_emulated):
    mesh = columns_of("base", "rain").running()
    loop = BaseLoop(mesh.deployment, tmp_path)
    loop._base, loop._clock = mesh.base, WallClock(0)
    [gateway] = loop._connect(lambda _: b"", lambda: None).members.values()
    gateway.on_message(90_000, g.Emulated(60_000) if is_emulated else g.Ping(), None)
    loop._note_exercises()
    mesh.base.alarms.exercises.save()
    stored = Exercises(mesh.base.store)
    stored.is_all = mesh.base.alarms.exercises.is_all
    assert [stored.touch(ms, ms + 30_000) for ms in (0, 60_000, 120_000)] == [False, is_emulated, False]


def test_a_dormant_probes_dead_sensor_shows_until_it_reads_though_the_base_begins_anew():
    def health():
        return mesh.base.catalog_api.status(mesh.simulation.now_ms)["nodes"][-1]["sensor"]

    mesh = (
        columns_of("base", "relay", "rain soil", seconds=8_000)
        .not_sampling(3, 400, 5_000)
        .running(FLASH_FLOOD)
    )
    mesh.run_to(4_000)
    assert health() == "no readings"
    mesh.base.rebuild(mesh.simulation.now_ms)
    mesh.run_to(4_300)
    assert health() == "no readings"
    mesh.run_to(7_700)
    assert health() == "ok"


def with_slow_gauge(period_s, *stopped_s):
    mesh = columns_of("base", "relay", "rain", seconds=3_600).sampling_every(1000 * period_s, "rain")
    return mesh.not_sampling(GAUGE, *stopped_s).running(summary("wet", "SELECT node FROM rain WHERE mm > 8"))


def test_a_dead_sensor_does_not_show_as_ok_after_its_node_was_cut_off():
    mesh = with_slow_gauge(60, 600, 1_500)
    mesh.run_to(1_000).fault("partition", GAUGE, for_s=90)
    for at_s in range(1_010, 1_500, 30):
        assert mesh.run_to(at_s).status()["nodes"][-1]["sensor"] == "no readings"
    assert mesh.run_to(1_600).status()["nodes"][-1]["sensor"] == "ok"
    assert story(mesh, "mesh.dead_sensor") == ["raised", "cleared"]


@pytest.mark.parametrize("how", ["crash", "rebuild"])
@pytest.mark.parametrize("until_s, told", [(9_000, ["raised"]), (2_000, [])], ids=["dead", "revived"])
def test_a_base_that_begins_anew_goes_on_counting_a_sensors_skipped_samples(how, until_s, told):
    mesh = with_slow_gauge(300, 1_400, until_s)  # the third was due at 2,100 s
    for at_s in 1_700, 1_950:
        mesh.run_to(at_s)
        if how == "crash":
            mesh.fault("crash", 0, for_s=10)
        else:
            mesh.base.rebuild(mesh.simulation.now_ms)
    assert story(mesh.run_to(2_090), "mesh.dead_sensor") == []
    assert story(mesh.run_to(2_350), "mesh.dead_sensor") == told
    mesh.run_to(2_380).fault("crash", 0, for_s=10)
    assert story(mesh.run_to(3_000), "mesh.dead_sensor") == told


def test_a_nodes_word_that_it_has_read_lately_does_not_clear_a_sensor_that_has_died_since():
    mesh = with_slow_gauge(300, 1_400, 9_000)
    assert story(mesh.run_to(2_250), "mesh.dead_sensor") == ["raised"]
    mesh.fault("crash", 0, for_s=10)
    assert story(mesh.run_to(2_500), "mesh.dead_sensor") == ["raised"]
    assert mesh.status()["nodes"][-1]["sensor"] == "no readings"


def test_a_repaired_sensor_is_cleared_though_its_node_sends_only_statuses():
    mesh = columns_of("base", "relay", "rain soil", seconds=9_000).not_sampling(3, 900, 3_000)
    mesh.running(FLASH_FLOOD).run_to(600).measure(**STORM)
    assert story(mesh.run_to(1_500), "mesh.dead_sensor") == ["raised"]
    mesh.measure(**DRY)
    assert story(mesh.run_to(8_000), "mesh.dead_sensor") == ["raised", "cleared"]
