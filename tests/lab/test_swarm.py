"""A short swarm, and every seed that has ever failed.

A seed means something only while the generator and `lab/draw.py` stay as they are.
"""

import os
from dataclasses import replace
from pathlib import Path

import pytest

from meshjoin.lab.draw import draw_trial
from meshjoin.lab.spread import on_local_cores
from meshjoin.lab.swarm import run_seed, swarm
from meshjoin.scenario.read import read_scenario
from meshjoin.verify.verdict import verify

SHORT_SWARM = range(1, 13)  # of these, 4 and 5 have once failed
FULL_SIZE_CORES = 16  # each such seed takes two minutes
QUICK_SEEDS = sorted(SHORT_SWARM, key=lambda seed: draw_trial(seed).recipe.nodes)[:2]


def listed_in(name):
    """A line holds a seed, and the word `full` if it has 900 nodes."""
    few_cores = pytest.mark.skipif(len(os.sched_getaffinity(0)) < FULL_SIZE_CORES, reason="too few cores")
    return [
        pytest.param(int(seed), bool(full), marks=[few_cores] * len(full), id="-".join([seed, *full]))
        for seed, *full in map(str.split, (Path(__file__).parent / name).read_text().splitlines())
    ]


@pytest.mark.parametrize(
    ("seed", "full_size"), [*((seed, False) for seed in SHORT_SWARM), *listed_in("once_failed.txt")]
)
def test_every_promise_holds(seed, full_size):
    outcome = run_seed(seed, full_size)
    assert outcome.ok, "\n".join([outcome.summary, *outcome.problems, outcome.replay_command])


@pytest.mark.parametrize(("seed", "full_size"), listed_in("still_failing.txt"))
def test_a_seed_that_still_names_reachable_sources_breaks_no_other_promise(seed, full_size):
    """These are open bugs, described in journal/necks.md. One that is mended moves to once_failed.txt."""
    outcome = run_seed(seed, full_size)
    assert all(problem.endswith("reachable and whole") for problem in outcome.problems)
    assert all(problem.startswith("on time") for problem in outcome.problems)
    if not outcome.ok:
        pytest.xfail(outcome.problems[0])


def test_a_seed_replays_the_same_in_another_process_and_keeps_its_evidence(tmp_path):
    elsewhere = {outcome.seed: outcome for outcome in swarm(QUICK_SEEDS, on_local_cores(2))}
    here = run_seed(QUICK_SEEDS[0], keep=tmp_path)
    assert sorted(elsewhere) == sorted(QUICK_SEEDS)
    assert replace(elsewhere[here.seed], took_s=0) == replace(here, took_s=0)
    assert verify(read_scenario(tmp_path / "scenario"), tmp_path / "run").delivery.windows == here.windows > 0


def test_a_trial_that_dies_is_a_failure_with_a_way_to_replay_it(tmp_path):
    (tmp_path / "scenario").write_text("in the way")
    outcome = run_seed(QUICK_SEEDS[0], keep=tmp_path)
    assert "Traceback" in outcome.problems[0]
    assert f"meshjoin swarm --seed {QUICK_SEEDS[0]} --keep" in outcome.replay_command
