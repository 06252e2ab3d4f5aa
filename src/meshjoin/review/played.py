"""The scenario of a run as it was really played: with what operators did, and only as far as it got."""

import json
from collections import Counter
from dataclasses import replace
from pathlib import Path

from meshjoin.base.results.archive import Archive
from meshjoin.base.store import QueryRecord
from meshjoin.emulator.run_folder import STORE_NAME
from meshjoin.scenario.model import Fault, Scenario, ScenarioError, ScheduledQuery
from meshjoin.scenario.read import as_it_happened, read_scenario
from meshjoin.serve.logs import AUDIT_NAME
from meshjoin.verify.record import read_record


def scenario_folder(run: Path, given: Path | None) -> Path:
    """The one that was given, or else the one that the run names."""
    if not (run / "outages.csv").exists():
        raise ScenarioError.at(run, None, "this is not the folder of a run that has ended")
    folder = given or run / json.loads((run / "run.json").read_text()).get("scenario", "")
    if not given and not (folder / "scenario.toml").exists():
        raise ScenarioError.at(run, None, "its scenario has moved: give it with --scenario")
    return folder


def as_played(run: Path, given: Path | None) -> Scenario:
    scenario = as_it_happened(read_scenario(scenario_folder(run, given)), run)
    if (run / AUDIT_NAME).exists():
        scenario = _with_live_queries(scenario, run)
    ended_ms = json.loads((run / "run.json").read_text())["ended_ms"]
    return (
        _cut_short(scenario, run, ended_ms) if ended_ms < scenario.deployment.settings.finish_ms else scenario
    )


def rewritten_queries(scenario: Scenario, run: Path) -> list[str]:
    """Those that were resumed or replaced. The verifier knows one text and one span for each name."""
    admissions = Counter(record.name for record in _records(scenario, run) if record.admitted)
    return [name for name, count in admissions.items() if count > 1]


def _records(scenario: Scenario, run: Path) -> list[QueryRecord]:
    return Archive(run / STORE_NAME, scenario.deployment).queries()


def _with_live_queries(scenario: Scenario, run: Path) -> Scenario:
    """Only the base knows when an operator's changes took effect. To refuse them breaks no promise."""
    records = sorted(_records(scenario, run), key=lambda record: record.admitted)
    queries = {r.name: ScheduledQuery(r.name, r.sql, r.submitted_ms, r.dropped_ms) for r in records}
    unplanned = queries.keys() - {query.name for query in scenario.queries}
    return replace(scenario, queries=tuple(queries.values()), may_refuse=scenario.may_refuse | unplanned)


def _cut_short(scenario: Scenario, run: Path, ended_ms: int) -> Scenario:
    """As if the power had failed everywhere. A window whose deadline had not come is not owed."""
    deployment, settings = scenario.deployment, scenario.deployment.settings
    reported_ms = {
        report.query: report.window_end for report in read_record(run).reports if not report.revision
    }

    def owing(query: ScheduledQuery) -> ScheduledQuery:
        until_ms = max(reported_ms.get(query.name, 0), ended_ms - settings.deadline_ms)
        return replace(query, drop_ms=until_ms if query.drop_ms is None else min(query.drop_ms, until_ms))

    duration_ms = min(settings.duration_ms, ended_ms)
    shorter = replace(settings, duration_ms=duration_ms, drain_ms=ended_ms - duration_ms)
    return replace(
        scenario,
        deployment=replace(deployment, settings=shorter),
        queries=tuple(owing(query) for query in scenario.queries if query.submit_ms <= ended_ms),
        faults=(*scenario.faults, Fault(ended_ms, None, "crash", tuple(deployment.index_of))),
    )
