"""`meshjoin query`: manage the queries of a running mesh, and watch their results."""

from __future__ import annotations

import re
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from difflib import unified_diff
from itertools import islice
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from meshjoin.cli.once import once
from meshjoin.cli.remote import Json, Run, connect, reading
from meshjoin.cli.text import clock, gap_text, listed, print_json, print_rows, print_table
from meshjoin.query.statements import Statement, split_statements, version_of
from meshjoin.scenario.rows import read_text
from meshjoin.serve.errors import ApiError, Failed, NotFound, Refused, Unreachable

if TYPE_CHECKING:
    from meshjoin.serve.client import Client
    from meshjoin.serve.losses import Loss
    from meshjoin.serve.schemas import Decision, Query, Report, Value

app = typer.Typer(no_args_is_help=True, help="Manage the queries of a running mesh, and watch their results.")
app.command()(once)

VERSION_LINE = re.compile(r"^-- (\w+), version (\w+)\s*$", re.MULTILINE)
EARLIER_TEXT = "  (of an earlier text)"

Name = Annotated[str, Argument(help="The query's name.")]
Source = Annotated[
    str, Argument(metavar="SQL", help="CREATE QUERY statements: the text, a file, or - for stdin.")
]
# Gains a query that was refused for energy alone: 36 of 64 first refusals of drawn workloads would have
# fitted. Off, since it gives up the promise that batteries last the season. Turn it on when the query matters
# more than that, or will be dropped soon. See journal/checks/drawn-workloads.md.
OverrideEnergy = Annotated[
    bool,
    Option("--override-energy", help="Admit one query that a battery cannot afford. It goes on the record."),
]
# Gains a first report up to a window's length sooner. Off for plain queries, since reading the logs costs
# energy. Turn it on for long windows that are needed today. See journal/decisions/beginning-at-once.md.
AtOnce = Annotated[bool, Option("--at-once", help="Begin with the next window to end, from the nodes' logs.")]


