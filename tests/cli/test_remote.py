"""The commands that talk to a running mesh, run as a user runs them, against real processes."""

import json
import os
import signal
import subprocess
import sys
from contextlib import closing
from unittest.mock import Mock

import pytest
from typer.testing import CliRunner

from meshjoin.cli.main import app
from meshjoin.scenario.write import write_scenario
from meshjoin.serve.client import Client
from meshjoin.serve.errors import ApiError, Unreachable
from tests.support.commands import meshjoin
from tests.support.processes import pid_of
from tests.support.served import DOWNPOUR, VirtualMesh, dry_basin, eventually, flood, live_mesh


@pytest.fixture
def live(tmp_path, monkeypatch):
    with live_mesh(tmp_path) as mesh:
        monkeypatch.setenv("MESHJOIN_RUN", str(mesh.run))
        yield mesh


def states():
    return {query["name"]: query["state"] for query in json.loads(meshjoin("query", "list", "--json").stdout)}


def test_queries_are_managed_and_exit_codes_tell_refusal_from_mistake(live, tmp_path, monkeypatch):
    assert live.access.console_url in (tmp_path / "output").read_text()
    assert {(live.run / name).stat().st_mode & 0o777 for name in ("api.json", "mesh.key")} == {0o600}
    (tmp_path / "two.sql").write_text(f"CREATE QUERY bad AS SELECT;\n{flood('good')}")
    added = meshjoin("query", "add", tmp_path / "two.sql")
    assert (added.returncode, [line.split()[0] for line in added.stdout.splitlines()]) == (
        1,
        ["Refused", "Admitted"],
    )
    for change in (["pause", "good"], ["resume", "good"], ["replace", flood("good", 9)], ["pause", "flood"]):
        assert meshjoin("query", *change).returncode == 0
    assert meshjoin("query", "drop", "good").returncode == 0
    assert states() == {"flood": "paused", "bad": "refused", "good": "dropped"}
    assert [meshjoin("query", "resume", name).returncode for name in ("good", "unknown")] == [1, 2]
    assert "<- chosen" in meshjoin("explain", flood("draft")).stdout

    monkeypatch.setenv("MESHJOIN_TOKEN", live.access.viewer_token)
    denied = meshjoin("query", "resume", "flood", "--run", live.access.url)
    assert (denied.returncode, denied.stderr) == (2, "meshjoin: this token is read-only\n")


def test_a_watch_loses_and_repeats_nothing_when_the_base_is_killed(live):
    command = [
        sys.executable,
        "-m",
        "meshjoin.cli.main",
        "query",
        "watch",
        "--after=0",
        "--count=16",
        "--json",
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as watch:
        lines = [watch.stdout.readline()]
        os.kill(pid_of(live.run, 0), signal.SIGKILL)
        lines += watch.stdout
    with live.client() as client:
        published = [report.model_dump(mode="json") for report in client.reports()]
    assert (watch.returncode, list(map(json.loads, lines))) == (0, published[:16])


def test_a_fault_shows_in_the_status_and_the_run_can_be_reported_on(tmp_path):
    with live_mesh(tmp_path) as live, live.client() as client:
        run = ["--run", live.run]
        client.storm(0, 0, 1e6, 1e6, DOWNPOUR)
        client.submit(flood("added_live"))
        gauge = next(client.rows(next(r for r in client.watch() if r.rows).report))["gauge"]
        assert "Measured" in meshjoin("explain", "flood", "--analyze", *run).stdout
        assert meshjoin("status", *run).returncode == 0
        assert meshjoin("fault", "crash", 0, *run).returncode == 1
        assert meshjoin("fault", "sleep", gauge, *run).returncode == 0
        eventually(lambda: any(node.state == "unreachable" for node in client.status().nodes))
        status = meshjoin("status", *run)
        assert (status.returncode, f"{gauge}" in status.stdout.split("Cut off")[1].splitlines()[0]) == (
            1,
            True,
        )
        assert meshjoin("fault", "rollback", gauge, "--for=1", "--back=601", *run).returncode == 1
        assert meshjoin("fault", "heal", *run).stdout == "Healed 1 faults.\n"
        next(report for report in client.watch() if report.revision)
    assert meshjoin("status", *run).returncode == 3
    reported = meshjoin("report", live.run)
    assert "Every promise holds" in reported.stdout, reported.stdout + reported.stderr


def test_a_crash_of_the_base_is_no_error_and_explain_waits_for_its_return(tmp_path):
    with live_mesh(tmp_path) as live:
        crashed = meshjoin("fault", "crash", 0, "--for", 150, "--run", live.run)
        assert (crashed.returncode, crashed.stdout[:10]) == (0, "crash of 0")
        eventually(lambda: not live.is_up())
        explained = CliRunner().invoke(app, ["explain", "flood", "--run", str(live.run)])
        assert (explained.exit_code, explained.stdout.splitlines()[0]) == (0, "flood: fits its budgets")


def test_a_crash_that_takes_the_base_down_before_it_answers_is_no_error(tmp_path, monkeypatch):
    monkeypatch.setattr(Client, "inject", Mock(side_effect=Unreachable("the connection was reset")))
    with closing(VirtualMesh(tmp_path)) as mesh:
        mesh.access.save(tmp_path)
        words = "--for", "5", "--run", str(tmp_path)
        of_base, of_node = (CliRunner().invoke(app, ["fault", "crash", node, *words]) for node in "01")
    assert of_base.exit_code == 0 and "went down before it could answer" in of_base.stdout
    assert isinstance(of_node.exception, Unreachable)


def test_a_folder_whose_port_another_base_has_says_so(tmp_path):
    with closing(VirtualMesh(tmp_path)) as mesh:
        mesh.access.resumed(mesh.access.host, mesh.access.port).save(tmp_path)
        with Client.for_run(tmp_path) as client, pytest.raises(ApiError, match="another base has its port"):
            client.status()


def test_a_query_is_explained_with_no_mesh_running(tmp_path):
    write_scenario(dry_basin(tmp_path))
    plan = json.loads(
        meshjoin("explain", "flood", "--scenario", tmp_path, "--strategy=path", "--json").stdout
    )["plan"]
    assert (plan["strategy"], plan["place"], plan["paths_are_laid"]) == ("path", "mesh", False)
    assert {node for path in plan["paths"] for node in path["nodes"]} == set(range(21))
    wrong = meshjoin("explain", flood(mm="'deep'"), "--scenario", tmp_path)
    assert (wrong.returncode, "line 4" in wrong.stdout) == (1, True)
