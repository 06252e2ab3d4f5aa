"""Readings and results over any span of time, as files. They are streamed from a process of their own."""

from typing import Annotated, Any

from fastapi import APIRouter, HTTPException, Query, Response

from meshjoin.base.errors import Expired
from meshjoin.query.model import fold_case, suggestion
from meshjoin.serve.backend import Backend
from meshjoin.serve.data.jobs import ExportJob
from meshjoin.serve.data.runner import JobResponse
from meshjoin.serve.downloads import WRITERS
from meshjoin.serve.routes.needs import Served, problems
from meshjoin.serve.routes.periods import BAD_PERIOD, BUSY, Ends
from meshjoin.serve.schemas import Format
from meshjoin.serve.schemas.readings import Subject

A_FILE: dict[int | str, dict[str, Any]] = {
    200: {"content": {each.media_type: {} for each in WRITERS.values()}}
}
MISTAKES = problems(
    http_404="There is no such table or query, or a node is not of that table.",
    http_410="Retention has removed the start of this span.",
)
router = APIRouter(
    prefix="/export",
    tags=["exports"],
    default_response_class=Response,
    responses=A_FILE | MISTAKES | BAD_PERIOD | BUSY,
)

Nodes = Annotated[
    list[int], Query(default_factory=list, description="Only these. By default, all the table's.")
]


@router.get("/readings/{table}")
def export_readings(backend: Served, table: str, node: Nodes, ends: Ends, format: Format = "csv") -> Response:
    """The readings that have reached the base, in order of time. By default, all that it has kept."""
    return _file(backend, "readings", *_stations(backend, table, node), ends, format)


@router.get("/coverage/{table}")
def export_coverage(backend: Served, table: str, node: Nodes, ends: Ends, format: Format = "csv") -> Response:
    """For each sensor, when those readings are all that it took, and what is known of the rest."""
    return _file(backend, "coverage", *_stations(backend, table, node), ends, format)


@router.get("/results/{name}")
def export_results(backend: Served, name: str, ends: Ends, format: Format = "csv") -> Response:
    """The rows of each window that starts in the span, as of its latest revision, each with its status."""
    return _file(backend, "results", *_query_ids(backend, name), ends, format)


@router.get("/windows/{name}")
def export_windows(backend: Served, name: str, ends: Ends, format: Format = "csv") -> Response:
    """The latest report on each of those windows, with the nodes that it lacks."""
    return _file(backend, "windows", *_query_ids(backend, name), ends, format)


def _stations(backend: Backend, wanted: str, nodes: list[int]) -> tuple[str, list[int]]:
    deployment = backend.source.deployment
    names = list(deployment.settings.tables)
    if not (table := next((name for name in names if fold_case(name) == fold_case(wanted)), None)):
        raise HTTPException(404, f"there is no sensor table {wanted}{suggestion(wanted, names)}")
    station_of = {deployment.stations[station].node: station for station in backend.source.stations_of(table)}
    if strangers := [node for node in nodes if node not in station_of]:
        raise HTTPException(404, f"node {strangers[0]} does not measure {table}")
    return table, sorted({station_of[node] for node in nodes or station_of})


def _query_ids(backend: Backend, name: str) -> tuple[str, list[int]]:
    """Of every text that has run under the name."""
    records = [r for r in backend.archive.queries() if r.admitted and fold_case(r.name) == fold_case(name)]
    if not records:
        raise HTTPException(404, f"no query called {name} has run")
    return records[-1].name, [record.id for record in records]


def _file(
    backend: Backend, subject: Subject, name: str, chosen: list[int], ends: Ends, format: Format
) -> Response:
    archive, is_of_query = backend.archive, subject in ("results", "windows")
    kept_from_ms = archive.windows_kept_from_ms(chosen) if is_of_query else archive.kept_from_ms()
    period = ends.period(max(0, ends.to_ms - kept_from_ms))
    if period.from_ms < kept_from_ms:
        raise Expired(f"retention has removed what came before {kept_from_ms} ms: start there or later")
    file_name = f"{name}-{subject}-{period.from_ms // 1000}s-{period.to_ms // 1000}s.{format}"
    headers = {"Content-Disposition": f'attachment; filename="{file_name}"'}
    job = ExportJob(subject, name, chosen, period, format)
    return JobResponse(backend.runner, job, WRITERS[format].media_type, headers)
