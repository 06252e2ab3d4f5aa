"""Reports, live and past, and their rows.

A stream is only a cursor into the base's store. The server keeps no queue for a client, so a slow one
costs nothing, and one that comes back with its last id gets exactly what followed, whatever has
restarted in between. If that id was lost with the store, it gets all that has been published since.
"""

import asyncio
import time
from collections.abc import AsyncIterator
from typing import Annotated

import pyarrow as pa
from fastapi import APIRouter, Depends, Header, HTTPException, Path, Query, Response
from fastapi.concurrency import run_in_threadpool
from fastapi.responses import StreamingResponse

from meshjoin.base.results.archive import PAGE_REPORTS
from meshjoin.query.statements import NAME
from meshjoin.serve.access import Role
from meshjoin.serve.backend import FOLLOW_EVERY_S, Backend
from meshjoin.serve.downloads import WRITERS, file_name, status_of
from meshjoin.serve.routes.needs import ANY_TOKEN, Served, problems
from meshjoin.serve.schemas import Format, Matches, Report, Rows, Scope
from meshjoin.serve.turns import Download, Page
from meshjoin.store import store
from meshjoin.store.errors import Removed

router = APIRouter(tags=["reports"])

LARGEST_NUMBER = 2**53  # what SQLite and JavaScript can both count to
LARGEST_PAGE_ROWS = 10_000
STREAMED_AT_ONCE = 200
KEEP_ALIVE_S = 1.0
REMOVED = problems(http_410="That is older than the base keeps, and has been removed.")
UNKNOWN = problems(http_404="No report has this number.") | REMOVED

After = Annotated[int, Query(ge=0, le=LARGEST_NUMBER, description="Only reports that follow this number.")]
Number = Annotated[int, Path(ge=1, le=LARGEST_NUMBER)]
Limit = Annotated[int, Query(ge=1, le=PAGE_REPORTS)]
OfQuery = Annotated[str, Query(pattern=f"^({NAME.pattern})?$", description="Only this query's.")]
ScopeOfRows = Annotated[
    Scope,
    Query(description="`window`: all its rows as of this report. `report`: those that it adds to a listing."),
]


def _numbered(backend: Served, number: Number) -> store.Report:
    if report := backend.archive.report(number):
        return report
    backend.archive.require_kept(number)
    raise HTTPException(404, f"there is no report {number}")


Numbered = Annotated[store.Report, Depends(_numbered)]


@router.get("/reports", response_model=list[Report], responses=REMOVED)
def list_reports(
    backend: Served,
    after: After = 0,
    query: OfQuery = "",
    limit: Limit = 100,
) -> Response:
    """In order of their numbers. For the next page, pass the last `report` as `after`."""
    return _listed(backend, backend.reports(after, query, limit))


@router.get("/leave", status_code=204, deprecated=True)
async def leave() -> None:
    """It does nothing, since the base keeps nothing about its readers."""


@router.get("/latest", response_model=list[Report])
def latest_reports(
    backend: Served,
    query: OfQuery = "",
    limit: Limit = 100,
    windows: Annotated[
        bool, Query(description="True: the last report on each of the newest windows.")
    ] = False,
) -> Response:
    """The most recent reports, oldest first."""
    latest = backend.archive.latest_words if windows else backend.archive.latest_reports
    return _listed(backend, latest(query or None, limit))


@router.get("/matches")
def live_matches(backend: Served) -> list[Matches]:
    """For each running query, its newest window and the nodes that match in it."""
    return backend.matches()


@router.get(
    "/stream",
    response_class=StreamingResponse,
    responses={200: {"content": {"text/event-stream": {}}}}
    | problems(http_409="This base never published that report: the id is from another run.")
    | REMOVED,
)
def stream_reports(
    backend: Served,
    after: After = 0,
    query: OfQuery = "",
    follow: Annotated[bool, Query(description="False: end once caught up.")] = True,
    last_event_id: Annotated[int, Header(ge=0, le=LARGEST_NUMBER, description="Overrides `after`.")] = 0,
) -> StreamingResponse:
    """Server-sent events named `report`. An event's id is the report's number, and its data a Report."""
    after = last_event_id or after
    if not follow:
        backend.tally.catch_up()
    if after and not backend.archive.report(after):
        backend.archive.reports(after, query or None, 1)  # which says if it has missed some that have gone
        if after > backend.archive.floor().report and not backend.may_have_lost(after):
            raise HTTPException(409, f"report {after} has not been published: is it from another run?")
    events = _events(backend, after, query.lower() or None, follow)
    unbuffered = {"X-Accel-Buffering": "no"}  # or nginx holds the events until it has 4 KB of them
    return StreamingResponse(events, headers=unbuffered, media_type="text/event-stream")


