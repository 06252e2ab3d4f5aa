"""One page that sums up a run, and needs nothing but a browser.

Its verdicts and figures are the verifier's, worked out from the run's files. None is the engine's own word.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from html import escape
from pathlib import Path
from string import Template

from meshjoin.lab.review import charts, joules
from meshjoin.lab.review.wiretap import Tapped
from meshjoin.scenario.model import Scenario
from meshjoin.verify.record import Record, read_record
from meshjoin.verify.stopped import cut_short
from meshjoin.verify.verdict import Verdict, delivery_of
from meshjoin.verify.violation import Promise

TEMPLATE = Path(__file__).with_name("page.html")
MOST_FINDINGS = 5
MEANINGS = {
    Promise.EXACT: "No row is false, and none comes twice.",
    Promise.IN_ORDER: "Every owed window is reported once, in order.",
    Promise.NEVER_PARTIAL: "A row is lacking only if its source is named as missing.",
    Promise.ON_TIME: "First reports meet the deadline, and name only sources that were in trouble.",
    Promise.NOT_LOST: "When sources return, revisions add what was lacking.",
    Promise.SAVED: "Every reading of a running node reached its flash.",
    Promise.DATED: "Where clocks drift, each stamp is within a second of the truth, or its doubt is stated.",
    Promise.WITHIN_BUDGET: "No node passes its memory, and no query is refused without cause.",
    Promise.OVER_THE_AIR: "The frames obey the radio, and the base knew only what they told it.",
    Promise.NO_FAILURE: "No program of a node or of the base raised an exception.",
}


def render(scenario: Scenario, run: Path, verdict: Verdict, tapped: Iterable[Tapped]) -> str:
    scenario = cut_short(scenario, verdict.stopped_ms)
    deployment, record = scenario.deployment, read_record(run)
    settings = deployment.settings
    pace = f"real processes at {record.speed:g} times real time" if record.speed else "virtual time"
    return Template(TEMPLATE.read_text(encoding="utf-8")).substitute(
        name=escape(settings.name),
        summary=f"{len(deployment.stations) - 1:,} nodes and {len(record.admissions)} queries "
        f"over {settings.duration_ms / 60_000:.0f} minutes; "
        f"strategy {escape(record.strategy)}, in {pace}.",
        figures=_figures(scenario, verdict),
        caveat=escape(" ".join(verdict.caveats)),
        promises=_promises(verdict),
        energy_map=charts.energy_map(deployment, verdict.energy),
        by_kind=charts.joules_by_kind(joules.by_kind(scenario, run, tapped)),
        by_hops=charts.joules_by_hops(joules.by_hops(scenario, verdict.energy)),
        delays=charts.delays(record.reports, settings.deadline_ms),
        queries=_queries(record),
    )


def _figures(scenario: Scenario, verdict: Verdict) -> str:
    energy, delivery, settings = verdict.energy, verdict.delivery, scenario.deployment.settings
    season = f"the season is {settings.season_days:g}"
    figures = {
        f"until node {energy.first_to_die} is empty; {season}": f"{energy.days:,.0f} days",
        "of radio energy after warm-up": f"{energy.radio_j:,.1f} J",
        f"of {delivery.windows:,} windows complete at once": f"{delivery.complete_at_first:,}",
        f"worst delay; median {delivery.delay_p50_ms / 1000:.1f} s": f"{delivery.delay_max_ms / 1000:.1f} s",
        f"of {settings.hardware.ram_bytes:,} bytes at the fullest node": f"{verdict.peak_ram_bytes:,}",
    }
    return "".join(f"<div><b>{value}</b>{label}</div>" for label, value in figures.items())


def _promises(verdict: Verdict) -> str:
    broken, rows = verdict.broken(), []
    for promise in Promise:
        findings = broken.get(promise, [])
        outcome = (
            f'<b class="broken">broken, {len(findings):,} findings</b>'
            if findings
            else '<b class="holds">holds</b>'
        )
        listed = "".join(f"<li>{escape(finding)}</li>" for finding in findings[:MOST_FINDINGS])
        rows.append((promise.capitalize(), outcome, f"{MEANINGS[promise]}<ul>{listed}</ul>"))
    return _rows(rows)


def _queries(record: Record) -> str:
    reported, rows = Counter(report.query for report in record.reports), []
    for admission in record.admissions:
        delivery = delivery_of([report for report in record.reports if report.query == admission.query])
        counts = delivery.windows, delivery.complete_at_first, delivery.complete_at_last, delivery.revisions
        worst = f"{delivery.delay_max_ms / 1000:.1f} s" if reported[admission.query] else "no data"
        name = escape(
            admission.query if admission.admitted else f"{admission.query} (refused: {admission.reason})"
        )
        rows.append((name, *(f"{count:,}" for count in counts), worst))
    return _rows(rows)


def _rows(rows: Iterable[Sequence[str]]) -> str:
    return "\n".join("<tr>" + "".join(f"<td>{cell}</td>" for cell in row) + "</tr>" for row in rows)
