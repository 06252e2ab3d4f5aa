"""Runs every checker over one run, and gathers the figures."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from meshjoin.scenario.model import Fault, Scenario
from meshjoin.scenario.topology import delivery_ratios
from meshjoin.verify import budgets
from meshjoin.verify.duty import Duty, duty_of
from meshjoin.verify.energy import Energy, charges_for, days_once_recovered, energy_of, flat_batteries
from meshjoin.verify.frames import FrameCheck
from meshjoin.verify.outages import SLACK_MS, Outages
from meshjoin.verify.record import FLEET, Record, Report, read_frames, read_record
from meshjoin.verify.requests import check_requests
from meshjoin.verify.restores import as_restored, stops_among
from meshjoin.verify.results import ResultCheck
from meshjoin.verify.spans import SpanCheck, read_spans
from meshjoin.verify.stamps import StampCheck
from meshjoin.verify.stopped import cut_short, prolonged
from meshjoin.verify.submissions import History
from meshjoin.verify.violation import Promise, Violation, seconds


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
    live_changes: int  # queries that were added, or ended early, on the word of the base's history alone
    stopped_ms: int | None  # if that was before the scenario's end
    restored_ms: tuple[int, ...]  # when the store lost commits, which is put down to an operator
    unwritable_ms: tuple[tuple[int, int], ...] = ()  # when the base said that its store took no commits
    settled_days: float | None = None  # if the season is judged by these, and not by `energy.days`
    unwired_ms: int = 0  # for which a deployment's base had no gateway, after its warm-up
    duty: Duty | None = None

    @property
    def ok(self) -> bool:
        return not self.violations

    @property
    def caveats(self) -> list[str]:
        """What a reader should know of how far the verdict goes."""
        caveats = []
        if self.live_changes:
            caveats.append(f"Operators added or ended {self.live_changes} queries, going by queries.json.")
        if self.stopped_ms is not None:
            caveats.append(f"The run was stopped at {seconds(self.stopped_ms)}, and is judged that far.")
        for at_ms in self.restored_ms:
            excuse = "That is excused as a restore by hand. If nobody restored or deleted it, it is a bug."
            caveats.append(f"Note that {_loss_at(at_ms)}. {excuse}")
        for from_ms, until_ms in self.unwritable_ms:
            span = f"From {seconds(from_ms)} to {seconds(until_ms)} the base could not write to its store"
            caveats.append(f"{span}. Reports may wait for that. If its disk had room, it is a bug.")
        if self.unwired_ms:
            caveats.append(
                f"For {seconds(self.unwired_ms)}, no gateway reached the base. Reports may wait for that."
            )
        if self.settled_days is not None:
            caveats.append(
                f"The first battery lasts {self.settled_days:.0f} days if the base need not learn the mesh "
                "again and again, and the season is judged by that."
            )
        return caveats

    def broken(self) -> dict[Promise, list[str]]:
        """What was found against each promise that does not hold."""
        found = {promise: [v.detail for v in self.violations if v.promise == promise] for promise in Promise}
        return {promise: details for promise, details in found.items() if details}


# `operated` gains a verdict on queries that were changed by hand. The gain was not measured. Off, since a
# run's own word could then excuse missing windows. Turn it on in a simulation whose queries a test changes.
# See journal/decisions/verifying-any-query.md.
def verify(
    scenario: Scenario, run: Path, also_faults: Sequence[Fault] = (), threads: int = 1, operated: bool = False
) -> Verdict:
    """`also_faults` are those injected from outside, which the scenario does not list.

    A run in real time has operators, who may have changed its queries, or restored its store while it was
    stopped. One in virtual time is held to the scenario's queries and faults alone. A caller who says that a
    run was `operated` answers for changes of its queries, and for restores at any time.
    A run that was stopped early is judged as far as it got.
    """
    record = read_record(run)
    nodes = len(scenario.deployment.stations)
    stops_ms = {*record.resumed_ms, *stops_among([*scenario.faults, *also_faults], nodes)}
    excused_ms = tuple(ms for ms in record.restored_ms if operated or ms - 1 in stops_ms)
    operated = operated or record.speed is not None
    happened = as_restored([*scenario.faults, *also_faults], record.restored_ms, record.shortened_ms)
    scenario = replace(scenario, faults=tuple(happened))
    scenario = prolonged(scenario, record.finish_ms) if record.restored_ms or record.speed else scenario
    scenario, planned_ms = cut_short(scenario, record.ended_ms), scenario.deployment.settings.finish_ms
    deployment, faults, ratios = scenario.deployment, scenario.faults, delivery_ratios(scenario)
    frames = read_frames(run, deployment)
    slack_ms = max(SLACK_MS, round(1000 * (record.speed or 0)))
    unwritable_ms = tuple(record.unwritable_ms if operated else ())
    # An emulator cannot tell a base that is down from a wire that is cut.
    of_the_base = (
        (*unwritable_ms, *(record.unwired_ms or ()), *record.undone_ms),
        record.base_alone_ms,
        record.unwired_ms is not None,
    )
    outages = Outages(scenario, faults, slack_ms, *of_the_base)
    spans = read_spans(run, deployment) if deployment.settings.radio.is_sampled else None
    charges = spans.charges(deployment) if spans else charges_for(frames, deployment, ratios, outages)
    if flat := flat_batteries(charges, deployment):
        outages = Outages(scenario, [*faults, *flat], slack_ms, *of_the_base)
        charges = charges if spans else charges_for(frames, deployment, ratios, outages)
    energy = energy_of(charges, deployment)
    settled_days = None
    if deployment.settings.must_last_season and energy.days < deployment.settings.season_days:
        changes_ms = [entry["loaded_ms"] for entry in record.tables if entry["name"] == FLEET]
        settled_days = days_once_recovered(charges, deployment, [*outages.fresh_starts_ms, *changes_ms])
    if settled_days is not None and settled_days < deployment.settings.season_days:
        settled_days = None  # it falls short either way
    scenario = _without_the_forgotten(scenario, record, outages.base_remembers_from_ms)
    history = History(scenario, record, operated, outages)
    must_last = not history.budget_overridden and settled_days is None
    stamps = StampCheck(scenario, record, outages) if scenario.air.drift_ppm else None
    stamped, results = stamps.as_stamped() if stamps else (scenario, record)
    by_stamps = (
        outages.by_stamps(stamps.skew_ms, stamps.undated_lives, stamps.dated_later) if stamps else outages
    )
    violations = (
        *ResultCheck(_as_dated(stamped, record), results, frames, by_stamps, threads).check(history),
        *(stamps.check() if stamps else ()),
        *budgets.check_saved(scenario, record, outages),
        *budgets.check_memory(scenario, record),
        *budgets.check_admission(scenario, record, outages, history.paused_when_due),
        *(budgets.check_season(scenario, record, energy) if must_last else ()),
        *FrameCheck(frames, deployment, ratios, outages, scenario.air.burst_ms).check(),
        *(SpanCheck(run, spans, frames, deployment, ratios, outages).check() if spans else ()),
        *check_requests(scenario, record),
        *_check_programs(record),
        *(Violation(Promise.NOT_LOST, _loss_at(ms)) for ms in record.restored_ms if ms not in excused_ms),
    )
    peak_ram_bytes = max((ram_bytes for ram_bytes, _ in record.peaks_bytes.values()), default=0)
    delivery = delivery_of(record.reports)
    stopped_ms = record.ended_ms if deployment.settings.finish_ms < planned_ms else None
    warmup_ms = deployment.settings.warmup_ms
    unwired_ms = sum(max(until_ms - max(ms, warmup_ms), 0) for ms, until_ms in record.unwired_ms or ())
    excused_ms += tuple(until_ms for _, until_ms in record.undone_ms)
    on_trust = history.live_changes, stopped_ms, excused_ms, unwritable_ms, settled_days, unwired_ms
    duty = duty_of(*(spans.sent if spans else (frames.src, frames.start_us, frames.end_us)), deployment)
    return Verdict(violations, energy, delivery, len(frames.src), peak_ram_bytes, *on_trust, duty)


def _loss_at(at_ms: int) -> str:
    return f"by {seconds(at_ms)} the base's store had lost commits, and no fault had taken them"


def _check_programs(record: Record) -> Iterator[Violation]:
    """The restart excuses what any crash does, but the exception is the engine's own fault."""
    if record.program_failures:
        detail = f"exceptions that programs raised: {record.program_failures}; see failures.log"
        yield Violation(Promise.NO_FAILURE, detail)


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


def _as_dated(scenario: Scenario, record: Record) -> Scenario:
    """The scenario, as the SQL of the release that made the run's reports saw it."""
    if not record.dates_from_1970:
        return scenario
    settings = replace(scenario.deployment.settings, start_unix_ms=None)
    return replace(scenario, origin=None, deployment=replace(scenario.deployment, settings=settings))


def _without_the_forgotten(scenario: Scenario, record: Record, wiped_until_ms: int) -> Scenario:
    """A wiped base need not hear of a query that had been dropped."""
    decided = {admission.query for admission in record.admissions}
    queries = tuple(
        query
        for query in scenario.queries
        if query.drop_ms is None or query.drop_ms > wiped_until_ms or query.name in decided
    )
    return replace(scenario, queries=queries)
