"""A node's recorded events are all that it takes to make its frames again."""

import json
from dataclasses import replace

import pytest

from meshjoin.lab.vectors import EVENTS, replay
from meshjoin.scenario.model import Fault
from meshjoin.scenario.write import write_scenario
from tests.support.commands import meshjoin
from tests.support.deployments import showers


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    scenario = showers((root := tmp_path_factory.mktemp("vectors")) / "plain")
    faults = tuple(
        Fault(at_ms, at_ms + 20_000, kind, (3,)) for at_ms, kind in ((400_000, "crash"), (500_000, "wipe"))
    )
    write_scenario(replace(scenario, folder=root / "faulty", faults=faults).with_drift(40))
    return root / "faulty"


def test_a_replay_gives_every_frame_and_write_byte_for_byte_and_another_seed_does_not(folder, tmp_path):
    said = meshjoin("vectors", folder, "--node", 3, "--until", 700, "--out", out := tmp_path / "3.jsonl")
    lines = [json.loads(line) for line in out.read_text().splitlines()]
    assert f"{len(lines) - 1:,} events" in said.stdout
    events = [line["event"] for line in lines[1:]]
    assert set(events) == {"boot", *EVENTS} and events.count("boot") == 3
    assert sum(len(line["frames"]) for line in lines[1:]) > 40 and any(line["flash"] for line in lines[1:])
    assert list(replay(lines)) == lines
    lines[1]["arguments"][1] += 1
    assert list(replay(lines)) != lines


def test_the_base_is_refused_and_no_file_is_overwritten(folder, tmp_path):
    (out := tmp_path / "taken").write_text("mine")
    assert meshjoin("vectors", folder, "--node", 0, "--out", tmp_path / "new").returncode == 2
    assert (
        meshjoin("vectors", folder, "--node", 3, "--out", out).returncode == 2 and out.read_text() == "mine"
    )
