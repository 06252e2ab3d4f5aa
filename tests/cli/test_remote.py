"""The commands that talk to a running mesh, run as a user runs them, against real processes."""

import json
import os
import signal
import subprocess
import sys

import pytest

from meshjoin.scenario.write import write_scenario
from tests.support.commands import meshjoin
from tests.support.processes import pid_of
from tests.support.served import DOWNPOUR, dry_basin, eventually, flood, live_mesh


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


def test_a_query_is_explained_with_no_mesh_running(tmp_path):
    write_scenario(dry_basin(tmp_path))
    plan = json.loads(
        meshjoin("explain", "flood", "--scenario", tmp_path, "--strategy=path", "--json").stdout
    )["plan"]
    assert (plan["strategy"], plan["place"], plan["paths_are_laid"]) == ("path", "mesh", False)
    assert {node for path in plan["paths"] for node in path["nodes"]} == set(range(21))
    wrong = meshjoin("explain", flood(mm="'deep'"), "--scenario", tmp_path)
    assert (wrong.returncode, "line 4" in wrong.stdout) == (1, True)
