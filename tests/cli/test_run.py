"""The simulate and run commands, with the real engine, run as a user runs them."""

import json
import math
import os
import shutil
import signal
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from playwright.sync_api import expect

from meshjoin.emulator.run_folder import clear
from meshjoin.folder_lock import FolderLock
from meshjoin.serve.access import Access
from tests.support.browser import browsing, tile
from tests.support.commands import meshjoin
from tests.support.copies import lose_every_copy
from tests.support.processes import pid_of, status_of
from tests.support.scenarios import table
from tests.support.served import LiveMesh, eventually

NODES = 12


@pytest.fixture(scope="module")
def scenario(tmp_path_factory):
    folder = tmp_path_factory.mktemp("scenario")
    options = ["--preset=small", f"--nodes={NODES}", "--weather=steady", "--duration-s=600"]
    assert meshjoin("scenario", "new", folder, *options).returncode == 0
    return folder


@pytest.mark.never_slow
@pytest.mark.parametrize("command", [["simulate"], ["run", "--speed=200"]])
def test_both_drivers_leave_a_run_that_verifies(scenario, tmp_path, command):
    ran = meshjoin(*command, scenario, "--out", tmp_path)
    assert ran.returncode == 0, ran.stderr
    assert "days in this weather" in ran.stdout
    assert meshjoin("verify", scenario, tmp_path).returncode == 0
    clear(tmp_path)  # which knows every file that either writes


def test_the_demo_shows_where_to_flag_being_joined_in_the_mesh(tmp_path):
    options = ["--preset=demo", "--nodes=30", "--queries=3", "--weather=steady", "--duration-s=600"]
    meshjoin("scenario", "new", tmp_path / "demo", *options)
    # The routes are drawn anew in each run. A base with one neighbour leaves every pair a relay in common.
    nodes = tmp_path / "demo" / "nodes.csv"
    nodes.write_text(nodes.read_text().replace("0,base,0,0,", "0,base,280,-480,"))
    base, *others = ((float(row["x"]), float(row["y"])) for row in table(nodes))
    assert sum(math.dist(base, other) <= 250 for other in others) == 1
    shown = meshjoin("run", tmp_path / "demo", "--out", tmp_path / "run", "--speed=60").stdout
    assert "marked * below: flag_where" in shown and "rows: flag_where* " in shown
    assert json.loads((tmp_path / "run" / "run.json").read_text())["joined_in_mesh"] > 0


