"""On a run's own readings, a rehearsal gives that run's alarms, though its sensors skip, stop and fail."""

from dataclasses import replace

import pytest

from meshjoin.alarms import records
from meshjoin.base.results.published import Published
from meshjoin.emulator.virtual import Simulation
from meshjoin.lab.floods import draw_floods
from meshjoin.rehearsal.record import Record
from meshjoin.rehearsal.rehearse import rehearse
from meshjoin.scenario.model import Air


def both(seed, folder):
    scenario, truth = draw_floods(seed, folder / "scenario")
    rules = {name: rule.model_dump_json() for name, rule in truth.rules.items()}
    deployment = replace(scenario.deployment, alarm_rules=rules)
    scenario = replace(scenario, deployment=deployment, faults=(), air=Air(loss=0), links=None)
    Simulation(scenario, folder / "run", "auto", seed).run_to_end()
    store = Published(folder / "run" / "base.sqlite", deployment)
    reports = {each.report: each for each in store.reports(0, None, 100_000)}
    events = [each for each in store.read(lambda db: records.events(db, 0, 100_000)) if each.report]
    texts, lived, tried = [(each.name, each.sql) for each in scenario.queries], set(), set()
    for name in {each.query for each in reports.values()}:
        own = [each for each in reports.values() if each.query == name]
        span_ms = min(each.window_start for each in own), max(each.window_end for each in own)
        for each in rehearse(Record.of_scenario(scenario), span_ms, texts, truth.rules, name).tried.alarms:
            tried.add((name, *each.place.values(), each.since_ms, each.last_match_ms, each.cleared_ms))
    ended = [(each.alarm, reports[each.report].window_end) for each in events if each.change == "cleared"]
    for alarm, cleared_ms in [*ended, *((each, None) for each in store.read(records.open_alarms))]:
        if alarm.rule in rules:
            lived.add((alarm.rule, *alarm.place.values(), alarm.since_ms, alarm.last_match_ms, cleared_ms))
    return tried, lived


@pytest.mark.parametrize("seed", range(1, 5))
def test_a_rehearsal_gives_a_runs_alarms(seed, tmp_path):
    tried, lived = both(seed, tmp_path)
    assert tried == lived and any(each[-1] for each in tried)
