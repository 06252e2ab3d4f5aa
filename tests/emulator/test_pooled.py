"""`emulate --workers`: a few processes hold all the nodes, behind a real gateway's wire to a real base."""

import os
import signal
import subprocess
import sys
import time
from dataclasses import replace

import pytest

from meshjoin.cli.run import INTERRUPTED
from meshjoin.emulator.gateways.lag import lags_in
from meshjoin.scenario.model import Fault
from meshjoin.scenario.write import write_scenario
from meshjoin.serve.client import Client
from tests.support.commands import meshjoin
from tests.support.deployments import PATIENCE_S, commands, once, ports, showers


def deployed(tmp_path, clock, *faults, **settings):
    scenario, folder = replace(showers(tmp_path / "first", **settings), faults=faults), tmp_path / "base"
    write_scenario(scenario := replace(scenario, folder=tmp_path / "scenario"))
    assert meshjoin("init", folder, "--scenario", scenario.folder, "--clock", clock, *ports()).returncode == 0
    return scenario.folder, folder


def wait_for_windows(client, more_ms):
    until_ms = once(client.status).now_ms + more_ms
    once(lambda: any(report.window_end_ms >= until_ms for report in client.reports()))


def test_pooled_nodes_keep_every_promise_through_faults_a_storm_and_a_change_of_emulator(tmp_path):
    kinds = enumerate(("crash", "wipe", "rollback", "pause", "sleep", "partition"))
    faults = (Fault(250_000 + 20_000 * n, 265_000 + 20_000 * n, kind, (3 + n % 3,)) for n, kind in kinds)
    scenario, folder = deployed(tmp_path, "emulated", *faults)
    emulate = "emulate", scenario, "--base", folder, "--speed", 40
    with commands(tmp_path / "log") as start, Client.for_run(folder) as client:
        start("serve", folder)
        for options, more_ms in (("--workers", 2), 420_000), ((), 120_000), (("--workers", 3), 120_000):
            mesh = start(*emulate, *options)
            wait_for_windows(client, more_ms)
            assert len(list(folder.glob("emulator/nodes/*.pid"))) == (0 if options else 5)
            assert client.storm(360, 0, 5, 60, {"rain": {"mm": 50}}).sensors == 1
            client.inject("sleep", [4], 40)
            wait_for_windows(client, 120_000)
            mesh.terminate()
            assert mesh.wait(PATIENCE_S) == INTERRUPTED
        rows = [row for report in client.reports() for row in client.rows(report.report, "report")]
        assert len({row["rain_ts"] // 300_000 for row in rows if row["mm"] == 50}) >= 2
        assert (verdict := meshjoin("verify", scenario, folder)).returncode == 0, verdict.stdout


def test_an_emulator_that_is_killed_with_its_flash_in_memory_does_not_carry_on_from_the_old_files(tmp_path):
    scenario, folder = deployed(tmp_path, "emulated")
    with commands(tmp_path / "log") as start:
        mesh = start("emulate", scenario, "--base", folder, "--workers", 2)
        once((folder / "emulator/lag.csv").exists)
        os.killpg(mesh.pid, signal.SIGKILL)
        mesh.wait()
    again = meshjoin("emulate", scenario, "--base", folder)
    assert again.returncode and "choose another --out" in " ".join(again.stderr.split())


def test_a_stop_that_reaches_all_its_processes_saves_the_flash(tmp_path):
    scenario, folder = deployed(tmp_path, "emulated")
    with commands(tmp_path / "log") as start, Client.for_run(folder) as client:
        start("serve", folder)
        for _ in range(2):
            mesh = start("emulate", scenario, "--base", folder, "--speed", 40, "--workers", 2)
            wait_for_windows(client, 60_000)
            os.killpg(mesh.pid, signal.SIGTERM)
            assert mesh.wait(PATIENCE_S) == INTERRUPTED


def test_an_emulator_that_falls_behind_the_wall_clock_says_so(tmp_path):
    scenario, folder = deployed(tmp_path, "wall")
    path = folder / "emulator/lag.csv"
    with commands(tmp_path / "log") as start:
        mesh = start("emulate", scenario, "--base", folder, "--workers", 2)
        once(lambda: path.exists() and lags_in(path))
        mesh.send_signal(signal.SIGSTOP)
        time.sleep(8)
        mesh.send_signal(signal.SIGCONT)
        once(lambda: max(lags := [*lags_in(path).values()]) > 5_000 and lags[-1] < 2_000)
        mesh.terminate()
        assert mesh.wait(PATIENCE_S) == INTERRUPTED
    said = (tmp_path / "log").read_text()
    assert "has fallen behind" in said and "has caught up" in said and "The medium fell up to" in said


@pytest.mark.slow
def test_a_drill_can_start_from_a_mesh_that_has_formed(tmp_path):
    scenario, _ = deployed(tmp_path, "wall", warmup_ms=180_000, duration_ms=240_000, drain_ms=60_000)

    def drill(*options):
        command = [sys.executable, "-m", "tests.outside.pooled", scenario, *options, "--workers", 2]
        return subprocess.run([*map(str, command)], check=True, stdout=subprocess.PIPE, text=True).stdout

    drill(tmp_path / "formed", "--form-until-s", 100)
    assert "of 2 first reports" in drill(out := tmp_path / "out", "--formed", tmp_path / "formed")
    assert (verdict := meshjoin("verify", out / "played", out / "run")).returncode == 0, verdict.stdout