@app.command()
def add(
    source: Source,
    override: OverrideEnergy = False,
    at_once: AtOnce = False,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Submit queries. One that is refused does not stop the others, but the exit code is then 1."""
    with connect(run) as mesh:
        _decide_each(
            read_statements(source), override, lambda each: mesh.submit(each.sql, override, at_once), as_json
        )


@app.command()
def show(name: Name, run: Run = None, as_json: Json = False) -> None:
    """Print a query's text, to be edited. Its first line lets `replace` notice a colleague's change."""
    with reading(run) as mesh:
        query = mesh.query(name)
    _confirm(
        query, f"-- {query.name}, version {query.version}\n{query.sql.rstrip().removesuffix(';')};", as_json
    )


@app.command()
def replace(
    source: Source,
    version: Annotated[
        str | None,
        Option(help="Of the text that you edited, or * for any.", show_default="the one that `show` wrote"),
    ] = None,
    override: OverrideEnergy = False,
    at_once: AtOnce = False,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Give queries a new text. The old one runs until the new one starts, and a paused query stays paused."""
    text = _read_source(source)
    lines = VERSION_LINE.findall(text)[::-1]  # the first counts: a later one is part of the stored text
    edited = {name.lower(): its_version for name, its_version in lines}
    with connect(run) as mesh:

        def replace_one(each: Statement) -> Decision:
            known = version or edited.get(each.name.lower()) or _agreed_to(mesh, each)
            return mesh.replace(each.name, each.sql, override, known, at_once)

        _decide_each(_statements_in(text), override, replace_one, as_json)


@app.command("list")
def list_(run: Run = None, as_json: Json = False) -> None:
    """List the queries, each with its newest window."""
    with reading(run, is_of_now=True) as mesh:
        queries = mesh.queries()
    if as_json:
        return print_json(queries)
    rows = ((query.name, _state(query), _newest(query)) for query in queries)
    return print_table(("query", "state", "newest window"), rows)


@app.command()
def drop(name: Name, run: Run = None, as_json: Json = False) -> None:
    """End a query. Windows that have already ended are still reported and revised."""
    with connect(run) as mesh:
        _confirm(mesh.drop(name), f"Dropped {name}.", as_json)


@app.command()
def pause(name: Name, run: Run = None, as_json: Json = False) -> None:
    """Stop a query and keep its text. The windows that it misses are never reported."""
    with connect(run) as mesh:
        _confirm(mesh.pause(name), f"Paused {name}.", as_json)


@app.command()
def resume(
    name: Name,
    override: OverrideEnergy = False,
    at_once: AtOnce = False,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Start a paused query again, if the budgets still allow it."""
    with connect(run) as mesh:
        decision = mesh.resume(name, override, at_once)
    _confirm(decision, f"Resumed {name}.{_caveat(decision)}", as_json)


@app.command()
def watch(
    name: Annotated[str | None, Argument(help="One query.", show_default="all")] = None,
    after: Annotated[
        int | None, Option(min=0, help="Start after this report.", show_default="the last")
    ] = None,
    count: Annotated[int | None, Option(min=1, help="Stop after this many reports.")] = None,
    rows: Annotated[
        bool, Option("--rows", help="Print the rows that each report adds, or all a summary's.")
    ] = False,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Print reports as they are published. A restart of the base loses and repeats none."""
    with reading(run, is_of_now=True) as mesh:
        query = mesh.query(name).name if name else ""
        if after is None:
            if mesh.has_ended():
                print(
                    "The run has ended, so no report follows. See its reports with --after 0.",
                    file=sys.stderr,
                )
                return
            after = max((report.report for report in mesh.latest(query)), default=0)
        for report, added in islice(_watched(mesh, query, after, rows), count):
            if as_json:
                print_json(report.model_dump() | ({"data": added} if rows else {}))
                continue
            outdated = EARLIER_TEXT * _is_outdated(mesh, report)
            print(f"#{report.report}  {report.query}  {_describe(report)}{outdated}")
            if added:
                print_rows(list(added[0]), (row.values() for row in added), indent="    ")
            sys.stdout.flush()


def read_statements(source: str) -> list[Statement]:
    return _statements_in(_read_source(source))


def _read_source(source: str) -> str:
    if source == "-":
        try:
            text = sys.stdin.buffer.read().decode("utf-8-sig")
        except UnicodeDecodeError:
            raise typer.BadParameter("it is not UTF-8 text", param_hint="SQL") from None
    elif "create query" in " ".join(source.lower().split()):
        text = source
    else:
        text = read_text(Path(source))
    return text


def _statements_in(text: str) -> list[Statement]:
    if not (statements := split_statements(text)):
        raise typer.BadParameter("it holds no statement", param_hint="SQL")
    return statements


def _agreed_to(mesh: Client, new: Statement) -> str | None:
    """The version that a person at a terminal has seen, and is willing to lose. A script is not asked."""
    if not (sys.stdin.isatty() and sys.stdout.isatty()):
        return None
    if (query := mesh.query(new.name)).version != version_of(new.sql):
        print(_changes(query.sql, new.sql))
        if not typer.confirm(f"Replace the present text of {query.name}?"):
            raise Refused("it was left as it is")
    return query.version


def _changes(old: str, new: str) -> str:
    return "\n".join(unified_diff(old.splitlines(), new.splitlines(), "before", "after", lineterm=""))


def _decide_each(
    statements: list[Statement], override: bool, decide: Callable[[Statement], Decision], as_json: bool
) -> None:
    from meshjoin.serve.schemas import Decision, Replacement

    all_admitted = True
    if override and len(statements) > 1:
        raise typer.BadParameter("an override is for one query at a time", param_hint="--override-energy")
    for statement in statements:
        try:
            decision = decide(statement)
        except (Unreachable, Failed):
            raise
        except ApiError as refusal:
            if statement is statements[0] and not isinstance(refusal, Refused):
                raise  # as bad input, which must have changed nothing
            decision = Decision(query=statement.name, admitted=False, reason=str(refusal), warning=None)
        all_admitted &= decision.admitted
        admitted = f"Admitted {decision.query}.{_caveat(decision)}"
        if isinstance(decision, Replacement):
            admitted += " It stays paused." * (decision.state == "paused")
            if decision.replaced_sql and not as_json:
                print(_changes(decision.replaced_sql, statement.sql), file=sys.stderr)
        refused = f"Refused {decision.query}, the statement at line {statement.line}: {decision.reason}"
        _confirm(decision, admitted if decision.admitted else refused, as_json)
    raise typer.Exit(0 if all_admitted else 1)


def _watched(
    mesh: Client, query: str, after: int, rows: bool
) -> Iterator[tuple[Report, list[dict[str, Value]]]]:
    """Each report, with the rows that it adds if they are wanted. Says so if the base has lost any."""
    last = max((each.report for each in mesh.latest(query)), default=0) if mesh.has_ended() else None
    for report in mesh.watch(query, after, on_loss=_tell_of) if last is None or after < last else ():
        try:
            yield report, list(mesh.rows(report.report, "report")) if rows and report.rows else []
        except NotFound:
            lost = f"{report.query}  {_describe(report)}"
            print(f"The base lost #{report.report} before its rows were read: {lost}", file=sys.stderr)
        if report.report == last:
            return


def _tell_of(loss: Loss) -> None:
    lines = [
        f"The base has lost its reports after #{loss.epoch.follows}. "
        f"It reports every window that ends after {clock(loss.epoch.resumes_ms)}, perhaps again."
    ]
    for query, after_ms, until_ms in loss.lacked:
        since = "any that you lack" if after_ms is None else f"those that end after {clock(after_ms)} and"
        lines.append(f"Lost windows of {query}: {since} up to {clock(until_ms)}.")
    lines.append("Fetch any earlier one that you lack with `meshjoin query once`.")
    print("\n".join(lines), file=sys.stderr)


def _is_outdated(mesh: Client, report: Report) -> bool:
    """Whether its query has another text by now."""
    with suppress(ApiError):  # the report itself must not be held up
        return mesh.query(report.query).version != report.version
    return False


def _caveat(decision: Decision) -> str:
    label = "Refusal overridden" if decision.overridden else "Warning"
    return f" {label}: {decision.warning}" if decision.warning else ""


def _state(query: Query) -> str:
    return f"{query.state}, by override" if query.overridden and query.state == "running" else query.state


def _newest(query: Query) -> str:
    if query.reason or not query.latest:
        return query.reason or "no data yet"
    return _describe(query.latest) + EARLIER_TEXT * (query.latest.version != query.version)


def _confirm(answer: object, text: str, as_json: bool) -> None:
    if as_json:
        print_json(answer)
    else:
        print(text)


def _describe(report: Report) -> str:
    window = f"{clock(report.window_start_ms)} to {clock(report.window_end_ms)}"
    if report.window_start and report.window_end:
        window = f"{report.window_start.isoformat()} to {report.window_end:%H:%M:%S}"
    effect = "replaces the answer" if report.kind == "summary" else f"adds {report.rows:,}"
    revision = f"  (revision {report.revision} {effect})" if report.revision else ""
    blind = f", NO READING from {listed(report.no_reading, most=4)}" if report.no_reading else ""
    if doubted := sorted({doubt.node for doubt in report.doubtful_time}):
        blind += f", TIME IN DOUBT at {listed(doubted, most=4)}"
    if report.status == "complete":
        return f"{window}  complete, {report.total_rows:,} rows{blind}{revision}"
    missing = listed([f"{missing.node} ({missing.cause})" for missing in report.missing], most=4)
    if report.failure:
        lacking = f", missing {missing}" if report.missing else ""
        return f"{window}  INCOMPLETE, not answered: {report.failure}{lacking}{blind}{revision}"
    rows = f"{report.total_rows:,} rows so far"
    if report.kind == "summary":
        rows = f"{report.total_rows:,} rows ({report.provisional_rows:,} provisional)"
        left_out = [*report.excluded, *map(gap_text, report.gaps)]
        missing += f", leaving out {listed(left_out, most=4)}" if left_out else ""
    return f"{window}  INCOMPLETE, {rows}, missing {missing}{blind}{revision}"
