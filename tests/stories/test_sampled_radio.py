"""Whole meshes on the radio that collides and pays to listen, in each driver."""

import json
import signal
from dataclasses import replace
from pathlib import Path

import pytest

from meshjoin.deployment import SAMPLED_IDLE_MW, MacKind, Radio
from meshjoin.emulator.processes.driver import LiveRun
from meshjoin.lab.swarm import Replay, run_saved
from meshjoin.scenario.read import as_it_happened, read_scenario
from meshjoin.scenario.topology import delivery_ratios
from meshjoin.serve.client import Client
from meshjoin.verify.outages import SLACK_MS, Outages
from meshjoin.verify.record import read_frames
from meshjoin.verify.spans import SpanCheck, read_spans
from meshjoin.verify.verdict import verify
from tests.support.commands import meshjoin
from tests.support.deployments import PATIENCE_S, commands, once, ports, showers
from tests.support.mesh import FLASH_FLOOD, STORM, columns_of
from tests.support.processes import RESUME, kill
from tests.support.scenarios import line

RADIO = Radio(mac=MacKind.SAMPLED)
SMALL = "--preset", "small", "--nodes", 8, "--queries", 1, "--duration-s", 420, "--no-must-last-season"


def storm(**options):
    mesh = columns_of("base", "relay relay", "relay relay", "rain soil soil", radio=RADIO, **options)
    mesh.running(FLASH_FLOOD).measure(**STORM)
    return mesh


@pytest.mark.parametrize("kind", ["crash", "sleep", "pause", "partition", "wipe"])
def test_a_mesh_commissions_itself_and_survives_the_loss_of_a_relay(kind):
    mesh = storm().run_to(300)
    mesh.fault(kind, mesh.parent_of(5), for_s=100)
    verdict = mesh.verdict()
    assert verdict.ok, verdict.violations
    assert verdict.delivery.complete_at_first == verdict.delivery.windows == 16


def test_listening_alone_empties_a_battery_and_the_verifier_finds_when():
    mesh = storm(batteries_j={7: 0.7})
    mesh.simulation.run_until(mesh.deployment.settings.finish_ms)
    [crash] = mesh.simulation.world.outages
    mesh.simulation.finish()
    readings = {node: mesh.simulation.world.motes[node].sensor.trace for node in mesh.scenario.readings}
    assert crash.nodes == (7,) and crash.start_ms > 240_000
    assert verify(replace(mesh.scenario, readings=readings), mesh.folder).violations == ()


def test_a_saved_trial_can_be_played_on_it(tmp_path):
    replay = Replay(Path(__file__).parents[1] / "lab" / "first_dozen" / "2.tar.xz", is_sampled=True)
    outcome = run_saved(replay, tmp_path)
    assert (
        outcome.ok and outcome.name.endswith("--sampled") and (tmp_path / "run" / "radio_time.csv").exists()
    )


@pytest.fixture
def generated(tmp_path):
    assert (
        meshjoin("scenario", "new", tmp_path / "s", *SMALL, "--gateways", 1, "--mac", "sampled").returncode
        == 0
    )
    return tmp_path / "s"


def test_it_runs_as_real_processes_with_a_gateway(generated, tmp_path):
    assert read_scenario(generated).deployment.settings.hardware.idle_mw == SAMPLED_IDLE_MW
    assert meshjoin("run", generated, "--out", tmp_path / "run", "--speed", 40).returncode == 0
    checked = meshjoin("verify", generated, tmp_path / "run")
    assert checked.returncode == 0 and "of its worst hour" in checked.stdout, checked.stdout


def test_workers_are_refused_and_leave_nothing_that_passes_for_a_run(generated, tmp_path):
    refused = meshjoin("simulate", generated, "--out", tmp_path / "run", "--workers", 2)
    assert refused.returncode == 2 and "--workers 0" in refused.stderr
    assert meshjoin("simulate", generated, "--out", tmp_path / "run").returncode == 0


def test_a_run_that_is_killed_resumes_with_all_its_spans(tmp_path):
    scenario, run = line(3, seconds=150), tmp_path / "run"
    settings = scenario.deployment.settings.on_sampled_radio()
    scenario = replace(scenario, deployment=replace(scenario.deployment, settings=settings))
    kill(scenario, run, at_s=75.5)
    LiveRun(scenario, run, RESUME).run()
    happened, deployment = as_it_happened(scenario, run), scenario.deployment
    frames, outages = read_frames(run, deployment), Outages(happened, happened.faults, SLACK_MS)
    check = SpanCheck(
        run, read_spans(run, deployment), frames, deployment, delivery_ratios(scenario), outages
    )
    assert frames.start_us.min() < 70e6 < 90e6 < frames.start_us.max() and list(check.check()) == []


def test_a_deployment_is_emulated_on_it_and_verified(tmp_path):
    scenario, folder = showers(tmp_path / "scenario", radio=RADIO), tmp_path / "base"
    assert (
        meshjoin("init", folder, "--scenario", scenario.folder, "--clock", "emulated", *ports()).returncode
        == 0
    )
    with commands(tmp_path / "log") as start, Client.for_run(folder) as client:
        start("serve", folder)
        emulator = start("emulate", scenario.folder, "--base", folder, "--speed", 40)
        once(lambda: len(list(client.reports())) >= 3)
        emulator.send_signal(signal.SIGTERM)
        emulator.wait(PATIENCE_S)
    verdict = json.loads(meshjoin("verify", scenario.folder, folder, "--json").stdout)
    assert verdict["violations"] == [] and verdict["delivery"]["complete_at_first"] >= 3
