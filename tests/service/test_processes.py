"""`serve` and `emulate` as real processes, seen through a client."""

import os
import re
import signal
from dataclasses import replace
from datetime import UTC, datetime, timedelta

import pyarrow.parquet as pq
import pytest

from meshjoin.deployment import Station
from meshjoin.emulator.log_entries import encode, entries
from meshjoin.scenario.model import Fault, Trace
from meshjoin.scenario.write import write_scenario
from meshjoin.serve.access import Access, Role
from meshjoin.serve.client import Client
from meshjoin.serve.errors import ApiError
from meshjoin.service.config import Api, Config, Gateways
from meshjoin.service.folder import Folder
from tests.support.cable import Cable
from tests.support.commands import meshjoin
from tests.support.deployments import PATIENCE_S, commands, free_port, once, ports, showers
from tests.support.mesh import TOTAL, WARMUP_S, summary
from tests.support.processes import pid_of


def true_pairs(scenario, start_ms, end_ms):
    def passing(node, least):
        trace = scenario.readings[node]
        return trace.ts[(trace.values[:, 0] >= least) & (start_ms <= trace.ts) & (trace.ts < end_ms)].tolist()

    return sorted((r, probe, s) for r in passing(3, 81) for probe in (4, 5) for s in passing(probe, 950))


class Record:
    """All that a client has been sent, by one that never goes back."""

    def __init__(self, client):
        self.client, self.reports, self.pairs = client, [], {}

    def catch_up(self):
        for report in self.client.reports(after=self.reports[-1].report if self.reports else 0):
            if report.query == "flash_flood":
                rows = [
                    (r["rain_ts"], r["probe"], r["soil_ts"])
                    for r in self.client.rows(report.report, "report")
                ]
                self.pairs.setdefault(report.window_start_ms, []).extend(rows)
            self.reports.append(report)
        return self

    def wait_for_a_new_window(self):
        now_ms = once(self.client.status).now_ms
        once(lambda: max(self.catch_up().pairs, default=0) >= now_ms)

    def last_words(self, query):
        return {report.window_start_ms: report for report in self.reports if report.query == query}


def test_a_base_that_is_killed_stops_neither_gateway_nor_nodes_and_loses_nothing(tmp_path):
    scenario, folder = showers(tmp_path / "scenario"), tmp_path / "base"
    assert (
        meshjoin("init", folder, "--scenario", scenario.folder, "--clock", "emulated", *ports()).returncode
        == 0
    )
    with commands(tmp_path / "log") as start, Client.for_run(folder) as client:
        base, record = start("serve", folder), Record(client)
        mesh = start("emulate", scenario.folder, "--base", folder, "--speed", 40)
        record.wait_for_a_new_window()
        pids = [pid_of(folder / "emulator", node) for node in range(1, 6)]
        assert client.submit(TOTAL).admitted
        for how, lost in [(signal.SIGKILL, None), (signal.SIGKILL, "base.sqlite"), (signal.SIGTERM, None)]:
            base.send_signal(how)
            assert base.wait(PATIENCE_S) == (0 if how == signal.SIGTERM else -how)
            for path in folder.glob(f"{lost}*") if lost else ():
                path.unlink()
            base = start("serve", folder)
            record.wait_for_a_new_window()
        until_ms = max(record.pairs)

        def is_all_complete():
            words = record.catch_up().last_words("flash_flood")
            return all(report.status == "complete" for ms, report in words.items() if ms <= until_ms)

        once(lambda: is_all_complete() and record.last_words("total"))
        assert mesh.poll() is None and pids == [pid_of(folder / "emulator", node) for node in range(1, 6)]
        assert list(client.reports())[: len(record.reports)] == record.reports, "nothing is lost or changed"
        os.killpg(base.pid, signal.SIGINT)  # as a terminal does
        assert base.wait(PATIENCE_S) == 0
    firsts = [r.window_start_ms for r in record.reports if (r.query, r.revision) == ("flash_flood", 0)]
    assert firsts == list(range(firsts[0], firsts[-1] + 1, 30_000)) and firsts[0] >= 1000 * WARMUP_S
    for start_ms in range(firsts[0], until_ms + 1, 30_000):
        assert sorted(record.pairs[start_ms]) == true_pairs(scenario, start_ms, start_ms + 30_000)
    assert sum(map(len, record.pairs.values())) > 20
    assert "Traceback" not in (tmp_path / "log").read_text()


