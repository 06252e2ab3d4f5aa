"""A short swarm, and every seed that has ever failed.

A seed means something only while the generator and `lab/draw.py` stay as they are.
"""

from dataclasses import replace
from pathlib import Path

import pytest

from meshjoin.lab.draw import draw_trial
from meshjoin.lab.spread import on_local_cores
from meshjoin.lab.swarm import run_seed, swarm
from meshjoin.scenario.read import read_scenario
from meshjoin.verify.verdict import verify

SHORT_SWARM = range(1, 13)
ONCE_FAILED, STILL_FAILING = (
    [int(line) for line in (Path(__file__).parent / name).read_text().split()]
    for name in ("once_failed.txt", "still_failing.txt")
)
QUICK_SEEDS = sorted(SHORT_SWARM, key=lambda seed: draw_trial(seed).recipe.nodes)[:2]


@pytest.mark.parametrize("seed", sorted({*SHORT_SWARM, *ONCE_FAILED}))
def test_every_promise_holds(seed):
    outcome = run_seed(seed)
    assert outcome.ok, "\n".join([outcome.summary, *outcome.problems, outcome.replay_command])


@pytest.mark.parametrize("seed", STILL_FAILING)
def test_a_seed_that_still_names_reachable_sources_breaks_no_other_promise(seed):
    """These are open bugs, described in journal/calls.md. One that is mended moves to once_failed.txt."""
    outcome = run_seed(seed)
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
