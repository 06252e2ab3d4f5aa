"""Runs every checker over one run, and gathers the figures."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from meshjoin.scenario.model import Fault, Scenario, ScheduledQuery
from meshjoin.scenario.topology import delivery_ratios
from meshjoin.verify import budgets, windows
from meshjoin.verify.air import AirCheck
from meshjoin.verify.energy import Energy, charges_for, energy_of, flat_batteries
from meshjoin.verify.naming import check_naming
from meshjoin.verify.outages import SLACK_MS, Outages
from meshjoin.verify.question import NotAQuestion, understand
from meshjoin.verify.record import Frames, Record, Report, read_frames, read_record
from meshjoin.verify.rows import RowCheck
from meshjoin.verify.truth import Truth
from meshjoin.verify.violation import Promise, Violation
from meshjoin.verify.word import check_word, word_at_base


@dataclass(frozen=True)
class Delivery:
    """Delays run from a window's end to its first report."""

    windows: int
    complete_at_first: int
    complete_at_last: int
    revisions: int
    delay_p50_ms: float
    delay_p99_ms: float
    delay_max_ms: float


@dataclass(frozen=True)
class Verdict:
    violations: tuple[Violation, ...]
    energy: Energy
    delivery: Delivery
    frames: int
    peak_ram_bytes: int

    @property
    def ok(self) -> bool:
        return not self.violations

    def broken(self) -> dict[Promise, list[str]]:
        """What was found against each promise that does not hold."""
        found = {promise: [v.detail for v in self.violations if v.promise == promise] for promise in Promise}
        return {promise: details for promise, details in found.items() if details}


def verify(scenario: Scenario, run: Path, also_faults: Sequence[Fault] = (), threads: int = 1) -> Verdict:
    """`also_faults` are those injected from outside, which the scenario does not list."""
    deployment, ratios = scenario.deployment, delivery_ratios(scenario)
    record, frames = read_record(run), read_frames(run, deployment)
    faults = [*scenario.faults, *also_faults]
    slack_ms = max(SLACK_MS, round(1000 * (record.speed or 0)))
    outages = Outages(scenario, faults, slack_ms)
    charges = charges_for(frames, deployment, ratios, outages)
    if flat := flat_batteries(charges, deployment):
        outages = Outages(scenario, [*faults, *flat], slack_ms)
        charges = charges_for(frames, deployment, ratios, outages)
    energy = energy_of(charges, deployment)
    scenario = _with_repeated_submissions(scenario, record, outages.base_remembers_from_ms)
    violations = (
        *_check_results(scenario, record, frames, outages, threads),
        *budgets.check_saved(scenario, record, outages),
        *budgets.check_memory(scenario, record),
        *budgets.check_admission(scenario, record, outages),
        *budgets.check_season(scenario, record, energy),
        *AirCheck(frames, deployment, ratios, outages, scenario.air.burst_ms).check(),
    )
    peak_ram_bytes = max((ram_bytes for ram_bytes, _ in record.peaks_bytes.values()), default=0)
    return Verdict(violations, energy, delivery_of(record.reports), len(frames.src), peak_ram_bytes)


def delivery_of(reports: Sequence[Report]) -> Delivery:
    firsts = [report for report in reports if report.revision == 0]
    delays_ms = [report.reported_at - report.window_end for report in firsts] or [0]
    return Delivery(
        len(firsts),
        sum(report.status == "complete" for report in firsts),
        sum(report.status == "complete" for report in reports),
        len(reports) - len(firsts),
        *np.percentile(delays_ms, [50, 99, 100]).tolist(),
    )


def _with_repeated_submissions(scenario: Scenario, record: Record, wiped_until_ms: int) -> Scenario:
    """After a wipe, queries are submitted anew. One that had been dropped by then need not be."""
    decided = {admission.query for admission in record.admissions}
    queries = tuple(
        replace(query, submit_ms=max(query.submit_ms, wiped_until_ms))
        for query in scenario.queries
        if query.drop_ms is None or query.drop_ms > wiped_until_ms or query.name in decided
    )
    return replace(scenario, queries=queries)


def _admitted(scenario: Scenario, record: Record) -> dict[str, ScheduledQuery]:
    """Where statements share a name, decisions are matched with them in order of submission."""
    waiting = sorted(scenario.queries, key=lambda query: query.submit_ms)
    admitted: dict[str, ScheduledQuery] = {}
    for admission in record.admissions:
        if query := next((query for query in waiting if query.name == admission.query), None):
            waiting.remove(query)
            if admission.admitted:
                admitted.setdefault(query.name, query)
    return admitted


def _check_results(
    scenario: Scenario, record: Record, frames: Frames, outages: Outages, threads: int
) -> Iterator[Violation]:
    deployment, admitted = scenario.deployment, _admitted(scenario, record)
    yield from windows.check_publication(record, admitted, deployment.settings.finish_ms, outages)
    truth = Truth(scenario, record.saved, threads)
    word = word_at_base(frames, len(deployment.stations), {report.reported_at for report in record.reports})
    rows = RowCheck(truth, deployment, outages, word)
    for name, query in admitted.items():
        try:
            question = understand(query, deployment.settings)
            pairs = truth.answer(question)
        except NotAQuestion as error:
            yield Violation(Promise.EXACT, f"{name} was admitted, but has no true answer: {error}")
            continue
        reports = [report for report in record.reports if report.query == name]
        sources = {deployment.stations[index].node for index in np.union1d(*pairs)}
        yield from windows.check_order(question, reports)
        yield from windows.check_revisions(reports)
        yield from windows.check_deadlines(question, reports, deployment.settings, outages)
        yield from check_naming(reports, sources, deployment, outages)
        yield from rows.check(question, reports, record.rows(name))
        yield from check_word(reports, pairs, word, deployment)