def test_an_emulator_that_is_killed_carries_on_with_its_nodes_logs(tmp_path):
    scenario, folder = showers(tmp_path / "scenario"), tmp_path / "base"
    assert (
        meshjoin("init", folder, "--scenario", scenario.folder, "--clock", "emulated", *ports()).returncode
        == 0
    )
    emulate = "emulate", scenario.folder, "--base", folder, "--speed", 40
    with commands(tmp_path / "log") as start, Client.for_run(folder) as client:
        base, mesh, record = start("serve", folder), start(*emulate), Record(client)
        record.wait_for_a_new_window()
        mesh.kill()
        mesh.wait()
        stopped_ms, mesh = client.status().now_ms, start(*emulate)

        def complete_since():
            words = record.catch_up().last_words("flash_flood")
            return [ms for ms, report in words.items() if ms > stopped_ms and report.status == "complete"]

        start_ms = once(complete_since)[0]
        assert sorted(record.pairs[start_ms]) == true_pairs(scenario, start_ms, start_ms + 30_000)
        mesh.terminate()
        assert mesh.wait(PATIENCE_S) == 130 and base.poll() is None


def test_a_mesh_on_a_serial_port_is_commissioned_on_the_wall_clock_in_its_calendars_second_year(tmp_path):
    scenario, cable, now = showers(tmp_path / "scenario"), Cable(tmp_path), datetime.now(UTC)
    start_date = now.replace(hour=0, minute=0, second=0, microsecond=0) - timedelta(days=400)
    gateways = Gateways(port=free_port(), serial=cable.ends[:1])
    config = Config(start=start_date, commissioned=now, api=Api(port=free_port()), gateways=gateways)
    folder = Folder.create(tmp_path / "base", scenario, config).path
    with commands(tmp_path / "log") as start, Client.for_run(folder) as client:
        start("serve", folder)
        assert once(client.status).warnings == ["no gateway is connected, so nothing is heard from the mesh"]
        start("emulate", scenario.folder, "--base", folder, "--serial", cable.ends[1])
        once(lambda: all(node.parent is not None for node in client.status().nodes))
        status = client.status()
        assert now < client.deployment().start + timedelta(milliseconds=status.now_ms) < datetime.now(UTC)
        assert status.days_left > 700 and status.notices == []
        assert f"Clock    {now:%Y-}" in meshjoin("status", "--run", folder).stdout
        assert not client.emulated().faults
    cable.unplug()


def test_a_backup_of_a_running_deployment_serves_the_same_reports_and_carries_on(tmp_path):
    scenario, folder, again = showers(tmp_path / "scenario"), tmp_path / "base", tmp_path / "again"
    meshjoin("init", folder, "--scenario", scenario.folder, "--clock", "emulated", *ports())
    with commands(tmp_path / "log") as start, Client.for_run(folder) as client:
        base, record = start("serve", folder, "--commit-log", tmp_path / "second-disk"), Record(client)
        start("emulate", scenario.folder, "--base", folder, "--speed", 40, "--out", tmp_path / "field")
        record.wait_for_a_new_window()
        token = client.add_user("ada", Role.OPERATOR).token
        assert meshjoin("backup", folder, tmp_path / "backup.zip").returncode == 0
        client.remove_user("ada")
        assert not client.unsaved
        base.kill()
        assert meshjoin("restore", tmp_path / "backup.zip", again).returncode == 0
        start("serve", again)
        with Client.for_run(again) as restored:
            (later := Record(restored)).wait_for_a_new_window()
            assert restored.users() == [], "she has been removed since the backup"
            with pytest.raises(ApiError, match="needs a valid token"):
                Client(Access.load(again).url, token).status()
    assert later.reports[: len(record.reports)] == record.reports and (tmp_path / "second-disk").exists()
    firsts = [report.window_start_ms for report in later.reports if report.revision == 0]
    assert firsts == list(range(firsts[0], firsts[-1] + 1, 30_000))


