"""Alarms in a deployment of real processes."""

from contextlib import closing

from meshjoin.serve.client import Client
from tests.support.commands import meshjoin
from tests.support.deployments import commands, once, ports
from tests.support.receivers import Webhook
from tests.support.served import LiveMesh


def test_receivers_outlast_a_change_of_the_fleet_and_a_retired_gauge_gives_no_all_clear(tmp_path):
    scenario, folder = tmp_path / "scenario", tmp_path / "base"
    options = "--preset=demo", "--nodes=15", "--queries=2", "--weather=steady", "--duration-s=40000"
    assert meshjoin("scenario", "new", scenario, *options).returncode == 0
    assert meshjoin("init", folder, "--scenario", scenario, "--clock", "emulated", *ports()).returncode == 0
    with commands(tmp_path / "log") as start, Client.for_run(folder) as client, closing(Webhook()) as hook:
        start("serve", folder)
        start("emulate", scenario, "--base", folder, "--speed", 30)
        gone = once(client.alarms)[0]
        assert gone.rule == "flood_warning" and " gauge " in gone.name
        assert b"<status>Exercise<" in LiveMesh(folder).http("GET", "/api/v1/cap").content

        raised = client.alarm_history(gone.alarm)[0]
        client.change_fleet({"do": "move", "node": gone.nodes[0], "x": 11, "y": 12})
        assert raised.alarm.latitude and client.alarm_history(gone.alarm)[0] == raised

        client.change_fleet({"do": "retire", "node": gone.nodes[0]})
        once(lambda: any("no longer reads" in (each.unknown_because or "") for each in client.alarms()))
        client.set_receiver("hook", "webhook", hook.url)
        told = [event["change"] for event in once(lambda: hook.events) if event["alarm"]["id"] == gone.id]
        assert (told[0], told[-1]) == ("raised", "unknown")


def test_a_change_of_the_fleet_names_the_new_gauge_that_an_alarm_cannot_watch(tmp_path):
    scenario, folder = tmp_path / "scenario", tmp_path / "base"
    assert meshjoin("scenario", "new", scenario, "--preset=demo", "--nodes=15", "--queries=1").returncode == 0
    assert meshjoin("init", folder, "--scenario", scenario, "--clock", "emulated", *ports()).returncode == 0
    sql = """CREATE QUERY over AS SELECT node FROM rain JOIN limits USING (node) WHERE mm > most
    GROUP BY node WINDOW TUMBLING (SIZE 5 MINUTES)"""
    with commands(tmp_path / "log") as start, Client.for_run(folder) as client:
        start("serve", folder)
        start("emulate", scenario, "--base", folder, "--speed", 30)
        gauges = [each.node for each in once(client.deployment).stations if each.kind == "rain"]
        client.load_table("limits", "node,most\n" + "".join(f"{node},8\n" for node in gauges))
        assert "cannot watch" not in (client.set_alarm("over", sql=sql, place=["node"]).warning or "")
        change = client.change_fleet({"do": "replace", "node": gauges[0], "by": 99})
        assert "over cannot watch node 99" in change.warning
