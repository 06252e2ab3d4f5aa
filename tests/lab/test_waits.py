import json
from itertools import islice

import pytest

from meshjoin.lab.draw import draw_trial, hard_seeds
from meshjoin.lab.figures import comparison
from meshjoin.lab.waits import Stopwatch
from meshjoin.scenario.model import Fault, ScenarioError
from tests.support.mesh import FLASH_FLOOD, STORM, line_of

GAUGE, RELAY = 2, 1


def stormy_line(*faults):
    mesh = line_of("base", "relay", "rain", "soil", seconds=180)
    mesh._faults = faults
    mesh.running(FLASH_FLOOD).measure(**STORM)
    return mesh, Stopwatch(mesh.scenario, mesh.simulation)


def waits_by_end_s(mesh, stopwatch):
    mesh.simulation.run_to_end()
    return {wait.end_ms // 1000: wait for wait in stopwatch.waits(mesh.folder)}


def silence(mesh, from_s, until_s):
    """Of the gauge's link, which no fault explains."""
    for at_s, delivers in ((from_s, 0), (until_s, 0.85)):
        mesh.run_to(at_s)
        mesh.set_link(GAUGE, RELAY, delivers)


def test_a_window_waits_until_the_last_reachable_source_is_in():
    mesh, stopwatch = stormy_line()
    silence(mesh, 329, 350)
    waits = waits_by_end_s(mesh, stopwatch)
    assert waits[330].wait_ms == pytest.approx(mesh.reports(300)[0].reported_at - 330_000, abs=1_000)
    assert waits[330].wait_ms > 20_000 > 5_000 > waits[420].wait_ms and not waits[330].is_late


def test_a_report_that_wrongly_names_a_source_has_waited_for_the_whole_deadline():
    mesh, stopwatch = stormy_line()
    silence(mesh, 299, 400)
    assert waits_by_end_s(mesh, stopwatch)[330][1:] == (60_000, True)


def test_a_source_that_may_be_named_is_not_waited_for():
    mesh, stopwatch = stormy_line(Fault(329_000, 400_000, "crash", (GAUGE,)))
    wait = waits_by_end_s(mesh, stopwatch)[330]
    assert wait.wait_ms <= 15_500 < mesh.reports(300)[0].reported_at - 330_000 and not wait.is_late


def test_a_window_whose_deadline_meets_an_outage_of_the_base_has_no_wait():
    waits = waits_by_end_s(*stormy_line(Fault(335_000, 400_000, "crash", (0,))))
    assert list(waits) == [270, 420]


def test_hard_seeds_have_damage_and_are_a_small_part_of_all():
    seeds = list(islice(hard_seeds(980_001), 50))
    assert all((r := draw_trial(seed, True).recipe).patchy or r.mass_failures for seed in seeds)
    assert 250 < seeds[-1] - 980_001 < 700


def results(path, *waits_s):
    trials = (
        {"seed": seed, "summary": "", "replay": None, "hottest_mw": 1, "radio_j": 2}
        | {"waits": [[0, 1000 * wait_s, wait_s == 60]] if wait_s else []}
        for seed, wait_s in enumerate(waits_s)
    )
    path.write_text("".join(json.dumps(trial) + "\n" for trial in trials))
    return path


def test_two_swarms_are_compared_on_the_trials_that_both_measured(tmp_path):
    before, after = results(tmp_path / "a", 60, 40, 5, 60), results(tmp_path / "b", 20, 20, 35, None)
    lines = [" ".join(line.split()) for line in comparison(before, after).splitlines()]
    assert lines[0] == "3 trials in common, of 4 and 3 measured."
    assert "late window ends 1 0 1 0 -3 to +0" in lines and "waits over 30 s 2 1 2 1 -3 to +3" in lines


def test_a_file_that_the_swarm_did_not_write_is_refused_by_its_line(tmp_path):
    (tmp_path / "b").write_text("3 of 3 seeds passed.\n")
    with pytest.raises(ScenarioError, match="is not a line that"):
        comparison(results(tmp_path / "a", 5), tmp_path / "b")