def test_a_log_on_a_second_disk_brings_back_all_that_an_old_backup_lacks(tmp_path):
    scenario, folder, log = showers(tmp_path / "scenario"), tmp_path / "base", tmp_path / "second-disk"
    meshjoin("init", folder, "--scenario", scenario.folder, "--clock", "emulated", *ports())
    with commands(tmp_path / "log") as start, Client.for_run(folder) as client:
        base, record = start("serve", folder, "--commit-log", log), Record(client)
        mesh = start("emulate", scenario.folder, "--base", folder, "--speed", 40)
        record.wait_for_a_new_window()
        kept, token = (client.add_user(name, Role.OPERATOR).token for name in ("ada", "bea"))
        assert meshjoin("backup", folder, tmp_path / "backup.zip").returncode == 0
        log.unlink()
        client.remove_user("bea")
        assert client.submit(TOTAL).admitted
        record.wait_for_a_new_window()
        names = [query.name for query in client.queries()]
        base.kill()
        base.wait(PATIENCE_S)
        for path in folder.glob(
            "base.*"
        ):  # the emulator, which stands for the mesh, keeps its files there too
            path.unlink()
        assert meshjoin("restore", tmp_path / "backup.zip", tmp_path / "again").returncode == 0
        start("serve", again := tmp_path / "again", "--commit-log", log)
        with Client.for_run(again) as restored:
            (later := Record(restored)).wait_for_a_new_window()
            assert [user.name for user in restored.users()] == ["ada"]
            assert Client(Access.load(again).url, kept).status()
            with pytest.raises(ApiError, match="needs a valid token"):
                Client(Access.load(again).url, token).status()
            assert [query.name for query in restored.queries()] == names and mesh.poll() is None
    assert later.reports[: len(record.reports)] == record.reports


def test_a_probe_is_added_and_another_retired_while_everything_runs(tmp_path):
    scenario, folder = showers(tmp_path / "scenario"), tmp_path / "base"
    smaller = replace(scenario.deployment, stations=scenario.deployment.stations[:5])
    write_scenario(replace(scenario, folder=tmp_path / "first", deployment=smaller))
    meshjoin("init", folder, "--scenario", tmp_path / "first", "--clock", "emulated", *ports())
    with commands(tmp_path / "log") as start, Client.for_run(folder) as client:
        base, record = start("serve", folder), Record(client)
        start("emulate", scenario.folder, "--base", folder, "--speed", 40)
        record.wait_for_a_new_window()
        for name, select in ("counts", "SELECT count(*) FROM soil"), ("all", "SELECT node, ts FROM soil"):
            long = summary(f"long_{name}", select, "HOPPING (SIZE 5 MINUTES, ADVANCE BY 1 MINUTE)")
            assert client.submit(long).admitted
        probe = scenario.deployment.stations[5]
        for change in ("add", 5, "soil", "--xy", probe.x, probe.y), ("retire", 4):
            assert meshjoin("fleet", *change, "--run", folder).returncode == 0
            until_ms = once(client.status).now_ms + 400_000
            once(lambda: max(record.catch_up().pairs) > until_ms)  # noqa: B023
        assert [node.node for node in client.status().nodes] == [1, 2, 3, 5] and base.poll() is None
        assert [(s.node, s.retired) for s in client.deployment().stations[4:]] == [(4, True), (5, False)]
        assert "retired" in meshjoin("fleet", "history", "--run", folder).stdout and not client.tables()
        with pytest.raises(ApiError, match="no id is used twice"):
            client.change_fleet({"do": "add", "node": 4, "kind": "soil", "x": 0, "y": 0})
        (again := Record(client)).catch_up()
    assert all(again.pairs[ms] == pairs for ms, pairs in record.pairs.items()), "no published row has changed"
    words = record.last_words("flash_flood")
    assert list(words) == list(range(min(words), max(words) + 1, 30_000))
    ids = sorted({report.query_id for report in words.values()})
    for ms, report in words.items():
        probes = [{4}, {4, 5}, {5}][ids.index(report.query_id)]
        true = [pair for pair in true_pairs(scenario, ms, ms + 30_000) if pair[1] in probes]
        assert sorted(record.pairs[ms]) == true and report.status == "complete"
    assert len(ids) == 3 and "Traceback" not in (tmp_path / "log").read_text()
    assert (verdict := meshjoin("verify", scenario.folder, folder)).returncode == 0, verdict.stdout


