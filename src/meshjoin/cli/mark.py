"""`meshjoin mark`: say that a station's readings are bad or need correcting, and end or undo that."""

from __future__ import annotations

from datetime import datetime
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from meshjoin.cli.remote import Json, Run, connect, reading
from meshjoin.cli.text import clock, listed, print_json, print_table
from meshjoin.cli.time_option import time_option

if TYPE_CHECKING:
    from meshjoin.serve.client import Client
    from meshjoin.serve.mark_client import Mark, MarkChange

MOST_QUERIES_SHOWN = 5  # each on a line of its own

app = typer.Typer(no_args_is_help=True, help="Mark a station's readings as bad, or correct them.")

Station = Annotated[str, Argument(help="Its name, or its node's id.")]
Id = Annotated[str, Argument(metavar="ID", help="As `mark list` shows it, such as 12-1.")]
Start = Annotated[str, time_option("--from")]
End = Annotated[str | None, time_option("--to", help="Likewise.", show_default="no end")]
Note = Annotated[str, Option(help="Why, for the record.")]
Override = Annotated[bool, Option("--override-energy", help="Even if a battery would not last the season.")]


@app.command()
def bad(
    station: Station, start: Start, note: Note, end: End = None, override: Override = False,
    run: Run = None, as_json: Json = False,
) -> None:  # fmt: skip
    """Leave its readings of that span out of every answer, which then names it."""
    with connect(run) as mesh:
        _print(mesh, mesh.mark_bad(station, start, end, note=note, override_energy=override), as_json)


@app.command()
def calibrate(
    station: Station,
    start: Start,
    note: Note,
    end: End = None,
    gain: Annotated[float, Option(help="Each value is multiplied by this.")] = 1,
    offset: Annotated[float, Option(help="And then this is added.")] = 0,
    column: Annotated[str | None, Option(help="If its table has several.")] = None,
    override: Override = False,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Correct its readings of that span. The raw ones are kept."""
    with connect(run) as mesh:
        change = mesh.calibrate(
            station, start, end, note=note, gain=gain, offset=offset, column=column, override_energy=override
        )
        _print(mesh, change, as_json)


@app.command()
def end(
    mark: Id,
    at: Annotated[str, time_option("--at")] = "now",
    override: Override = False,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Give a mark an end, as when the funnel has been cleared."""
    with connect(run) as mesh:
        _print(mesh, mesh.end_mark(mark, at, override), as_json)


@app.command()
def undo(mark: Id, run: Run = None, as_json: Json = False) -> None:
    """Take a mark back. It stays on the record."""
    with connect(run) as mesh:
        _print(mesh, mesh.undo_mark(mark), as_json)


@app.command("list")
def list_(run: Run = None, as_json: Json = False) -> None:
    """List every mark that has been made."""
    with reading(run) as mesh:
        marks, began = mesh.marks(), mesh.deployment().start
    if as_json:
        return print_json(marks)

    def signed(at_ms: int | None, by: str | None) -> str:
        return "" if at_ms is None else clock(at_ms, began) + f" by {by}" * bool(by)

    rows = (
        (
            *(each.id, each.name or "", _effect(each), _span(each, began)),
            *(signed(each.made_ms, each.made_by), signed(each.undone_ms, each.undone_by), each.note),
        )
        for each in marks
    )
    return print_table(("mark", "station", "readings", "span", "made", "undone", "note"), rows)


def _print(mesh: Client, change: MarkChange, as_json: bool) -> None:
    if as_json:
        return print_json(change)
    mark, began = change.mark, mesh.deployment().start
    what = f"{mark.name or f'node {mark.node}'}, {_effect(mark)}, {_span(mark, began)}"
    print(f"Mark {mark.id}{' is undone' * (mark.undone_ms is not None)}: {what}.")
    if len(change.first_windows_ms) > MOST_QUERIES_SHOWN:
        return print(f"It bears on {listed(list(change.first_windows_ms))}, from two minutes from now.")
    for query, start_ms in change.first_windows_ms.items():
        print(f"{query} follows that from the window that starts at {clock(start_ms, began)}.")
    return None


def _effect(mark: Mark) -> str:
    return "bad" if mark.bad else f"{mark.column} * {mark.gain:.12g} {mark.offset:+.12g}"


def _span(mark: Mark, began: datetime | None) -> str:
    return f"from {clock(mark.start_ms, began)} " + (
        f"to {clock(mark.end_ms, began)}" if mark.end_ms else "on"
    )
