"""`meshjoin export` and `meshjoin mirror`. Data goes to standard output, and all else to standard error."""

from __future__ import annotations

import re
import sys
import time
from collections import Counter
from contextlib import closing
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from meshjoin.base.errors import StoreError
from meshjoin.cli.once import TIMES, time_ms
from meshjoin.cli.remote import Run, connect_as
from meshjoin.serve.errors import ApiError

if TYPE_CHECKING:
    from meshjoin.client import Mesh, Time


class Subject(StrEnum):
    READINGS = "readings"
    COVERAGE = "coverage"
    RESULTS = "results"
    WINDOWS = "windows"


class Format(StrEnum):
    CSV = "csv"
    PARQUET = "parquet"
    GEOJSON = "geojson"


def export(
    subject: Annotated[
        Subject, Argument(help="Readings or coverage of a table; results or windows of a query.")
    ],
    name: Annotated[str, Argument(help="Of the sensor table or the query.")],
    start: Annotated[str | None, Option("--from", metavar="TIME", help=f"One of: {TIMES}.")] = None,
    end: Annotated[str, Option("--to", metavar="TIME", help="This time itself is left out.")] = "now",
    node: Annotated[
        list[int] | None, Option(help="Only this sensor's readings or coverage. Repeatable.")
    ] = None,
    out: Annotated[Path | None, Option(dir_okay=False, show_default="standard output")] = None,
    format: Annotated[Format | None, Option(show_default="by the ending of --out, or csv")] = None,
    run: Run = None,
) -> None:
    """Write readings or results over a span of time as CSV, Parquet or GeoJSON, and say what they lack."""
    from meshjoin.client import Mesh

    if node and subject in (Subject.RESULTS, Subject.WINDOWS):
        raise typer.BadParameter("chooses among readings, and not results", param_hint="--node")
    ending = out.suffix.removeprefix(".").lower() if out else "csv"
    if not format and ending not in list(Format):
        raise typer.BadParameter(f"{out} does not say which format to write", param_hint="--format")
    with connect_as(Mesh, run) as mesh:
        now_ms = mesh.status().now_ms
        span = _time(start, now_ms) if start else None, _time(end, now_ms)
        parts = mesh.export(subject.value, name, (format or Format(ending)).value, *span, node or ())
        if out:
            mesh.save(out, parts)
        else:
            sys.stdout.buffer.writelines(parts)
        if subject == Subject.RESULTS:
            print(_completeness(mesh, name, *span), file=sys.stderr)
        if subject == Subject.READINGS:
            print(_coverage(mesh, name, *span, node or []), file=sys.stderr)


def mirror(
    to: Annotated[
        str, Option(envvar="MESHJOIN_MIRROR", metavar="FILE|URL", help="A SQLite file, or postgresql://...")
    ],
    rows: Annotated[
        list[str] | None, Option(metavar="QUERY", help="Also copy this listing's rows. Repeatable.")
    ] = None,
    keep_days: Annotated[float, Option(min=0.01, max=36_500, help="Older rows are removed.")] = 30,
    every: Annotated[float, Option(min=0.1, help="Seconds between updates.")] = 10,
    once: Annotated[bool, Option("--once", help="Stop when it has caught up.")] = False,
    run: Run = None,
) -> None:
    """Keep readings and results as SQL views in another database, for tools such as Grafana."""
    from meshjoin.client import Mesh
    from meshjoin.mirror.follower import ForeignMirror, Mirror

    with connect_as(Mesh, run) as mesh, closing(Mirror(mesh, to, rows or (), keep_days)) as copy:
        for name in rows or ():
            mesh.query(name)  # so that a misspelt one is an error
        copy.catch_up()
        print(said := "The mirror is up to date.", file=sys.stderr)
        while not once:
            time.sleep(every)
            try:
                copy.catch_up()
                news = "The mirror is up to date."
            except ForeignMirror:
                raise
            except (ApiError, StoreError) as error:
                news = f"Waiting: {error}"
            if news != said:
                print(said := news, file=sys.stderr)


def _time(text: str, now_ms: int) -> Time:
    """A calendar time is left to the base, which knows when its zone's clocks change."""
    return text if re.match(r"\d{4}-", text) else time_ms(text, now_ms, None)


def _completeness(mesh: Mesh, query: str, start: Time, end: Time) -> str:
    windows = mesh.arrow("windows", query, start, end)
    incomplete = windows["status"].to_pylist().count("incomplete")
    which = " `meshjoin export windows` names the nodes that they lack." if incomplete else ""
    return f"{len(windows):,} windows, of which {incomplete:,} are incomplete.{which}"


def _coverage(mesh: Mesh, table: str, start: Time, end: Time, nodes: list[int]) -> str:
    spans, lengths_ms = mesh.arrow("coverage", table, start, end, nodes), Counter[str]()
    for state, start_ms, end_ms in zip(
        *(spans[n].to_pylist() for n in ("state", "span_start", "span_end")), strict=True
    ):
        lengths_ms[state] += end_ms - start_ms
    shares = ", ".join(f"{ms / lengths_ms.total():.1%} {state}" for state, ms in lengths_ms.most_common())
    return f"Of these sensors' time: {shares or 'none'}. `meshjoin export coverage` says which is when."
