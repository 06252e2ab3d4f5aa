"""`meshjoin alarm`: see what is in alarm, acknowledge it, and say which queries are alarms."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from typing import TYPE_CHECKING, Annotated, Any, Literal, TypeVar

import typer
from typer import Argument, Option

from meshjoin.cli import text
from meshjoin.cli.remote import Json, Run, connect
from meshjoin.cli.text import listed, print_json, print_table

if TYPE_CHECKING:
    from collections.abc import Callable

    from pydantic import BaseModel

    from meshjoin.alarms.model import Alarm
    from meshjoin.serve.alarm_client import AlarmClient

    Model = TypeVar("Model", bound=BaseModel)

app = typer.Typer(no_args_is_help=True, help="See and acknowledge alarms, and set their rules.")

Severity = Literal["extreme", "severe", "moderate", "minor"]
AlarmId = Annotated[int, Argument(metavar="ID", help="As `meshjoin alarm list` gives it.")]
RuleName = Annotated[str, Argument(help="The rule's name.")]


@contextmanager
def alarms_of(run: str | None) -> Iterator[tuple[AlarmClient, Callable[[int], str]]]:
    """With a function that writes the mesh's times."""
    from meshjoin.serve.alarm_client import AlarmClient

    with connect(run) as mesh:
        yield AlarmClient(mesh), partial(text.when, start=text.start_of(mesh.deployment()))


def checked(kind: type[Model], **fields: Any) -> Model:
    from pydantic import ValidationError

    try:
        return kind(**fields)
    except ValidationError as error:
        first = error.errors()[0]
        raise typer.BadParameter(f"{first['loc'][0]}: {first['msg']}") from None


@app.command("list")
def list_(
    all_: Annotated[bool, Option("--all", help="Also those that have ended, at their worst.")] = False,
    rule: Annotated[str, Option(help="Only this rule's.")] = "",
    run: Run = None,
    as_json: Json = False,
) -> None:
    """List the places that are in alarm, the worst first."""
    from meshjoin.alarms.wording import amount, where

    with alarms_of(run) as (mesh, when):
        alarms = mesh.alarms("all" if all_ else "open", rule)
    if as_json:
        return print_json(alarms)
    if not alarms:
        return print("There have been no alarms." if all_ else "Nothing is in alarm.")
    rows = (
        (
            *(each.id, each.severity, each.title, where(each)),
            amount(each, each.value if each.is_open else each.peak),
            *(when(each.since_ms), _state(each, when), each.acknowledged_by or ""),
        )
        for each in alarms
    )
    header = "id", "severity", "alarm", "place", "value", "since", "state", "acknowledged by"
    return print_table(header, rows)


def _state(alarm: Alarm, when: Callable[[int], str]) -> str:
    since = f" since {when(alarm.unknown_since_ms or 0)}" if alarm.state == "unknown" else ""
    return alarm.state + since + " (raised late)" * alarm.late


@app.command()
def show(alarm_id: AlarmId, run: Run = None, as_json: Json = False) -> None:
    """Print an alarm's history, and who has been told."""
    from meshjoin.alarms.wording import amount, where

    with alarms_of(run) as (mesh, when):
        history = mesh.history(alarm_id)
    if as_json:
        return print_json(history)
    alarm = history.alarm
    print(f"{alarm.title} at {where(alarm)}: {alarm.severity}, {alarm.state}, since {when(alarm.since_ms)}.")
    for event in history.events:
        details = {
            "raised": [amount(alarm, event.alarm.value), "late, by a revision" * alarm.late],
            "unknown": [f"waiting for {listed(event.alarm.waiting_for) or 'its query'}"],
        }.get(event.type, [event.by and f"by {event.by}", event.note])
        print(f"  {when(event.at_ms)}  " + ", ".join(filter(None, [event.type, *details])))
    for told in history.told:
        outcome = (
            "NOT YET DELIVERED" if told.delivered_ms is None else f"delivered at {when(told.delivered_ms)}"
        )
        print(f"  {when(told.created_ms)}  message {told.message} to {told.channel}, {outcome}")
    return None


@app.command()
def acknowledge(
    alarm_ids: Annotated[list[int] | None, Argument(metavar="[ID]...")] = None,
    rule: Annotated[str, Option(help="Acknowledge all of this rule's open alarms.")] = "",
    note: Annotated[str, Option(help="For the history.")] = "",
    run: Run = None,
) -> None:
    """Say that you have seen these alarms, so that they are no longer repeated."""
    if not (alarm_ids or rule):
        raise typer.BadParameter("give the ids of some alarms, or --rule")
    with alarms_of(run) as (mesh, _):
        of_rule = [alarm.id for alarm in mesh.alarms(rule=rule)] if rule else []
        for alarm in mesh.acknowledge([*(alarm_ids or []), *of_rule], note):
            print(f"{alarm.title} at {alarm.place.name} is acknowledged by {alarm.acknowledged_by}.")


@app.command()
def withdraw(alarm_id: AlarmId, note: Annotated[str, Option(help="Why.")], run: Run = None) -> None:
    """End an alarm by hand, as when a source that it waits for will never return."""
    with alarms_of(run) as (mesh, _):
        alarm = mesh.withdraw(alarm_id, note)
    print(f"{alarm.title} at {alarm.place.name} is {alarm.state}.")


@app.command()
def rules(run: Run = None, as_json: Json = False) -> None:
    """List the rules, with those that are built in."""
    with alarms_of(run) as (mesh, _):
        found = mesh.rules()
    if as_json:
        return print_json(found)
    header = "rule", "query", "place", "severity", "raise after", "clear after", "open", "problem"
    rows = (
        (
            *(each.name, each.query if each.kind == "query" else "(built in)", ", ".join(each.place)),
            *(each.severity, each.raise_after, each.clear_after, each.open, each.problem or ""),
        )
        for each in found
    )
    return print_table(header, rows)


@app.command()
def define(
    name: RuleName,
    place: Annotated[
        list[str] | None, Option(help="A column that identifies a place. It may be repeated.")
    ] = None,
    query: Annotated[str | None, Option(help="The query to watch.", show_default="the rule's name")] = None,
    value: Annotated[
        str | None, Option(help="The column that ranks places.", show_default="the rows")
    ] = None,
    worst: Annotated[Literal["highest", "lowest"], Option(help="Which values are the worst.")] = "highest",
    unit: Annotated[str, Option(help="Of the value.")] = "",
    severity: Annotated[Severity, Option()] = "severe",
    raise_after: Annotated[int, Option(help="Windows in a row in which a place matches.")] = 1,
    clear_after: Annotated[int, Option(help="Windows in a row in which it is known not to.")] = 3,
    title: Annotated[str, Option(help="What people are to call it.")] = "",
    instruction: Annotated[str, Option(help="What they should do.")] = "",
    run: Run = None,
) -> None:
    """Make a query an alarm, or replace the whole of a rule."""
    from meshjoin.alarms.model import Rule

    rule = checked(
        Rule, query=query or name, place=place or [], value=value, worst=worst, unit=unit, severity=severity,
        raise_after=raise_after, clear_after=clear_after, title=title, instruction=instruction,
    )  # fmt: skip
    with alarms_of(run) as (mesh, _):
        problem = mesh.put_rule(name, rule).problem
    print(f"{name} watches {rule.query}." + f" Warning: {problem}." * bool(problem))


@app.command()
def delete(name: RuleName, run: Run = None) -> None:
    """Delete a rule. Its open alarms are withdrawn, and their histories are kept."""
    with alarms_of(run) as (mesh, _):
        mesh.delete_rule(name)
    print(f"Deleted {name}.")