def test_a_restored_base_has_the_later_changes_of_the_fleet_back_from_its_gateway(tmp_path):
    scenario, folder, again = showers(tmp_path / "scenario"), tmp_path / "base", tmp_path / "again"
    smaller = replace(scenario.deployment, stations=scenario.deployment.stations[:5])
    write_scenario(replace(scenario, folder=tmp_path / "first", deployment=smaller))
    meshjoin("init", folder, "--scenario", tmp_path / "first", "--clock", "emulated", *ports())
    long = summary("long", "SELECT count(*) FROM soil", "HOPPING (SIZE 5 MINUTES, ADVANCE BY 1 MINUTE)")
    with commands(tmp_path / "log") as start, Client.for_run(folder) as client:
        base = start("serve", folder)
        start("emulate", scenario.folder, "--base", folder, "--speed", 40)
        Record(client).wait_for_a_new_window()
        assert client.submit(long).admitted and once(lambda: client.latest("long"))
        assert meshjoin("backup", folder, tmp_path / "backup.zip").returncode == 0
        probe = scenario.deployment.stations[5]
        added = {"do": "add", "node": 5, "kind": "soil", "x": probe.x, "y": probe.y}
        from_ms = client.change_fleet(added, {"do": "retire", "node": 4}).applies_from_ms
        once(lambda: client.latest("long")[0].window_end_ms > from_ms + 200_000)
        history = meshjoin("fleet", "history", "--run", folder).stdout
        base.kill()
        assert meshjoin("restore", tmp_path / "backup.zip", again).returncode == 0
        start("serve", again)
        with Client.for_run(again) as restored:
            record = Record(restored)
            once(lambda: max(record.catch_up().pairs) > from_ms + 200_000)
            assert meshjoin("fleet", "history", "--run", again).stdout == history
            once(lambda: not any(r.missing for r in record.catch_up().last_words("flash_flood").values()))
    for ms, report in record.last_words("flash_flood").items():
        probe = 5 if report.window_end_ms >= from_ms else 4
        assert sorted(record.pairs[ms]) == [p for p in true_pairs(scenario, ms, ms + 30_000) if p[1] == probe]
    assert "Traceback" not in (tmp_path / "log").read_text()
    verdict = meshjoin("verify", scenario.folder, again, "--emulator", folder / "emulator")
    assert verdict.returncode == 0 and "excused as a restore" in verdict.stdout, verdict.stdout


def test_an_emulated_deployment_takes_faults_and_is_verified_through_kills_of_either_side(tmp_path):
    scenario, folder = showers(tmp_path / "scenario"), tmp_path / "base"
    meshjoin("init", folder, "--scenario", scenario.folder, "--clock", "emulated", *ports())
    emulate = "emulate", scenario.folder, "--base", folder, "--speed", 40
    with commands(tmp_path / "log") as start, Client.for_run(folder) as client:
        base, mesh, record = start("serve", folder), start(*emulate), Record(client)
        record.wait_for_a_new_window()
        assert meshjoin("fault", "sleep", 4, "--run", folder).returncode == 0
        once(lambda: any(report.missing for report in record.catch_up().reports))
        with pytest.raises(ApiError, match="there is no node 9"):
            client.inject("crash", [9], 5)
        assert client.heal().faults == 1
        assert client.storm(360, 0, 5, 9_000, {"rain": {"mm": 50}}).sensors == 1
        record.wait_for_a_new_window()
        base.kill()
        start("serve", folder)
        record.wait_for_a_new_window()
        os.killpg(mesh.pid, signal.SIGKILL)
        mesh.wait()
        with pytest.raises(ApiError, match="no `meshjoin emulate` answers"):
            client.heal()
        start(*emulate)
        record.wait_for_a_new_window()
        verdict = meshjoin("verify", scenario.folder, folder)
        assert verdict.returncode == 0 and "no gateway reached the base" in verdict.stdout, verdict.stdout
        assert "lost commits" not in verdict.stdout
    log = folder / "emulator" / "records.log"
    log.write_bytes(b"".join(encode(entry | {"measured": ()}) for entry in list(entries(log))))
    assert re.search("exact +BROKEN", meshjoin("verify", scenario.folder, folder).stdout, re.IGNORECASE)


