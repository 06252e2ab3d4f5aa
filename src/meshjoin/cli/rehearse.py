"""`meshjoin alarm try`: the alarms that a rule would have had, beside the running rule's."""

from __future__ import annotations

import json
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer
from typer import Argument, Option

from meshjoin.cli import rule_options as options
from meshjoin.cli.query import read_statements
from meshjoin.cli.remote import Json, Run, reading
from meshjoin.cli.text import clock, print_json, print_rows
from meshjoin.cli.time_option import time_option
from meshjoin.query.statements import NAME
from meshjoin.scenario.model import ScenarioError
from meshjoin.serve.moments import moment_ms

if TYPE_CHECKING:
    from meshjoin.rehearsal.model import Outcome, Rehearsal


def try_(
    query: Annotated[
        str, Argument(help="A query's name. Or statements, as text, a file or -: the last is tried.")
    ],
    place: options.Place = None,
    value: options.Value = None,
    worst: options.Worst = None,
    severity: options.Severity = None,
    severity_column: options.SeverityColumn = None,
    threshold: options.Threshold = None,
    clear_at: options.ClearAt = None,
    covers: options.Covers = None,
    raise_after: options.RaiseAfter = None,
    clear_after: options.ClearAfter = None,
    start: Annotated[str, time_option("--from", show_default="the first day")] = "0",
    end: Annotated[str, time_option("--to", help="Likewise.", show_default="the last reading")] = "now",
    against: Annotated[
        str | None, Option(metavar="QUERY", help="The alarm to compare with.", show_default="the same name's")
    ] = None,
    scenario: Annotated[
        Path | None, Option(help="Use this scenario's readings, as from an import, and not the archive.")
    ] = None,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """List the alarms that a rule would have had. With none of a rule's options, the query keeps its own."""
    if not NAME.fullmatch(query):
        query = "\n;\n".join(each.sql for each in read_statements(query))
    rule = options.given(
        threshold, place=place, value=value, worst=worst, severity=severity, severity_column=severity_column,
        clear_at=clear_at, covers=covers, raise_after=raise_after, clear_after=clear_after,
    )  # fmt: skip
    if scenario:
        rehearsal = _offline(scenario, query, (start, end), against, rule)
    else:
        with reading(run) as mesh:
            rehearsal = mesh.try_alarm(query, start, end, against=against, **rule)
    return print_json(rehearsal) if as_json else _show(rehearsal)


def _offline(
    folder: Path, query: str, span: tuple[str, str], against: str | None, fields: dict[str, Any]
) -> Rehearsal:
    from meshjoin.alarms.model import Rule
    from meshjoin.rehearsal.model import CannotRehearse
    from meshjoin.rehearsal.record import Record
    from meshjoin.rehearsal.rehearse import rehearse, rule_of
    from meshjoin.scenario.read import read_scenario

    try:
        rule, scenario = rule_of(json.dumps(fields)), read_scenario(folder)
        record, began = Record.of_scenario(scenario), scenario.origin.start if scenario.origin else None
        last_ms = scenario.deployment.settings.duration_ms
        try:
            start_ms, end_ms = (moment_ms(each, last_ms, began, any_date=True) for each in span)
        except ValueError as error:
            raise typer.BadParameter(str(error), param_hint="--from or --to") from None
        texts = [(each.name, each.sql) for each in sorted(scenario.queries, key=lambda each: each.submit_ms)]
        rules = {name: Rule.model_validate_json(each) for name, each in record.deployment.alarm_rules.items()}
        return rehearse(record, (start_ms, end_ms), texts, rules, query, rule, against, began)
    except CannotRehearse as error:
        raise ScenarioError(str(error)) from None


def _show(rehearsal: Rehearsal) -> None:
    """The table goes to standard output, and the totals to standard error."""

    def when(time_ms: int) -> str:
        return clock(time_ms, rehearsal.began)

    outcomes = {"tried": rehearsal.tried, **({"running": rehearsal.running} if rehearsal.running else {})}
    alarms = [(label, alarm) for label, outcome in outcomes.items() for alarm in outcome.alarms]
    header = "rule", "place", "catchment", "severity", "since", "cleared", "peak", "at", "held open because"
    rows = (
        (
            label + " only" * (len(outcomes) > 1 and not each.in_both), each.name, each.catchment or "",
            each.severity, when(each.since_ms), when(each.cleared_ms) if each.cleared_ms else "still open",
            "" if each.peak is None else each.peak, when(each.peak_ms), each.unknown_because or "",
        )
        for label, each in sorted(alarms, key=lambda each: (each[1].since_ms, each[1].name))
    )  # fmt: skip
    print_rows(header, rows)
    print(f"From {when(rehearsal.from_ms)} to {when(rehearsal.to_ms)}:", file=sys.stderr)
    for label, outcome in outcomes.items():
        print(f"The {label} rule", *_summary(outcome, len(outcomes) > 1), file=sys.stderr)


def _summary(outcome: Outcome, is_compared: bool) -> Iterator[str]:
    alarms, places = outcome.alarms, {(each.name, each.catchment) for each in outcome.alarms}
    yield f"has {_counted(len(alarms), 'alarm')} at {_counted(len(places), 'place')},"
    yield f"in {_counted(outcome.windows, 'window')} of {outcome.query}."
    if is_compared:
        yield f"The other lacks {sum(not each.in_both for each in alarms):,} of them."
    if outcome.failed_windows:
        yield f"{_counted(outcome.failed_windows, 'window')} failed: {outcome.failure}."
    if outcome.warning:
        yield f"Warning: {outcome.warning}."


def _counted(count: int, thing: str) -> str:
    return f"{count:,} {thing}{'s' * (count != 1)}"
