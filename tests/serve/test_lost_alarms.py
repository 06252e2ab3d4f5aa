"""A base whose store has gone back pages nobody twice, leaves no alert firing, and waits until it knows."""

from contextlib import closing, suppress

import httpx
import pytest

from meshjoin.alarms import told
from meshjoin.serve import backend
from meshjoin.serve.behind import BEHIND_HEADER
from meshjoin.serve.callouts import alertmanager
from meshjoin.store.restored import MAY_LACK_FLEET
from tests.support.alerts import let_couriers_look, seconds_until_quiet
from tests.support.floods import Floods
from tests.support.receivers import Alertmanager, Webhook
from tests.support.served import eventually


@pytest.fixture
def mesh(tmp_path, monkeypatch):
    with closing(Floods(tmp_path, monkeypatch)) as mesh:
        yield mesh


def lose_alarms(mesh, is_journalled=True):
    def lose(base, now_ms):
        kept = base.store.read(told.Told.of)
        for table in "alarms", "alarm_events", "alarm_windows", "alarm_floods":
            base.store.write(f"DELETE FROM {table}", [])
        base.store.begin_epoch(now_ms)
        if is_journalled:
            told.put_back(base.store, base.alarms.receivers, *kept)

    mesh.call(lose)
    mesh.windows.clear()
    mesh.restart()


@pytest.mark.parametrize("again", ["wxww", "wxwwww"])
def test_an_open_alarm_stays_answered_while_its_windows_come_again_and_then_clears(mesh, again):
    mesh.live("wxw")
    mesh.api.acknowledge(mesh.api.alarms()[0].alarm, user="ada")
    mesh.live("w")
    before = mesh.story()
    lose_alarms(mesh)
    mesh.live(f"{again}..")
    mesh.report(3, "a")
    assert mesh.story() == [*before, "cleared extreme"]


@pytest.mark.parametrize("flood", ["xxa", "wxxxww"])
def test_so_does_one_that_was_answered_when_a_long_peak_was_over(mesh, flood):
    mesh.live(flood)
    mesh.api.acknowledge(mesh.api.alarms()[0].alarm, user="ada")
    before = mesh.story()
    lose_alarms(mesh)
    mesh.live(flood + flood[-1])
    assert mesh.story() == before and [each.state for each in mesh.api.alarms()] == ["acknowledged"]
    mesh.live("x")
    assert mesh.story() == [*before, "escalated extreme"]


def test_but_it_asks_again_if_the_flood_gets_worse(mesh):
    mesh.live("ww")
    mesh.api.acknowledge(mesh.api.alarms()[0].alarm, user="ada")
    lose_alarms(mesh)
    mesh.live("wwx")
    assert mesh.story() == ["raised warning", "acknowledged warning", "escalated extreme"]


def test_a_finished_flood_that_is_heard_of_late_does_not_escalate_a_later_shower(mesh):
    mesh.live("xx..")
    lose_alarms(mesh)
    mesh.live("?????a")
    for window, letter in enumerate("xx..."):
        mesh.report(window, letter)
    assert mesh.story() == ["raised extreme", "cleared extreme", "raised advisory"]


def test_the_alert_of_an_alarm_that_no_gateway_heard_of_ends_in_minutes(mesh, tmp_path, monkeypatch):
    monkeypatch.setattr(alertmanager, "LEAST_PAGING_S", 0)
    with closing(Alertmanager(tmp_path)) as manager:
        eventually(lambda: manager.firing("wet") == [])
        mesh.api.set_receiver("pager", "alertmanager", manager.url)
        mesh.live("w")
        mesh.deliver()
        lose_alarms(mesh, is_journalled=False)
        assert 330 < seconds_until_quiet(mesh, manager, "wet") <= 380


def test_a_base_that_knows_it_is_behind_calls_nobody_and_passes_nothing_off_as_current(mesh, monkeypatch):
    def set_behind(is_behind):
        mesh.call(
            lambda base, _: (base.store.put_state(MAY_LACK_FLEET, is_behind), base.doubt_fleet(is_behind))
        )

    def answers(_):
        with suppress(httpx.TransportError):
            return mesh.http("GET", "/healthz")

    monkeypatch.setattr(backend, "DIALLING_S", 0)
    with closing(Webhook()) as hook:
        mesh.api.set_receiver("duty", "webhook", hook.url, digest_s=0)
        mesh.stop_service()
        mesh.live("x")
        set_behind(True)
        with monkeypatch.context() as patch:
            patch.setattr(type(mesh), "is_up", answers)
            mesh.start_service()
        eventually(lambda: mesh.http("GET", "/healthz").json()["status"] == "behind")
        for path in "queries", "queries/nothing", "tables", "alarms", "cap", "marks", "latest":
            assert mesh.http("GET", f"/api/v1/{path}").status_code == 409, path
        for path in "status", "reports":
            assert (answer := mesh.http("GET", f"/api/v1/{path}")).is_success and answer.headers[
                BEHIND_HEADER
            ]
        calls = mesh.calls
        eventually(lambda: mesh.calls > calls + 10)
        assert not hook.tries
        set_behind(False)
        eventually(lambda: hook.events and mesh.is_up())
        assert mesh.api.alarms() and BEHIND_HEADER not in mesh.http("GET", "/api/v1/status").headers


@pytest.mark.parametrize("again", ["???w", "???ww", "????w"])
def test_an_answered_alarm_asks_nobody_again_if_its_lost_windows_come_late(mesh, again):
    mesh.live("www")
    mesh.api.acknowledge(mesh.api.alarms()[0].alarm, user="ada")
    before = mesh.story()
    lose_alarms(mesh)
    mesh.live(again)
    assert mesh.story() == before
    for window in range(again.count("?")):
        mesh.report(window, "w")
    assert mesh.story() == before and [each.state for each in mesh.api.alarms()] == ["acknowledged"]


@pytest.mark.parametrize(("later", "told"), [("www???x", "extreme"), ("www...w", "warning")])
def test_but_it_does_if_they_show_a_worse_flood_or_another(mesh, later, told):
    mesh.live("www")
    mesh.api.acknowledge(mesh.api.alarms()[0].alarm, user="ada")
    before = mesh.story()
    lose_alarms(mesh)
    mesh.live("??????" + later[-1])
    for window, letter in enumerate(later[:-1]):
        mesh.report(window, letter)
    assert mesh.story() == [*before, f"escalated {told}"]


def test_a_copy_that_hears_no_node_ends_no_alert_of_the_real_base(mesh, tmp_path, monkeypatch):
    monkeypatch.setattr(alertmanager, "LEAST_PAGING_S", 0)
    with closing(Alertmanager(tmp_path)) as manager:
        eventually(lambda: manager.firing("wet") == [])
        mesh.api.set_receiver("pager", "alertmanager", manager.url, rules=["wet"])
        labels = {"alertname": "wet", "alarm": f"{mesh.api.deployment().run_id}-999999"}
        alert = {"labels": labels, "endsAt": "2999-01-01T00:00:00Z"}
        httpx.post(f"{manager.url}/api/v2/alerts", json=[alert], trust_env=False).raise_for_status()
        mesh.cut_off(0, for_s=500)
        mesh.advance(10)
        lose_alarms(mesh, is_journalled=False)
        for _ in range(2):
            let_couriers_look()
            mesh.advance(200)
        let_couriers_look()
        assert manager.firing("wet")
        assert seconds_until_quiet(mesh, manager, "wet") <= 380
