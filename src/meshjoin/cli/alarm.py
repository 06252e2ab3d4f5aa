"""`meshjoin alarm`: make queries alarms, see what is in alarm, and answer for it."""

from __future__ import annotations

import csv
import getpass
import sys
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from meshjoin.cli import rule_options as options
from meshjoin.cli.query import OverrideEnergy, read_statements
from meshjoin.cli.remote import Json, Run, connect, reading
from meshjoin.cli.rule_options import SEVERITIES
from meshjoin.cli.text import clock, print_json, print_rows
from meshjoin.query.statements import NAME

if TYPE_CHECKING:
    from datetime import datetime

    from meshjoin.alarms.model import Seen
    from meshjoin.serve.alarms import Alarm

app = typer.Typer(no_args_is_help=True, help="Make queries alarms, list the alarms, and acknowledge them.")

FORMULA_STARTS = "=", "+", "-", "@"

Numbers = Annotated[list[int], Argument(metavar="ALARM...", help="As `alarm list` numbers them.")]
User = Annotated[str | None, Option(help="Who you are, if the token is shared.", show_default="your login")]
LastEvent = Annotated[
    int | None,
    Option(
        min=0,
        max=2**53,
        help="The last that you have seen, as `alarm list` shows them. Nothing worse is covered.",
    ),
]
LastSeverity = Annotated[str | None, Option(metavar=SEVERITIES, help="What you saw it as, at that event.")]
Note = Annotated[str | None, Option(help="For the alarm's history.")]


