"""The swarm's model passes the alarms as they are, and catches each way of spoiling them."""

from types import SimpleNamespace

import pytest

from meshjoin.alarms.judge import Judge
from meshjoin.alarms.model import Rule
from meshjoin.alarms.verdicts import QUIET, Window
from meshjoin.base.alarms import clearing
from meshjoin.base.alarms.evidence import Gathering
from meshjoin.base.alarms.examination import Case
from meshjoin.lab.alarms import AlarmTrial, Truth, _not_in_alarm
from meshjoin.lab.floods import run_flood_seed
from tests.support.mesh import DRY, STORM, columns_of, summary

TOTAL = summary("wet", "SELECT node FROM rain GROUP BY node HAVING sum(mm) >= 27")
WEIGH = Judge._weigh


def only_live(judge, *arguments, **options):
    return judge._timeline.get(1) or WEIGH(judge, *arguments, **options)


@pytest.mark.parametrize(
    "spoilt, complaint",
    [
        ([], ""),
        (
            [
                (Window, "why_unknown", lambda *_: None),
                (Gathering, "of", lambda _, __, life, *___: (Case({}, life, {}), {})),
            ],
            "cleared without proof",
        ),
        ([(clearing, "examine", lambda _, __, cases: dict.fromkeys(cases, QUIET))], "cleared without proof"),
        ([(clearing, "calm_end", lambda *_: None)], "was not cleared"),
        ([(Judge, "_weigh", only_live)], "matched, and nobody was told"),
    ],
    ids=["sound", "blind to doubt", "blind to skips", "never clears", "deaf to revisions"],
)
def test_storms_in_which_a_gauge_skips_and_of_which_one_comes_and_goes_unheard(
    monkeypatch, spoilt, complaint
):
    for each in spoilt:
        monkeypatch.setattr(*each)
    mesh, whole = (columns_of("base", "relay", "rain soil", seconds=2_400) for _ in range(2))
    mesh.not_sampling(2, 340, 350).not_sampling(2, 370, 380).running(TOTAL)
    true = whole.running(TOTAL).simulation.world.motes[2].sensor
    readings = {}
    trial = AlarmTrial(mesh.scenario, mesh.simulation, Truth(readings, {"wet": Rule(place=["node"])}))
    trial.set_rules(mesh.simulation.now_ms)
    for at_s, levels, cut_off_s in (
        (240, STORM, 0),
        (405, STORM, 200),
        (500, DRY, 0),
        (900, DRY, 300),
        (930, STORM, 0),
        (1_080, DRY, 0),
    ):
        for each in mesh, whole:
            each.run_to(at_s).measure(**levels)
        if cut_off_s:
            mesh.fault("partition", 2, for_s=cut_off_s)
    mesh.run_to(2_500)
    readings[2], mesh.scenario.readings[2] = true.trace, mesh.simulation.world.motes[2].sensor.trace
    problems = "\n".join(trial.problems())
    assert complaint in problems and bool(problems) == bool(spoilt), problems


@pytest.mark.parametrize("seed", [*range(1, 9), 9810006])
def test_every_promise_holds_in_a_trial_of_floods(seed):
    outcome = run_flood_seed(seed)
    assert outcome.ok and outcome.windows, outcome.problems


def test_a_raising_that_comes_after_its_report_is_caught():
    def raised(at_ms, report=7):
        return [SimpleNamespace(at_ms=at_ms, report=report, alarm=SimpleNamespace(alarm=1, ended_ms=None))]

    reports = [SimpleNamespace(report=7, reported_at=5_000)]
    assert not [*_not_in_alarm(reports, raised(5_000))]
    for events in raised(5_001), raised(5_000, report=8):
        assert [*_not_in_alarm(reports, events)] == ["matches, and is not in alarm: at report 7"]
