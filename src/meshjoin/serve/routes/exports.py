"""Readings and results over a span. They are read from the store, and do not wait for the base's loop."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Annotated, Any

from fastapi import APIRouter, Depends, HTTPException, Query, Response
from fastapi.responses import StreamingResponse

from meshjoin.query.model import suggestion
from meshjoin.serve.access import Role
from meshjoin.serve.export_client import ExportFormat
from meshjoin.serve.exports.files import MEDIA_TYPES, file_name, written
from meshjoin.serve.exports.model import Export
from meshjoin.serve.exports.readings import ReadingsExport
from meshjoin.serve.exports.results import ResultsExport
from meshjoin.serve.moments import TIMES, moment_ms
from meshjoin.serve.processes.line import HungUp
from meshjoin.serve.routes.needs import ANY_TOKEN, Served, problems
from meshjoin.serve.routes.reports import LARGEST_NUMBER, REMOVED
from meshjoin.serve.turns import Download

ASKING_THE_TIME_S = 5.0  # an export of the past goes on even if the base's process is frozen
FILES: dict[int | str, dict[str, Any]] = {200: {"content": {kind: {} for kind in MEDIA_TYPES.values()}}}
FAILURES = problems(
    http_404="There is no such table, node or query.",
    http_409="That is no span of this mesh's time, or the format cannot hold these rows.",
)

router = APIRouter(
    tags=["exports"], default_response_class=StreamingResponse, responses=FILES | FAILURES | REMOVED
)

OnTheClock = Annotated[int, Query(ge=0, le=LARGEST_NUMBER, description="The same, on the mesh's clock.")]


def _now_ms(backend: Served) -> tuple[int, bool]:
    """What an API process has heard of the time is a moment old, and a standby's clock may be behind.
    Whatever has been reported has surely passed. Also says whether the base has confirmed it."""
    now_ms, is_told = backend.host.now_ms, False
    with suppress(TimeoutError, HungUp):
        now_ms, is_told = backend.ask("time").result(ASKING_THE_TIME_S), True
    return max([now_ms, *(each.reported_at for each in backend.archive.latest_reports(limit=1))]), is_told


def _span_ms(
    backend: Served,
    start: Annotated[str, Query(alias="from", description=f"One of: {TIMES}.")] = "0",
    end: Annotated[str, Query(alias="to", description="Likewise.")] = "now",
    from_ms: OnTheClock = 0,
    to_ms: OnTheClock = LARGEST_NUMBER,
) -> tuple[int, int]:
    """As much of it as the mesh has lived through."""
    (now_ms, is_told), began = _now_ms(backend), backend.results.time_of(0)
    try:
        start_ms, end_ms = (moment_ms(text, now_ms, began, any_date=True) for text in (start, end))
    except ValueError as error:
        raise HTTPException(409, str(error)) from None
    if from_ms > to_ms or (start_ms > end_ms and start != "0" and end != "now"):
        raise HTTPException(409, "the span ends before it starts")
    if not is_told and min(end_ms, to_ms) >= now_ms:
        problem = "the base does not answer, so it is not known how much of that span has passed"
        raise HTTPException(503, f"{problem}. Try again, or ask for an earlier span", {"Retry-After": "1"})
    start_ms = min(max(start_ms, from_ms, backend.host.deployment.settings.first_switched_on_ms), now_ms)
    return start_ms, max(start_ms, min(end_ms, to_ms, now_ms))


Span = Annotated[tuple[int, int], Depends(_span_ms)]


def _sender(
    backend: Served, role: Annotated[Role, ANY_TOKEN], span_ms: Span, format: ExportFormat = "csv"
) -> Callable[[Export, Sequence[str]], Response]:
    def send(export: Export, place: Sequence[str]) -> Response:
        name = file_name(backend.results, export, format, span_ms)
        return Download(
            backend.downloads[role],
            lambda: written(backend.results, export, format, place),
            media_type=MEDIA_TYPES[format],
            headers={"Content-Disposition": f'attachment; filename="{name}"'},
        )

    return send


Sender = Annotated[Callable[[Export, Sequence[str]], Response], Depends(_sender, scope="function")]


@router.get("/readings/{table}")
def export_readings(
    backend: Served,
    table: str,
    span_ms: Span,
    send: Sender,
    node: Annotated[list[int], Query(default_factory=list, description="Only these.")],
    station: Annotated[
        list[str], Query(default_factory=list, description="And whichever then had these names.")
    ],
) -> Response:
    """The readings that the base has, in order of time, and a row for each span in which it may lack some."""
    deployment = backend.host.deployment
    tables = {name.lower(): each for name, each in deployment.settings.tables.items()}
    if not (found := tables.get(table.lower())):
        raise HTTPException(404, f"there is no sensor table {table}{suggestion(table, list(tables))}")
    sources = {each.node: each for each in deployment.stations if each.kind == found.name}
    if strangers := set(node) - sources.keys():
        raise HTTPException(404, f"there is no node {min(strangers)} that measures {found.name}")
    states = *deployment.fleet.first, *(each for _, each in deployment.fleet.changes)
    if unknown := set(station).difference(*(each.names for each in states if each.kind == found.name)):
        raise HTTPException(404, f"there is no station {min(unknown)} that measures {found.name}")
    return send(ReadingsExport(backend.results, found, node, *span_ms, station), ())


@router.get("/results/{name}")
def export_results(
    backend: Served,
    name: str,
    span_ms: Span,
    send: Sender,
    place: Annotated[
        list[str], Query(default_factory=list, description="For `pi-xml`: the columns that name a location.")
    ],
) -> Response:
    """Each window that ends after the span's start and by its end, as its latest report has it."""
    records = [r for r in backend.archive.queries() if r.admitted and r.name.lower() == name.lower()]
    if not records:
        raise HTTPException(404, f"no query called {name} has run")
    return send(ResultsExport(backend.results, records, *span_ms), place)
