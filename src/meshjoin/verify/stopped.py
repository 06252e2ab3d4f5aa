"""A run that was stopped early is judged as a run of a shorter scenario.

All that was due by the stop is owed, and nothing else: not a window whose deadline had yet to come, nor
a season, which rests on the whole run's weather.
"""

from dataclasses import replace

from meshjoin.scenario.model import Fault, Scenario


def prolonged(scenario: Scenario, finish_ms: int) -> Scenario:
    """A run whose store was lost or stuck near its end has a longer drain, in which to catch up."""
    settings = scenario.deployment.settings
    longer = replace(settings, drain_ms=max(settings.drain_ms, finish_ms - settings.duration_ms))
    return replace(scenario, deployment=replace(scenario.deployment, settings=longer))


def cut_short(scenario: Scenario, ended_ms: int | None) -> Scenario:
    settings = scenario.deployment.settings
    if ended_ms is None or ended_ms >= settings.finish_ms:
        return scenario
    duration_ms = min(settings.duration_ms, ended_ms)
    shorter = replace(
        settings,
        duration_ms=duration_ms,
        drain_ms=ended_ms - duration_ms,
        must_last_season=settings.must_last_season and duration_ms == settings.duration_ms,
    )
    faults = tuple(_ending_by(fault, ended_ms) for fault in scenario.faults if fault.start_ms <= ended_ms)
    return replace(scenario, deployment=replace(scenario.deployment, settings=shorter), faults=faults)


def _ending_by(fault: Fault, ended_ms: int) -> Fault:
    """A wipe or a rollback does its harm as it starts, so it counts even if the stop came before its end."""
    return replace(fault, end_ms=ended_ms if fault.end_ms is None else min(fault.end_ms, ended_ms))
