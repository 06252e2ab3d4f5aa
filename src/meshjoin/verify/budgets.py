"""Was every reading saved, every query admitted, and every node within its memory and battery?"""

from collections.abc import Collection, Iterator

import numpy as np

from meshjoin.scenario.model import Scenario
from meshjoin.verify.energy import Energy
from meshjoin.verify.outages import Outages
from meshjoin.verify.record import Integers, Record, integers
from meshjoin.verify.violation import Promise, Violation, seconds


def check_saved(scenario: Scenario, record: Record, outages: Outages) -> Iterator[Violation]:
    saved = record.saved.sort_by("node")
    nodes, times = integers(saved["node"]), integers(saved["ts"])
    for node in np.setdiff1d(nodes, list(scenario.readings)):
        yield Violation(Promise.SAVED, f"node {node} saved readings, but is not a sensor")
    slack_ms, finish_ms = outages.slack_ms, scenario.deployment.settings.finish_ms
    for node, trace in scenario.readings.items():
        mine = times[slice(*np.searchsorted(nodes, [node, node + 1]))]
        taken = trace.ts[(trace.ts < finish_ms - slack_ms) & ~outages.not_sampling(node, trace.ts, slack_ms)]
        possible = trace.ts[~outages.not_sampling(node, trace.ts, -slack_ms)]
        yield from _complain(node, np.setdiff1d(taken, mine), "were taken and not saved")
        yield from _complain(node, np.setdiff1d(mine, possible), "were saved and cannot have been taken")


def _complain(node: int, ts: Integers, problem: str) -> Iterator[Violation]:
    if len(ts):
        yield Violation(Promise.SAVED, f"node {node}: {len(ts)} readings {problem}, from {seconds(ts[0])}")


def check_memory(scenario: Scenario, record: Record) -> Iterator[Violation]:
    hardware = scenario.deployment.settings.hardware
    for station in (scenario.deployment.stations[index] for index in scenario.deployment.on_battery):
        if station.node not in record.peaks_bytes:
            yield Violation(Promise.WITHIN_BUDGET, f"memory.csv has no line for node {station.node}")
            continue
        ram_bytes, flash_bytes = record.peaks_bytes[station.node]
        for memory, used, size in (
            ("RAM", ram_bytes, hardware.ram_bytes),
            ("flash", flash_bytes, hardware.flash_bytes),
        ):
            if used > size:
                yield Violation(
                    Promise.WITHIN_BUDGET, f"node {station.node} used {used} of {size} bytes of {memory}"
                )


def check_admission(
    scenario: Scenario, record: Record, outages: Outages, paused: Collection[str] = ()
) -> Iterator[Violation]:
    """An operator had `paused` another text under each of these names, which keeps the name."""
    settings = scenario.deployment.settings
    expected = {query.name for query in scenario.queries} - scenario.may_refuse
    for query, admitted, reason in record.admissions:
        if not admitted and query in paused and f"{query} is paused".lower() in (reason or "").lower():
            continue
        if not admitted and query in expected:
            yield Violation(Promise.WITHIN_BUDGET, f"{query} was refused: {reason}")
        elif not admitted and not reason:
            yield Violation(Promise.WITHIN_BUDGET, f"{query} was refused with no reason given")
    decided = {admission.query.lower() for admission in record.admissions}
    for each in scenario.queries:
        answerable = outages.base_has_had_ms(each.submit_ms, outages.slack_ms) < settings.finish_ms
        if answerable and each.name.lower() not in decided:
            yield Violation(Promise.WITHIN_BUDGET, f"{each.name} was neither admitted nor refused")


def check_season(scenario: Scenario, record: Record, energy: Energy) -> Iterator[Violation]:
    settings = scenario.deployment.settings
    if settings.must_last_season and record.strategy == "auto" and energy.days < settings.season_days:
        detail = (
            f"node {energy.first_to_die} lasts {energy.days:.0f} days of a season of {settings.season_days:g}"
        )
        yield Violation(Promise.WITHIN_BUDGET, detail)
