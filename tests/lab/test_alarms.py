"""The swarm's model passes the alarms as they are, and catches each way of spoiling them."""

import pytest

from meshjoin.alarms.findings import Finding
from meshjoin.alarms.judge import Judge
from meshjoin.lab.alarms import AlarmTrial
from tests.support.mesh import DRY, FLAGS, STORM, columns_of

TAKE = Judge._take_match


def only_live(judge, place):
    return judge._is_newest(0) and TAKE(judge, place)


@pytest.mark.parametrize(
    "spoilt, complaint",
    [
        (None, ""),
        ((Finding, "doubt_of", lambda *_: None), "was cleared without proof"),
        ((Finding, "is_quiet", lambda *_: False), "was not cleared"),
        ((Judge, "_take_match", only_live), "matched, and nobody was told"),
    ],
)
def test_two_storms_of_which_one_comes_and_goes_unheard(monkeypatch, spoilt, complaint):
    if spoilt:
        monkeypatch.setattr(*spoilt)
    mesh = columns_of("base", "relay", "rain soil", seconds=1_500).running(FLAGS)
    trial = AlarmTrial(mesh.scenario, mesh.simulation)
    trial.set_rules(mesh.simulation.now_ms)
    mesh.measure(**STORM)
    mesh.run_to(405).fault("partition", 2, for_s=200)
    mesh.measure(rain=0)
    mesh.run_to(900).fault("partition", 2, for_s=300)
    mesh.run_to(930).measure(**STORM)
    mesh.run_to(1_080).measure(**DRY)
    mesh.run_to(1_600)
    problems = "\n".join(trial.problems())
    assert complaint in problems and bool(problems) == bool(spoilt)