@router.get("/reports/{number}", responses=UNKNOWN)
def get_report(backend: Served, report: Numbered) -> Report:
    return backend.results.describe(report)


@router.get("/reports/{number}/revisions", responses=UNKNOWN)
def list_revisions(backend: Served, report: Numbered) -> list[Report]:
    """Every report so far on the same window."""
    return [backend.results.describe(revision) for revision in backend.archive.revisions(report)]


@router.get("/reports/{number}/matches", responses=UNKNOWN)
def get_matches(backend: Served, report: Numbered) -> Matches:
    return backend.results.matches(report.report)


@router.get("/reports/{number}/rows", response_model=Rows, responses=UNKNOWN)
def get_rows(
    backend: Served,
    role: Annotated[Role, ANY_TOKEN],
    report: Numbered,
    scope: ScopeOfRows = "window",
    offset: Annotated[int, Query(ge=0, le=LARGEST_NUMBER)] = 0,
    limit: Annotated[int, Query(ge=1, le=LARGEST_PAGE_ROWS)] = 1_000,
) -> Response:
    """The rows of a report never change, and nor does their order."""

    def prepare() -> tuple[Rows, pa.Table]:
        table = backend.results.table(report.report, scope)
        page = Rows(
            report=backend.results.describe(report),
            columns=table.column_names,
            rows=[],
            total=len(table),
            next_offset=offset + limit if offset + limit < len(table) else None,
        )
        return page, table.slice(min(offset, len(table)), limit)

    return Page(backend.pages[role], prepare)


@router.get(
    "/reports/{number}/download",
    response_class=StreamingResponse,
    responses={200: {"content": {writer.media_type: {} for writer in WRITERS.values()}}} | UNKNOWN,
)
def download_rows(
    backend: Served,
    role: Annotated[Role, ANY_TOKEN],
    report: Numbered,
    format: Format = "csv",
    scope: ScopeOfRows = "window",
) -> Response:
    results, writer = backend.results, WRITERS[format]
    described = results.describe(report)
    status = status_of(described, scope)
    return Download(
        backend.downloads[role],
        lambda: writer.write(results, described, status, results.table(report.report, scope)),
        media_type=writer.media_type,
        headers={"Content-Disposition": f'attachment; filename="{file_name(described, status, format)}"'},
    )


def _listed(backend: Backend, reports: list[store.Report]) -> Response:
    return Response(f"[{','.join(map(backend.results.as_json, reports))}]", media_type="application/json")


async def _events(backend: Backend, after: int, query: str | None, follow: bool) -> AsyncIterator[str]:
    yield "retry: 1000\n\n"
    spoke_s = time.monotonic()
    while (head := backend.tally.last_report) > after or follow:
        if fresh := backend.tally.following(after, STREAMED_AT_ONCE):
            events = "".join(_event(backend, r) for r in fresh if query in (None, r.query.lower()))
            after = fresh[-1].report
        elif head > after:
            try:
                events, last = await run_in_threadpool(_next_events, backend, after, query)
            except Removed:  # which its client is told when it comes back
                return
            after = last or head  # with none, everything up to the head was of other queries
        else:
            await asyncio.sleep(FOLLOW_EVERY_S)
            events = ""
        if events or time.monotonic() - spoke_s > KEEP_ALIVE_S:
            yield events or ": still here\n\n"
            spoke_s = time.monotonic()


def _next_events(backend: Backend, after: int, query: str | None) -> tuple[str, int | None]:
    reports = backend.archive.reports(after, query, STREAMED_AT_ONCE)
    return "".join(_event(backend, report) for report in reports), reports[-1].report if reports else None


def _event(backend: Backend, report: store.Report) -> str:
    return f"id: {report.report}\nevent: report\ndata: {backend.results.as_json(report)}\n\n"
