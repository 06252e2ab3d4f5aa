"""`meshjoin explain`: where a query is joined, along which paths, and what each strategy would cost."""

from __future__ import annotations

from datetime import datetime
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from meshjoin.cli.query import read_statements
from meshjoin.cli.remote import Json, Run, connect, is_in_use
from meshjoin.cli.text import clock, print_json, print_table
from meshjoin.deployment import BASE
from meshjoin.planner.strategy import Strategy
from meshjoin.query.statements import NAME

if TYPE_CHECKING:
    from meshjoin.serve.schemas import Explanation, Operand, Plan

MOST_PATHS = 10
STARTING_S = 30  # for which it waits for a base whose folder is in use


def explain(
    query: Annotated[str, Argument(help="A query's name; or a new one, as text, a file, or - for stdin.")],
    analyze: Annotated[bool, Option("--analyze", help="Add what has been measured on the mesh.")] = False,
    scenario: Annotated[
        Path | None, Option(help="Plan for this scenario folder, with no mesh running.")
    ] = None,
    strategy: Annotated[Strategy, Option(help="With --scenario: force a strategy.")] = Strategy.AUTO,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Show a query's plan, its paths and the price of each strategy. Exits 1 if it would be refused."""
    sql = None if NAME.fullmatch(query) else _only_statement(query)
    if analyze and (scenario or sql):
        raise typer.BadParameter("only a query on a running mesh has been measured", param_hint="--analyze")
    if scenario:
        explanation, began = _offline(scenario, strategy, query, sql), None
    else:
        with connect(run) as mesh:
            from meshjoin.serve.client import patiently

            is_starting = Path(run or "").is_dir() and is_in_use(Path(run or ""))
            ask = partial(mesh.preview, sql) if sql else partial(mesh.explain, query)
            explanation = patiently(ask, STARTING_S * is_starting)
            began = mesh.deployment().start
    if as_json:
        print_json(explanation)
    else:
        _show(explanation, analyze, began)
    raise typer.Exit(0 if explanation.admitted else 1)


def _only_statement(source: str) -> str:
    first, *others = read_statements(source)
    if others:
        raise typer.BadParameter(f"it holds {len(others) + 1} statements, not one", param_hint="QUERY")
    return first.sql


def _offline(folder: Path, strategy: Strategy, name: str, sql: str | None) -> Explanation:
    """Asks a base that has heard nothing yet, and has been given the scenario's other queries."""
    from rich.console import Console
    from rich.progress import track

    from meshjoin.cli.offline import offline_catalog_api
    from meshjoin.scenario.read import read_scenario
    from meshjoin.serve.schemas import Explanation

    scenario = read_scenario(folder)
    sql = sql or next((query.sql for query in scenario.queries if query.name.lower() == name.lower()), None)
    if sql is None:
        raise typer.BadParameter(f"{folder} has no query named {name}", param_hint="QUERY")
    with offline_catalog_api(scenario, strategy) as catalog_api:
        console = Console(stderr=True)
        quiet = not console.is_terminal
        for other in track(scenario.queries, "Admitting", console=console, transient=True, disable=quiet):
            catalog_api.submit(0, other.sql)
        return Explanation.of(catalog_api.begin_preview(0, sql)() | {"blind_until_ms": None})


def _show(explanation: Explanation, analyze: bool, began: datetime | None) -> None:
    print(f"{explanation.query}: {_verdict(explanation)}")
    for label, text in (("Reason", explanation.reason), ("Warning", explanation.warning)):
        if text:
            print(f"{label:<8} {text}")
    if explanation.blind_until_ms:
        until = clock(explanation.blind_until_ms, began)
        print(f"Warning  The mesh is younger than its window, so it sees nothing until {until}")
    if not (plan := explanation.plan):
        return
    for block in plan.blocks:
        pairs = "" if block.pairs is None else f", {block.pairs:,} pairs of sources"
        print(f"Block    {' and '.join(block.tables)}{pairs}. {block.how}")
    for note in plan.notes:
        print(f"Note     {note}")
    print(f"Rounds   {plan.round_ms / 1000:g} s")
    print(f"Battery  {plan.season_days_with:,.0f} days with it, {plan.season_days_without:,.0f} without")
    _show_paths(plan)
    _show_operands("Expected over the season, for this query alone", plan.operands)
    _show_prices(plan)
    if analyze and plan.measured:
        _show_operands("Measured in the latest round", plan.measured.operands)
    elif analyze:
        print("\nNothing has been measured yet: the query has not run for a round.")


def _verdict(explanation: Explanation) -> str:
    if not explanation.admitted:
        return "refused, unless an operator overrides that" if explanation.can_override else "refused"
    if explanation.overridden:
        return "over its budget, and admitted by an operator's override"
    return "over its budget, and admitted with a warning" if explanation.warning else "fits its budgets"


def _show_paths(plan: Plan) -> None:
    if not plan.paths:
        return
    joined = sum(path.tuples_in - path.tuples_out for path in plan.paths)
    unjoined = sum(path.tuples_out for path in plan.paths if path.nodes[-1] == BASE)
    print(
        f"\nPaths: {len(plan.paths)}, {'as laid' if plan.paths_are_laid else 'sketched on the map'}. "
        f"Of {joined + unjoined:,} sources' tuples, {joined:,} are finished on them and {unjoined:,} go on "
        "to the base" + (f". The {MOST_PATHS} busiest:" if len(plan.paths) > MOST_PATHS else "")
    )
    rows = ((p.tuples_in, p.tuples_out, " > ".join(map(str, p.nodes))) for p in plan.paths[:MOST_PATHS])
    print_table(("tuples in", "out", "nodes"), rows, indent="  ")


def _show_operands(title: str, operands: list[Operand]) -> None:
    print(f"\n{title}")
    print_table(
        ("operand", "sources", "pass filter", "match", "sent"),
        (
            (o.table, len(o.sources), *(f"{share:.1%}" for share in (o.passing, o.matching, o.sent)))
            for o in operands
        ),
        indent="  ",
    )


def _show_prices(plan: Plan) -> None:
    print()
    print_table(
        ("strategy", "radio J/h", "hottest mW", "days", ""),
        (
            (p.strategy, f"{p.radio_j_per_hour:,.1f}", f"{p.hottest_radio_mw:.3f}", f"{p.days:,.0f}", mark)
            for p in plan.prices
            for mark in ["<- chosen" if p.strategy == plan.strategy else ""]
        ),
        indent="  ",
    )
