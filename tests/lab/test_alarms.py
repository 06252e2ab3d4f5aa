"""The swarm's check of alarms must notice each way in which they could be wrong."""

from dataclasses import replace

import pytest

from meshjoin.alarms.reader import Columns, Reader
from meshjoin.alarms.records import Records
from meshjoin.alarms.tracker import Tracker
from meshjoin.emulator.virtual import simulate
from meshjoin.lab.alarms import alarm_problems
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import Recipe, Weather
from meshjoin.scenario.model import Fault, ScheduledQuery

SELECTS = {
    "heavy": "SELECT node, mm FROM rain WHERE mm > 6",
    "lightest": "SELECT node, max(mm) AS mm FROM rain GROUP BY node ORDER BY 2, 1 LIMIT 1",
}
DRAWS = range(4)  # of the rules

window_of, observe = Reader.window, Tracker.observe
MISTAKES = {
    "silence is taken for dry weather": (
        Reader, "window", lambda reader, report: replace(window_of(reader, report), silent=frozenset())
    ),
    "no source is thought to matter": (Columns, "sources", lambda *_: frozenset()),
    "any provisional row counts": (Columns, "keeps_places", property(lambda _: True, lambda *_: None)),
    "revisions are ignored": (
        Tracker, "observe", lambda *seen, is_late: None if is_late else observe(*seen, is_late=False)
    ),
    "a restart forgets the alarms": (Records, "lasting_until", lambda *_: []),
}  # fmt: skip


@pytest.fixture(scope="module")
def problems(tmp_path_factory):
    """Of a storm in which the gauges are cut off, half of them at a time."""
    run, recipe = (
        tmp_path_factory.mktemp("run"),
        Recipe(nodes=30, weather=Weather.STORM, warmup_s=240, duration_s=1200),
    )
    scenario = build_scenario(replace(recipe, must_last_season=False), run)
    gauges = [station.node for station in scenario.deployment.stations if station.kind == "rain"]
    texts = {
        name: f"CREATE QUERY {name} AS {sql} WINDOW TUMBLING (SIZE 30 SECONDS)"
        for name, sql in SELECTS.items()
    }
    faults = (
        Fault(400_000, 700_000, "sleep", tuple(gauges[::2])),
        Fault(800_000, 950_000, "sleep", tuple(gauges[1::2])),
    )
    simulate(
        replace(scenario, queries=tuple(ScheduledQuery(*each) for each in texts.items()), faults=faults),
        run,
        "auto",
        1,
    )
    return lambda: any(alarm_problems(scenario.deployment, run, seed) for seed in DRAWS)


def test_the_alarms_agree_with_the_model(problems):
    assert not problems()


@pytest.mark.parametrize("mistake", MISTAKES)
def test_a_mistake_is_noticed(problems, mistake, monkeypatch):
    monkeypatch.setattr(*MISTAKES[mistake], raising=False)
    assert problems()
