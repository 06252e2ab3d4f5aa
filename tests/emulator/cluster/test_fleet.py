"""The real engine on a real two-machine Ray cluster, through the command that a user would type."""

import json
import signal
import subprocess
import sys

import pytest

from meshjoin.emulator.flash import Chip
from meshjoin.lab.swarm import run_seed
from meshjoin.node.log import saved_times
from meshjoin.scenario.read import read_scenario
from tests.emulator.cluster.loopback import HEAD, OTHER, SPARE, two_machines
from tests.support.commands import meshjoin, typed_among_strays
from tests.support.scenarios import saved_s, table
from tests.support.seeds import QUICK_SEEDS

NODES = 12
ON_OTHER = " ".join(map(str, range(2, NODES + 1, 2)))


@pytest.fixture(scope="module")
def cluster():
    with two_machines() as cluster:
        yield cluster


@pytest.fixture(scope="module")
def scenario(tmp_path_factory):
    folder = tmp_path_factory.mktemp("scenario")
    options = ["--preset=small", f"--nodes={NODES}", "--queries=2", "--weather=steady", "--duration-s=4500"]
    assert meshjoin("scenario", "new", folder, *options).returncode == 0
    return folder


def command(cluster, *args, env=None):
    return subprocess.Popen(
        [sys.executable, "-m", "meshjoin.cli.main", *args, f"--cluster={cluster.address}"],
        env=(env or cluster.env) | {"PYTHONUNBUFFERED": "1"},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


def until_it_says(process, text):
    for line in process.stdout:
        print(line, end="")
        if text in line:
            return
    pytest.fail(f"it ended without saying {text!r}")


def test_a_machine_freezes_then_dies_and_returns_then_is_replaced_and_every_promise_holds(
    cluster, scenario, tmp_path
):
    def and_recovers(machine=OTHER):
        until_it_says(run, f"machine {machine} is running")
        until_it_says(run, " complete")

    with command(cluster, "run", scenario, "--out", tmp_path, "--speed=60") as run:
        until_it_says(run, "rows:")
        cluster.signal(OTHER, signal.SIGSTOP)
        until_it_says(run, "nodes are paused")
        cluster.signal(OTHER, signal.SIGCONT)
        and_recovers()
        cluster.kill(OTHER)
        until_it_says(run, "nodes have crashed")
        cluster.start(OTHER)
        and_recovers()
        cluster.kill(OTHER)
        cluster.start(SPARE, "--resources", json.dumps({f"replaces:{OTHER}": 1}))
        until_it_says(run, "boot with empty flash")
        and_recovers(SPARE)
        until_it_says(run, "mesh's clock")  # it stood still for the failures, and the summary owns up
    assert run.returncode == 0
    outages = table(tmp_path / "outages.csv")
    assert [(row["kind"], row["nodes"]) for row in outages] == [
        (kind, ON_OTHER) for kind in ("pause", "crash", "wipe")
    ]
    verdict = meshjoin("verify", scenario, tmp_path)
    assert verdict.returncode == 0, verdict.stdout
    replaced_s = float(outages[-1]["end_s"])
    assert logged_s(scenario, tmp_path, 1) == saved_s(tmp_path, 1)
    assert logged_s(scenario, tmp_path, 2) == [ts for ts in saved_s(tmp_path, 2) if ts >= replaced_s]
    assert not [*cluster.disk(HEAD).iterdir(), *cluster.disk(SPARE).iterdir()]


def logged_s(scenario, run, node):
    deployment = read_scenario(scenario).deployment
    table = deployment.settings.tables[deployment.stations[node].kind]
    size = deployment.settings.hardware.flash_bytes
    return [ts / 1000 for ts in saved_times(Chip.in_file(run / "nodes" / f"{node}.flash", size), table, size)]


def test_a_swarm_on_the_cluster_gives_what_it_gives_here(cluster):
    seed = QUICK_SEEDS[0]
    with command(cluster, "swarm", "--json", f"--first={seed}", "--count=1") as swarm:
        lines = [json.loads(line) for line in swarm.stdout if line.startswith("{")]
    assert [(line["seed"], line["windows"]) for line in lines] == [(seed, run_seed(seed).windows)]


def test_no_worker_imports_from_the_folder_in_which_the_command_was_typed(cluster, tmp_path):
    swarm = ["swarm", f"--first={QUICK_SEEDS[0]}", "--count=1", f"--cluster={cluster.address}"]
    assert typed_among_strays(tmp_path, *swarm, env=cluster.env) == []


def test_a_wrong_token_is_turned_away(cluster):
    with command(cluster, "swarm", env=cluster.env | {"RAY_AUTH_TOKEN": "ab" * 32}) as swarm:
        until_it_says(swarm, "meshjoin: could not join")
    assert swarm.returncode == 2
