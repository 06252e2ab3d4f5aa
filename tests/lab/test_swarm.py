"""A short swarm, and every seed that has ever failed.

A seed means something only while the generator and `lab/draw.py` stay as they are, so those that have
failed are kept as archives of their scenarios.
"""

import json
import os
import shutil
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from meshjoin.cli.swarm import follow
from meshjoin.deployment import Hardware
from meshjoin.lab.archive import SUFFIX, unpack
from meshjoin.lab.draw import Trial, draw_trial
from meshjoin.lab.oddities import FIRST_TIED_SEED
from meshjoin.lab.spread import on_local_cores
from meshjoin.lab.swarm import Outcome, Replay, run_saved, run_seed, swarm
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.read import read_scenario
from meshjoin.verify.verdict import verify
from tests.support.commands import meshjoin
from tests.support.niced import niced
from tests.support.seeds import QUICK_SEEDS, SHORT_SWARM

FULL_SIZE_CORES = 16  # each such seed takes five minutes


def saved_in(name):
    """An archive is named for its seed, with `-full` if it has 900 nodes."""
    is_spared = len(os.sched_getaffinity(0)) < FULL_SIZE_CORES and not os.environ.get("CI")
    few_cores = pytest.mark.skipif(is_spared, reason="too few cores, and CI is not set")
    return [
        pytest.param(path, marks=[few_cores] * ("-full" in path.name), id=path.name.removesuffix(SUFFIX))
        for path in sorted((Path(__file__).parent / name).glob(f"*{SUFFIX}"))
    ]


@pytest.mark.parametrize(("ci", "skips"), [("true", False), ("", True)])
def test_no_saved_trial_is_skipped_in_ci_however_few_its_cores(monkeypatch, ci, skips):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0})
    monkeypatch.setenv("CI", ci)
    assert any(mark.args[0] for trial in saved_in("once_failed") for mark in trial.marks) == skips


@pytest.mark.parametrize("seed", SHORT_SWARM)
def test_every_promise_holds(seed):
    outcome = run_seed(seed)
    assert outcome.ok, "\n".join([outcome.summary, *outcome.problems, f"meshjoin swarm --seed {seed}"])


@pytest.mark.parametrize("seed", [*SHORT_SWARM[:4], FIRST_TIED_SEED])
def test_every_promise_holds_with_odd_inputs(seed):
    outcome = run_seed(seed, is_odd=True)
    assert outcome.ok, "\n".join([outcome.summary, *outcome.problems, f"meshjoin swarm --odd --seed {seed}"])


@pytest.mark.parametrize("archive", saved_in("first_dozen") + saved_in("once_failed"))
def test_every_promise_holds_in_a_saved_trial(archive, pytestconfig):
    outcome = niced(pytestconfig, run_saved, Replay(archive))
    assert outcome.ok, "\n".join([outcome.summary, *outcome.problems, f"meshjoin swarm --replay {archive}"])


@pytest.mark.parametrize("worst", ["exact: 1 rows false", "never silently partial: lacks 1", "saved: 1 not"])
def test_late_reports_do_not_hide_anything_worse(worst):
    problems = "on time: names 5", worst, "on time: names 6"
    assert Outcome(1, False, "", problems, 3, 1, 0).reason == f"{worst} (and 2 more)"


def test_a_seed_replays_the_same_in_another_process_and_keeps_its_evidence(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONSAFEPATH", "1")  # as the mapper does, but only until the test ends
    elsewhere = {outcome.seed: outcome for outcome in swarm(QUICK_SEEDS, on_local_cores(2))}
    here = run_seed(QUICK_SEEDS[0], keep=tmp_path)
    assert sorted(elsewhere) == sorted(QUICK_SEEDS)
    assert replace(elsewhere[here.seed], took_s=0) == replace(here, took_s=0)
    assert verify(read_scenario(tmp_path / "scenario"), tmp_path / "run").delivery.windows == here.windows > 0


def test_a_folder_of_saved_trials_is_replayed_with_other_luck_on_the_air(tmp_path):
    archive = min((Path(__file__).parent / "first_dozen").iterdir(), key=lambda path: path.stat().st_size)
    (folder := tmp_path / "saved").mkdir()
    shutil.copy(archive, folder)
    (folder / f"7-full{SUFFIX}").write_text("Too large, and so left alone.")
    replayed = meshjoin(
        "swarm", "--replay", folder, "--air-seed=77", "--air-seed=78", "--workers=2", "--json"
    )
    lines = [json.loads(line) for line in replayed.stdout.splitlines()]
    assert sorted(line["replay"]["air_seed"] for line in lines) == [77, 78]

    same, other = tmp_path / "same", tmp_path / "other"
    run_saved(Replay(archive), same)
    run_saved(Replay(archive, air_seed=77), other)
    for name, is_same in (("scenario/scenario.toml", True), ("run/frames.parquet", False)):
        assert ((same / name).read_bytes() == (other / name).read_bytes()) == is_same


def test_a_trial_that_dies_is_a_failure_whose_reason_is_the_exception(tmp_path):
    (tmp_path / "scenario").write_text("in the way")
    outcome = run_seed(QUICK_SEEDS[0], keep=tmp_path)
    assert "Traceback" in outcome.problems[0]
    assert outcome.reason.endswith("already exists; choose a new folder") and "\n" not in outcome.reason


def test_a_failing_seed_is_saved_exactly_and_fails_in_the_same_way_without_the_generator(
    tmp_path, monkeypatch, capsys
):
    """No battery of 20 J lasts a season, so the queries are refused, which the scenario does not allow."""
    recipe = draw_trial(QUICK_SEEDS[0]).recipe
    recipe = replace(recipe, must_last_season=True, hardware=Hardware(battery_j=20), jitter_ms=300)
    monkeypatch.setattr("meshjoin.lab.swarm.draw_trial", lambda *_: Trial(recipe, "auto", aimed_faults=0))
    outcome = run_seed(recipe.seed)
    assert not follow([outcome], count=2, as_json=False, failures=tmp_path)
    archive, printed = tmp_path / f"{recipe.seed}{SUFFIX}", capsys.readouterr().out
    assert (
        printed.startswith(f"Seed {recipe.seed} FAILED: within budget") and f"--replay {archive}" in printed
    )

    replayed = meshjoin("swarm", "--replay", archive)
    assert (replayed.returncode, replayed.stdout.splitlines()[0]) == (
        1,
        printed.splitlines()[0].replace(f"Seed {recipe.seed}", str(archive)),
    )

    unpack(archive, tmp_path / "saved")
    drawn, saved = build_scenario(recipe, tmp_path / "saved"), read_scenario(tmp_path / "saved")
    assert replace(saved, readings={}) == replace(drawn, readings={})
    for node, trace in drawn.readings.items():
        assert np.array_equal(saved.readings[node].ts, trace.ts)
        assert np.array_equal(saved.readings[node].values, trace.values)
