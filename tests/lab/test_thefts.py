"""The swarm's changes of key: they keep their promises, and a mesh that would not is found out."""

from collections import Counter

import pytest

from meshjoin.emulator.parallel.simulation import new_simulation
from meshjoin.lab.review.wiretap import Role, Wiretap, frame_log, kind_of
from meshjoin.lab.thefts import FIRST_ROBBED_SEED, TheftTrial, _Theft, with_thefts
from meshjoin.net.rekeying import Rekeying
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import Recipe
from meshjoin.verify.verdict import verify
from tests.support.known_issues import known_issue, promised


def robbed(folder, seed=FIRST_ROBBED_SEED):
    recipe = Recipe(seed=seed, nodes=16, queries=1, gateways=1, faults=3, warmup_s=300, duration_s=800)
    return with_thefts(build_scenario(recipe, folder / "scenario"))


def problems_in(scenario, run, workers=0):
    simulation = new_simulation(scenario, run, "auto", 1, workers)
    simulation.run_to_end((trial := TheftTrial(scenario, simulation)).look)
    return trial.problems


def kinds_in(scenario, run):
    tapped = Wiretap(run, scenario.deployment.settings).read(frame_log(run))
    return [
        (each.start_us, kind_of(each.message)) for each in tapped if each.role == Role.FIRST and each.message
    ]


def test_an_earlier_seed_has_no_theft(tmp_path):
    scenario = robbed(tmp_path, FIRST_ROBBED_SEED - 1)
    assert not problems_in(scenario, tmp_path / "run")
    assert not [kind for _, kind in kinds_in(scenario, tmp_path / "run") if kind.startswith("key")]


def test_a_later_one_keeps_every_promise_and_its_frames_can_be_traced_to_the_end(tmp_path):
    scenario, run = robbed(tmp_path), tmp_path / "run"
    assert not problems_in(scenario, run)
    assert verify(scenario, run).ok
    kinds = kinds_in(scenario, run)
    changed_us = min(at_us for at_us, kind in kinds if kind == "key page")
    assert Counter(kind for at_us, kind in kinds if at_us > changed_us + 150e6)["wave"] > 20


def test_nodes_that_never_forget_the_old_key_are_found_out(tmp_path, monkeypatch):
    monkeypatch.setattr("meshjoin.net.rekeying.GRACE_MS", 10**9)
    assert any("still believe" in each for each in problems_in(robbed(tmp_path), tmp_path / "run"))


def test_so_is_a_list_that_leaves_out_a_node_without_the_key(tmp_path, monkeypatch):
    monkeypatch.setattr(Rekeying, "on_clear", lambda *_: True)
    monkeypatch.setattr("meshjoin.base.keys.Keys.lacking", [])
    assert any("are not listed" in each for each in problems_in(robbed(tmp_path), tmp_path / "run"))


@pytest.mark.slow
def test_workers_give_the_same_frames_through_a_change_of_key(tmp_path):
    scenario = robbed(tmp_path)
    assert not any(problems_in(scenario, tmp_path / str(workers), workers) for workers in (0, 2))
    assert frame_log(tmp_path / "0") == frame_log(tmp_path / "2")


@known_issue("many-thefts-take-longer")
def test_the_keys_of_ninety_nodes_are_useless_within_five_minutes(tmp_path, monkeypatch):
    stolen = set(range(500, 45_500, 500))
    monkeypatch.setattr("meshjoin.lab.thefts._draw", lambda _: [_Theft(200_000, stolen)])
    problems = problems_in(robbed(tmp_path), tmp_path / "run")
    assert all("still believe" in each for each in problems)
    promised(not problems, problems)