@app.command("set")
def set_(
    query: Annotated[
        str, Argument(help="A query's name. Or its statement, as text, a file or -, to add it.")
    ],
    place: options.Place = None,
    value: options.Value = None,
    worst: options.Worst = None,
    severity: options.Severity = None,
    severity_column: options.SeverityColumn = None,
    threshold: options.Threshold = None,
    clear_at: options.ClearAt = None,
    covered_by: Annotated[
        list[str] | None, Option(metavar="TABLE", help="Must have a row for every reading. Repeatable.")
    ] = None,
    covers: options.Covers = None,
    raise_after: options.RaiseAfter = None,
    clear_after: options.ClearAfter = None,
    wait: Annotated[bool, Option("--wait", help="Read no window under way from the nodes' logs.")] = False,
    override: OverrideEnergy = False,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Make a query an alarm, or replace its rule. A place is in alarm while the query has rows for it."""
    sql, fields = None, options.given(
        threshold, place=place, value=value, worst=worst, severity=severity, severity_column=severity_column,
        clear_at=clear_at, covered_by=covered_by, covers=covers, raise_after=raise_after,
        clear_after=clear_after,
    )  # fmt: skip
    if not NAME.fullmatch(query):
        statement, *others = read_statements(query)
        if others:
            raise typer.BadParameter("give one statement at a time", param_hint="QUERY")
        query, sql = statement.name, statement.sql
    with connect(run) as mesh:
        rule = mesh.set_alarm(query, sql=sql, at_once=not wait, override_energy=override, **fields)
    caveat = f" Warning: {rule.warning}" if rule.warning else ""
    return print_json(rule) if as_json else print(f"{rule.query} is an alarm.{caveat}")


@app.command()
def remove(query: str, event: LastEvent = None, run: Run = None, as_json: Json = False) -> None:
    """Make an alarm a plain query again. To withdraw its open alarms, give --event."""
    with connect(run) as mesh:
        rule = mesh.remove_alarm(query, event)
    return print_json(rule) if as_json else print(f"{rule.query} is no longer an alarm.")


@app.command()
def rules(run: Run = None, as_json: Json = False) -> None:
    """List the queries that are alarms."""
    with reading(run) as mesh:
        found = mesh.alarm_rules()
    header = "query", "place", "value", "severity", "raise after", "clear after"
    rows = (
        (
            r.query,
            ", ".join(r.place),
            r.value or "",
            ", ".join(f"{each} at {level:g}" for each, level in r.thresholds.items())
            or r.severity_column
            or r.severity,
            r.raise_after,
            r.clear_after if r.clear_at is None else f"{r.clear_after} at {r.clear_at:g}",
        )
        for r in found
    )
    return print_json(found) if as_json else print_rows(header, rows)


@app.command("list")
def list_(
    ended: Annotated[bool, Option("--ended", help="The last hundred that have ended.")] = False,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """List the open alarms, the worst first."""
    with reading(run, is_of_now=not ended) as mesh:
        _show(mesh.ended_alarms() if ended else mesh.alarms(), as_json)


@app.command()
def history(
    alarm: Annotated[int | None, Argument(show_default="all")] = None,
    as_csv: Annotated[bool, Option("--csv", help="Print CSV, for a spreadsheet.")] = False,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Print what has happened to an alarm, and who did it."""
    with reading(run) as mesh:
        events = list(mesh.alarm_events()) if alarm is None else mesh.alarm_history(alarm)
    header = (
        "event",
        "at",
        "alarm",
        "change",
        "rule",
        "place",
        "catchment",
        "severity",
        "value",
        "user",
        "note",
    )
    rows = [
        (
            e.event,
            _when(e.at, e.at_ms),
            e.alarm.alarm,
            e.change,
            *_what(e.alarm),
            e.user or "",
            e.note or e.alarm.unknown_because or "",
        )
        for e in events
    ]
    if as_csv:
        return csv.writer(sys.stdout).writerows([header, *(map(_no_formula, row) for row in rows)])
    return print_json(events) if as_json else print_rows(header, rows)


@app.command()
def ack(
    alarms: Numbers,
    event: LastEvent = None,
    severity: LastSeverity = None,
    user: User = None,
    note: Note = None,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Acknowledge alarms: say that you are dealing with them."""
    with connect(run) as mesh:
        _show(
            mesh.acknowledge(*_seen(alarms, event, severity), user=user or getpass.getuser(), note=note),
            as_json,
        )


@app.command()
def shelve(
    alarms: Numbers,
    minutes: Annotated[int, Option(min=0, max=30 * 24 * 60, help="With 0, they come off the shelf.")] = 60,
    event: LastEvent = None,
    severity: LastSeverity = None,
    user: User = None,
    note: Note = None,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Put alarms aside for a time. One that gets worse comes back at once."""
    user = user or getpass.getuser()
    with connect(run) as mesh:
        if minutes:
            _show(
                mesh.shelve(*_seen(alarms, event, severity), for_s=60 * minutes, user=user, note=note),
                as_json,
            )
        else:
            _show(mesh.unshelve(*_seen(alarms, event, severity), user=user, note=note), as_json)


@app.command()
def withdraw(
    alarms: Numbers,
    event: LastEvent = None,
    severity: LastSeverity = None,
    user: User = None,
    note: Note = None,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """End alarms whose places are unknown, and will stay so."""
    with connect(run) as mesh:
        _show(
            mesh.withdraw(*_seen(alarms, event, severity), user=user or getpass.getuser(), note=note), as_json
        )


def _seen(alarms: list[int], event: int | None, severity: str | None) -> list[int] | list[Seen]:
    from meshjoin.alarms.model import Seen, Severity

    if severity is not None and (event is None or severity not in list(Severity)):
        raise typer.BadParameter(f"give one of {SEVERITIES}, and --event with it", param_hint="--severity")
    last = Severity(severity) if severity else None
    return (
        alarms
        if event is None
        else [Seen.model_construct(alarm=n, event=event, last_severity=last) for n in alarms]
    )


def _show(alarms: list[Alarm], as_json: bool) -> None:
    header = "alarm", "rule", "place", "catchment", "severity", "value", "since", "state", "event"
    rows = (
        (each.alarm, *_what(each), _when(each.since, each.since_ms), _state(each), each.event)
        for each in alarms
    )
    return print_json(alarms) if as_json else print_rows(header, rows)


def _what(alarm: Alarm) -> tuple[object, ...]:
    value = "" if alarm.value is None else alarm.value
    has_eased = alarm.last_severity not in (None, alarm.severity)
    severity = f"{alarm.last_severity}, was {alarm.severity}" if has_eased else alarm.severity
    return alarm.rule, alarm.name, alarm.catchment or "", severity, value


def _state(alarm: Alarm) -> str:
    user = {"acknowledged": alarm.acknowledged_by, "shelved": alarm.shelved_by}.get(alarm.state)
    state = (f"{alarm.state} by {user}" if user else alarm.state) + ", provisional" * alarm.provisional
    if alarm.unknown_since_ms is None:
        return state
    return f"{state}, unknown since {_when(alarm.unknown_since, alarm.unknown_since_ms)}"


def _when(time: datetime | None, time_ms: int) -> str:
    return clock(0, time) if time else clock(time_ms)


def _no_formula(cell: object) -> object:
    return f"'{cell}" if isinstance(cell, str) and cell.lstrip().startswith(FORMULA_STARTS) else cell
