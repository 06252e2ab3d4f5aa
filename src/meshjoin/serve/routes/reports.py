"""Reports, live and past, and their rows.

A stream is only a cursor into the base's store. The server keeps no queue for a client, so a slow one
costs nothing, and one that comes back with its last id gets exactly what followed, whatever has
restarted in between. If the store has lost reports, it is told so among them: see `base.results.epochs`.
"""

import asyncio
import time
from collections.abc import AsyncIterator
from typing import Annotated

import pyarrow as pa
from fastapi import APIRouter, Depends, Header, HTTPException, Path, Query, Response
from fastapi.concurrency import run_in_threadpool
from fastapi.responses import StreamingResponse

from meshjoin.base.results.epochs import between
from meshjoin.base.results.stored import PAGE_REPORTS
from meshjoin.query.statements import NAME
from meshjoin.serve.access import Role
from meshjoin.serve.backend import FOLLOW_EVERY_S, Backend
from meshjoin.serve.downloads import WRITERS, file_name, status_of
from meshjoin.serve.routes.needs import ANY_TOKEN, Served, problems
from meshjoin.serve.schemas import EPOCH, Epoch, Format, Matches, Report, Rows, Scope
from meshjoin.serve.turns import Download, Page
from meshjoin.store import epochs, store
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
    """In order of their numbers. For the next page, pass the last `report` as `after`.

    With the header `Meshjoin-Epoch`, the base has lost reports: read `/epochs` with the same `after`."""
    page = backend.reports(after, query, limit)
    response, last = _listed(backend, page), page[-1].report if len(page) == limit else LARGEST_NUMBER
    if passed := _epochs(backend, after, last):
        response.headers[EPOCH] = str(backend.results.epoch_of(passed[-1].number))
    return response


@router.get("/epochs")
def list_epochs(backend: Served, after: After = 0) -> list[Epoch]:
    """The losses of reports that a reader with this cursor has yet to be told of, oldest first."""
    return [_described(backend, epoch) for epoch in _epochs(backend, after, LARGEST_NUMBER)]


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
    """Server-sent events named `report` or `epoch`, with a Report or an Epoch. An id is a cursor."""
    after = last_event_id or after
    if not follow:
        backend.tally.catch_up()
    if after and not backend.archive.report(after):
        backend.archive.reports(after, query or None, 1)  # which says if it has missed some that have gone
    if (lost := backend.results.epochs.shown_by(after)) and not backend.may_have_lost(after):
        raise HTTPException(409, f"report {after} has not been published: is it from another run?")
    first = _epoch_event(backend, lost) if lost else ""
    events = _events(backend, first, lost.number if lost else after, query.lower() or None, follow)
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


def _epochs(backend: Backend, after: int, last_report: int) -> list[epochs.Epoch]:
    backend.tally.catch_up()
    lost = backend.results.epochs.shown_by(after)
    recorded = between(backend.tally.epochs, after, last_report)
    return [lost, *recorded] if lost and backend.may_have_lost(after) else recorded


def _described(backend: Backend, epoch: epochs.Epoch) -> Epoch:
    return backend.results.describe_epoch(backend.results.epochs.announce(epoch))


async def _events(
    backend: Backend, first: str, after: int, query: str | None, follow: bool
) -> AsyncIterator[str]:
    yield f"retry: 1000\n\n{first}"
    spoke_s, tally = time.monotonic(), backend.tally
    while (head := tally.last_report) > after or follow or between(tally.epochs, after, after):
        page, last = list[store.Report](), after
        if fresh := tally.following(after, STREAMED_AT_ONCE):
            page, last = [r for r in fresh if query in (None, r.query.lower())], fresh[-1].report
        elif head > after:
            try:
                page = await run_in_threadpool(_next_page, backend, after, query)
            except Removed:  # which its client is told when it comes back
                return
            last = page[-1].report if page else head  # with none, all up to the head were of other queries
        elif follow:
            await asyncio.sleep(FOLLOW_EVERY_S)
        events = {report.report: _event(backend, report) for report in page}
        for epoch in between(tally.epochs, after, last):
            events[epoch.number] = await run_in_threadpool(_epoch_event, backend, epoch)
        after = max([last, *events])
        if events or time.monotonic() - spoke_s > KEEP_ALIVE_S:
            yield "".join(events[number] for number in sorted(events)) or ": still here\n\n"
            spoke_s = time.monotonic()


def _next_page(backend: Backend, after: int, query: str | None) -> list[store.Report]:
    page = backend.archive.reports(after, query, STREAMED_AT_ONCE)
    backend.tally.catch_up()  # so that it has their epochs
    return page


def _epoch_event(backend: Backend, epoch: epochs.Epoch) -> str:
    """No space follows `data:`, so a client that takes each line with one for a report passes over it."""
    return f"id: {epoch.number}\nevent: epoch\ndata:{_described(backend, epoch).model_dump_json()}\n\n"


def _event(backend: Backend, report: store.Report) -> str:
    return f"id: {report.report}\nevent: report\ndata: {backend.results.as_json(report)}\n\n"
