"""`meshjoin archive`: bring a table's readings home on a schedule, and see how much of them is."""

from __future__ import annotations

import re
from datetime import timedelta
from math import floor
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from meshjoin.cli.remote import Json, Run, connect
from meshjoin.cli.text import clock, print_json, print_table
from meshjoin.cli.time_option import time_option
from meshjoin.serve.errors import Refused
from meshjoin.serve.moments import UNIT_MS

if TYPE_CHECKING:
    from meshjoin.serve.archive_client import ArchiveCost

app = typer.Typer(
    no_args_is_help=True, help="Bring whole tables home on a schedule, into Parquet files by day."
)

Table = Annotated[str, Argument(help="A sensor table, such as rain.")]


@app.command("set")
def set_(
    table: Table,
    every: Annotated[str, Option(metavar="TIME", help="Between fetches, such as 30m or 1d.")] = "6h",
    step: Annotated[str | None, Option(metavar="TIME", help="Keep only totals of this, such as 15m.")] = None,
    start: Annotated[
        str | None,
        time_option("--from", show_default="as before, or now"),
    ] = None,
    dry_run: Annotated[bool, Option("--dry-run", help="Only show the cost and the decision.")] = False,
    override: Annotated[
        bool, Option("--override-energy", help="Even if a battery cannot afford it.")
    ] = False,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Start a table's archive, or change its schedule."""
    between, size = _length(every, "--every"), None if step is None else _length(step, "--step")
    with connect(run) as mesh:
        decision = mesh.set_archive(
            table, between, step=size, start=start, override_energy=override, dry_run=dry_run
        )
        folders = [each.folder for each in mesh.archives() if each.table.lower() == table.lower()]
    if as_json:
        print_json(decision)
    elif decision.cost:
        print(_cost(decision.cost) + f" Warning: {decision.warning}." * bool(decision.warning))
    if not decision.admitted:
        raise Refused(str(decision.reason))
    if not as_json:
        print(
            "It would be admitted."
            if dry_run
            else f"{table} comes home every {every}, to {''.join(folders)}."
        )


@app.command()
def stop(table: Table, run: Run = None) -> None:
    """Fetch no more of a table. Its files stay."""
    with connect(run) as mesh:
        mesh.stop_archive(table)
    print(f"{table} is not archived. Its files stay.")


@app.command()
def status(run: Run = None, as_json: Json = False) -> None:
    """Show each station's share that is home, the least first. Exits 1 if files cannot be written."""
    with connect(run) as mesh:
        archives, deployment = mesh.archives(), mesh.deployment()
    names = {each.node: each.static.get("name") or each.static.get("station") for each in deployment.stations}

    def when(time_ms: int | None) -> str:
        return "" if time_ms is None else clock(time_ms, deployment.start)

    if as_json:
        print_json(archives)
    elif not archives:
        print("No table is archived.")
    for each in () if as_json else archives:
        kind = f"as totals of {each.step_ms // 60_000} minutes" if each.step_ms else "whole"
        print(f"{each.table}, {kind}, every {each.every_ms // 60_000} minutes since {when(each.start_ms)}")
        home = "nothing is due yet" if each.home is None else f"{_percent(each.home)} home"
        print(f"  {home}, in {each.folder}")
        rows = (
            (
                s.node,
                names.get(s.node) or "",
                _percent(s.home),
                _percent(s.lost),
                when(s.lacking_from_ms),
                when(s.wraps_ms),
            )
            for s in each.stations
        )
        print_table(("node", "station", "home", "lost", "lacking from", "log may wrap"), rows, indent="  ")
    if failures := [each.failure for each in archives if each.failure]:
        raise Refused(f"{'. '.join(failures)}. The base's store keeps the readings meanwhile")


def _length(text: str, option: str) -> timedelta:
    if not (match := re.fullmatch(r"([1-9]\d{0,3})([smhd])", text)):
        raise typer.BadParameter(f"{text} is not a length of time, such as 15m, 6h or 1d", param_hint=option)
    return timedelta(milliseconds=int(match[1]) * UNIT_MS[match[2]])


def _percent(share: float | None) -> str:
    """Rounded down, so that 100% is all."""
    return "" if share is None else f"{floor(1000 * share) / 10:g}%"


def _cost(cost: ArchiveCost) -> str:
    said = f"A day's {cost.daily_readings:,} readings take about {cost.daily_radio_j:.3g} J"
    if cost.hottest_node is not None:
        said += f", and {cost.daily_hottest_j:.2g} J of that at node {cost.hottest_node}"
    if cost.backlog_readings:
        said += f". The {cost.backlog_readings:,} until now take {cost.backlog_radio_j:.3g} J"
    if cost.days_left is not None:
        said += f". The first battery lasts {cost.days_left:,.0f} days, against {cost.days_left_without:,.0f}"
    return f"{said}."
