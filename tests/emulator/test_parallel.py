"""A simulation gives the same run however many processes share it."""

import json
import multiprocessing
from dataclasses import replace
from decimal import Decimal

import numpy as np
import pyarrow.parquet as pq
import pytest

from meshjoin.emulator.found import MATCH
from meshjoin.emulator.parallel.simulation import SlicedSimulation, new_simulation
from meshjoin.emulator.parallel.slices import shares_of
from meshjoin.lab.aim import with_faults
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import Recipe
from meshjoin.scenario.model import Fault

RECIPE = Recipe(nodes=40, queries=3, gateways=2, gateway_faults=2, faults=8, warmup_s=300, duration_s=600)


def records(run):
    same = ("frames.parquet", "reports.parquet", "energy.csv", "memory.csv", "outages.csv")
    return {name: (run / name).read_bytes() for name in same} | {
        "saved": pq.read_table(run / "saved.parquet").sort_by([("node", "ascending"), ("ts", "ascending")]),
        "found": sorted(np.fromfile(run / "found.bin", MATCH).tolist()),
        "facts": json.loads((run / "run.json").read_text()),
    }


@pytest.mark.slow
def test_workers_give_the_same_run_through_every_kind_of_fault(tmp_path, monkeypatch):
    monkeypatch.setattr("meshjoin.emulator.parallel.medium.EVENTS_AT_ONCE", 5)
    scenario = build_scenario(RECIPE, tmp_path / "scenario")
    *others, weak = [each for each in scenario.deployment.stations if each.kind in ("rain", "soil")]
    stations = [
        replace(each, static=each.static | {"battery_j": Decimal("0.25")}) if each is weak else each
        for each in scenario.deployment.stations
    ]
    scenario = replace(scenario, deployment=replace(scenario.deployment, stations=tuple(stations)))
    kinds = enumerate(("crash", "wipe", "rollback", "pause", "sleep", "partition"))
    in_mid_wave = (
        Fault(330_000 + 30_030 * n, 350_000 + 30_001 * n, kind, tuple(each.node for each in others[n::3]))
        for n, kind in kinds
    )
    scenario = with_faults(scenario, *in_mid_wave, Fault(540_100, 550_000, "crash", (0,)))
    for workers in (0, 3):
        new_simulation(scenario, tmp_path / str(workers), "auto", 1, workers).run_to_end()
    alone = records(tmp_path / "0")
    assert alone["facts"]["outages"], "a battery ran out"
    assert records(tmp_path / "3") == alone


@pytest.mark.slow
def test_a_simulation_whose_worker_is_killed_says_so_and_leaves_no_process(tmp_path):
    others = set(multiprocessing.active_children())
    simulation = new_simulation(build_scenario(RECIPE, tmp_path / "scenario"), tmp_path / "run", "auto", 1, 2)
    with pytest.raises(ChildProcessError, match="ended with code -9"):
        simulation.run_to_end(lambda _: (set(multiprocessing.active_children()) - others).pop().kill())
    assert set(multiprocessing.active_children()) <= others
    assert not json.loads((tmp_path / "run" / "run.json").read_text())["finished"]


def test_a_radio_with_no_latency_is_simulated_in_one_process(tmp_path):
    scenario = build_scenario(replace(RECIPE, radio=replace(RECIPE.radio, hop_latency_ms=0)), tmp_path / "s")
    simulation = new_simulation(scenario, tmp_path / "run", "auto", 1, 2)
    simulation.finish()
    assert not isinstance(simulation, SlicedSimulation)


@pytest.mark.parametrize("workers", [1, 3, 64])
def test_each_battery_node_has_one_worker(tmp_path, workers):
    deployment = build_scenario(RECIPE, tmp_path).deployment
    shares = shares_of(deployment, workers)
    assert sorted(np.concatenate(shares)) == sorted(deployment.registry.nodes_at(deployment.on_battery))
    assert max(map(len, shares)) - min(map(len, shares)) <= 1