def with_a_far_gateway(scenario, folder):
    stations = (*scenario.deployment.stations, Station(6, "gateway", 540, 0))
    write_scenario(
        more := replace(scenario, folder=folder, deployment=replace(scenario.deployment, stations=stations))
    )
    return more


@pytest.mark.parametrize("zone_nodes", [1_000, 1])
def test_a_gateway_is_added_carries_the_mesh_while_the_first_is_down_and_is_retired(tmp_path, zone_nodes):
    first = showers(tmp_path / "first", zone_nodes=zone_nodes)
    scenario, folder = with_a_far_gateway(first, tmp_path / "whole"), tmp_path / "base"
    meshjoin("init", folder, "--scenario", tmp_path / "first", "--clock", "emulated", *ports())
    with commands(tmp_path / "log") as start, Client.for_run(folder) as client:

        def states():
            return {each.node: each.state for each in client.status().gateways}

        base, record = start("serve", folder), Record(client)
        start("emulate", scenario.folder, "--base", folder, "--speed", 40)
        record.wait_for_a_new_window()
        client.change_fleet({"do": "add", "node": 6, "kind": "gateway", "x": 540, "y": 0})
        assert (folder / "gateways" / "6.json").exists()
        record.wait_for_a_new_window()
        once(lambda: states() == {0: "working", 6: "working"})
        cut = client.inject("crash", [0], 400)
        once(lambda: states() == {0: "disconnected", 6: "working"})
        once(
            lambda: any(
                r.status == "complete" and r.window_start_ms > cut.start_ms for r in record.catch_up().reports
            )
        )
        once(lambda: states() == {0: "working", 6: "working"})
        assert client.change_fleet({"do": "retire", "node": 6}).unfit in ({}, None)
        record.wait_for_a_new_window()
        once(lambda: states() == {0: "working"})
        assert base.poll() is None
    assert "Traceback" not in (tmp_path / "log").read_text()
    assert (verdict := meshjoin("verify", scenario.folder, folder)).returncode == 0, verdict.stdout


@pytest.mark.parametrize("zone_nodes", [1_000, 1])
def test_a_run_has_several_gateways_too(tmp_path, zone_nodes):
    scenario = replace(
        showers(tmp_path / "first", hours=1, zone_nodes=zone_nodes),
        faults=(Fault(400_000, 600_000, "sleep", (0,)), Fault(660_000, 700_000, "backhaul", (6,))),
    )
    settings = replace(scenario.deployment.settings, duration_ms=720_000)
    readings = {node: Trace(each.ts[:80], each.values[:80]) for node, each in scenario.readings.items()}
    scenario = replace(
        scenario, deployment=replace(scenario.deployment, settings=settings), readings=readings
    )
    folder, run = with_a_far_gateway(scenario, tmp_path / "whole").folder, tmp_path / "run"
    assert meshjoin("run", folder, "--out", run, "--speed", 100).returncode == 0
    assert (verdict := meshjoin("verify", folder, run)).returncode == 0, verdict.stdout
    reports = pq.read_table(run / "reports.parquet").to_pylist()
    assert any(
        r["status"] == "complete" and 450_000 <= r["window_start"] < r["reported_at"] < 600_000
        for r in reports
    )