def test_a_run_is_overwritten_only_by_force_and_a_scenario_never(scenario, tmp_path):
    assert meshjoin("simulate", scenario, "--out", tmp_path, "--seed=5").returncode == 0
    refused = meshjoin("simulate", scenario, "--out", tmp_path)
    assert (refused.returncode, refused.stderr.count("\n")) == (2, 1)
    assert json.loads((tmp_path / "run.json").read_text())["seed"] == 5
    assert meshjoin("simulate", scenario, "--out", scenario, "--force").returncode == 2
    assert meshjoin("simulate", scenario, "--out", tmp_path, "--force").returncode == 0


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_an_interrupted_run_leaves_no_process_and_keeps_what_it_showed(scenario, tmp_path, number):
    command = [sys.executable, "-m", "meshjoin.cli.main", "run", scenario, "--out", tmp_path, "--speed=120"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        next(line for line in process.stdout if "rows:" in line)
        pids = [pid_of(tmp_path, node) for node in range(NODES + 1)]
        process.send_signal(number)
        assert "Stopped after" in process.stdout.read()
    assert process.returncode == 130
    assert not any(map(status_of, pids))
    assert all(
        pq.read_table(tmp_path / f"{name}.parquet").num_rows for name in ("reports", "frames", "saved")
    )


@pytest.mark.parametrize("stops", [[signal.SIGINT], [signal.SIGKILL, signal.SIGKILL]])
def test_a_run_that_is_stopped_or_killed_resumes_and_its_whole_record_verifies(scenario, tmp_path, stops):
    arguments, options, tokens, keys = ["run", scenario, "--out", tmp_path], ["--speed=60"], set(), set()
    for number in stops:
        command = [sys.executable, "-m", "meshjoin.cli.main", *arguments, *options]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            next(line for line in process.stdout if "rows:" in line)
            os.kill(process.pid, signal.SIGSTOP)
            assert "still going" in meshjoin(*arguments, "--resume", "--host=127.0.0.2").stderr
            process.send_signal(number)
            process.send_signal(signal.SIGCONT)
        tokens.add(Access.load(tmp_path))
        keys.add((tmp_path / "mesh.key").read_text())
        options = ["--resume"]
    advice = meshjoin(*arguments).stderr
    assert advice.index("--resume") < advice.index("--force")
    resumed = meshjoin(*arguments, "--resume", "--speed=200")
    assert resumed.returncode == 0, resumed.stderr
    assert (tokens, keys) == ({Access.load(tmp_path)}, {(tmp_path / "mesh.key").read_text()})
    assert len(table(tmp_path / "outages.csv")) == len(stops)
    verified = meshjoin("verify", scenario, tmp_path)
    assert verified.returncode == 0, verified.stdout
    assert "has finished" in meshjoin(*arguments, "--resume").stderr


def test_the_console_can_be_read_but_not_changed_after_the_run_until_ctrl_c(scenario, tmp_path):
    command = [sys.executable, "-m", "meshjoin.cli.main", "run", scenario, "--out", tmp_path, "--speed=200"]
    with subprocess.Popen([*command, "--keep-serving"], stdout=subprocess.PIPE, text=True) as process:
        try:
            next(line for line in process.stdout if "The console stays" in line)
            mesh, base = LiveMesh(tmp_path), pid_of(tmp_path, 0)
            assert meshjoin("verify", scenario, tmp_path).returncode == 0
            assert [path.name for path in tmp_path.glob("nodes/*.pid")] == ["0.pid"]
            assert mesh.http("GET", "/healthz").json()["status"] == "ended"
            name = mesh.http("GET", "/api/v1/queries").json()[0]["name"]
            assert mesh.http("DELETE", f"/api/v1/queries/{name}").status_code == 409
            with browsing(mesh) as page:
                page.goto(mesh.access.console_url)
                expect(page.locator("#banner")).to_contain_text("The run has ended")
                expect(tile(page, "Matches")).to_contain_text("queries")
        finally:
            process.send_signal(signal.SIGINT)
        assert "Ran " not in process.stdout.read()
    assert process.returncode == 0 and not Path(f"/proc/{base}").exists()


def test_a_base_that_is_killed_after_the_run_serves_again_unless_its_store_has_gone(scenario, tmp_path):
    command = [sys.executable, "-m", "meshjoin.cli.main", "run", scenario, "--out", tmp_path, "--speed=200"]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen([*command, "--keep-serving"], **pipes) as process:
        try:
            next(line for line in process.stdout if "The console stays" in line)
            mesh = LiveMesh(tmp_path)
            reports = mesh.http("GET", "/api/v1/reports").json()
            os.kill(pid_of(tmp_path, 0), signal.SIGKILL)
            assert any("is started again" in line for line in process.stdout)
            eventually(mesh.is_up)
            assert mesh.http("GET", "/healthz").json()["status"] == "ended"
            assert reports and mesh.http("GET", "/api/v1/reports").json() == reports
            for path in ("status", "queries", "matches", "emulator"):
                assert mesh.http("GET", f"/api/v1/{path}").is_success
            assert "The run has ended" in meshjoin("query", "watch", "--run", tmp_path).stderr
            assert meshjoin("query", "watch", "--after=0", "--count=1", "--run", tmp_path).stdout
            assert meshjoin("verify", scenario, tmp_path).returncode == 0
            (tmp_path / "base.sqlite").unlink()
            assert mesh.http("GET", "/api/v1/reports").json() == reports
            os.kill(base := pid_of(tmp_path, 0), signal.SIGSTOP)
            lose_every_copy(tmp_path)
            os.kill(base, signal.SIGKILL)
            assert (
                "base.sqlite is not the store that the run left" in process.stdout.read()
                and process.wait() != 0
            )
        finally:
            process.send_signal(signal.SIGINT)


@pytest.mark.parametrize("command", ["verify", "report"])
def test_a_run_is_not_judged_by_a_scenario_that_has_since_been_edited(scenario, tmp_path, command):
    edited, run = shutil.copytree(scenario, tmp_path / "scenario"), tmp_path / "run"
    assert meshjoin("simulate", edited, "--out", run).returncode == 0
    (edited / "queries.sql").write_text((edited / "queries.sql").read_text().replace("> ", "< "))
    judged = meshjoin(command, *[edited] * (command == "verify"), run)
    assert (judged.returncode, judged.stderr.count("\n"), "edited" in judged.stderr) == (2, 1, True)


def test_the_reports_of_a_finished_run_are_sent_only_under_its_lock(scenario, tmp_path):
    meshjoin("simulate", scenario, "--out", tmp_path)
    with closing(FolderLock(tmp_path)):
        sent = meshjoin("run", scenario, "--out", tmp_path, "--resume", "--mqtt=mqtt://127.0.0.1:1")
    assert "still going" in sent.stderr
