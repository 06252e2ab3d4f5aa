"""Mark a station's readings as bad or correct them, and end or undo that. Each change is a table's load."""

from collections.abc import Callable
from dataclasses import asdict
from typing import Annotated

from fastapi import APIRouter, HTTPException, Path, Request

from meshjoin.base.catalog.renewing import Renewing
from meshjoin.base.catalog_api import Planning
from meshjoin.base.marks import edits
from meshjoin.base.program import Base
from meshjoin.deployment import Deployment
from meshjoin.query import marks
from meshjoin.query.model import TS_LIMIT_MS
from meshjoin.serve.backend import Backend, finishing
from meshjoin.serve.mark_client import MARK_ID, Mark, MarkChange, MarkEnding, Marking
from meshjoin.serve.moments import moment_ms
from meshjoin.serve.routes.needs import OPERATOR, Served, problems

router = APIRouter(tags=["marks"])

Id = Annotated[str, Path(pattern=MARK_ID)]
FAILURES = problems(
    http_404="There is no such station or mark.",
    http_409="Refused, as for overlapping another, and nothing has changed.",
)


@router.get("/marks")
def list_marks(backend: Served) -> list[Mark]:
    """By node, with those that have been undone."""
    return [_described(backend, each) for each in backend.results.marks()]


@router.post("/marks", status_code=201, dependencies=[OPERATOR], responses=FAILURES)
def make_mark(request: Request, backend: Served, body: Marking) -> MarkChange:
    """Queries honour it from their first window that ends two minutes or more from now. Questions and exports
    do so at once. The raw readings and the published reports stay as they are."""
    if body.bad == (body.gain is not None or body.offset is not None) or (body.bad and body.column):
        raise HTTPException(409, "a mark is either `bad`, or gives a column a gain or an offset")
    if not body.note.isprintable() or not body.note.strip():
        raise HTTPException(409, "a note must be one line of text")

    def make(deployment: Deployment, now_ms: int) -> edits.Edit:
        start_ms, end_ms = (_moment_ms(backend, each, now_ms) for each in (body.start, body.end))
        node = edits.node_named(body.station, deployment, start_ms, end_ms)
        column = None if body.bad else body.column or ""
        gain, offset = repr(1 if body.gain is None else body.gain), repr(body.offset or 0)
        wanted = marks.Mark(
            node, 0, "", start_ms, end_ms, column, gain, offset, body.note, made_by=_user(request)
        )
        return edits.make(wanted, deployment, now_ms)

    return _carry_out(backend, make, body.override_energy)


@router.post("/marks/{mark}/end", dependencies=[OPERATOR], responses=FAILURES)
def end_mark(backend: Served, mark: Id, body: MarkEnding) -> MarkChange:
    """Gives it an end, or another one."""

    def end(deployment: Deployment, now_ms: int) -> edits.Edit:
        return edits.end(mark, _moment_ms(backend, body.end, now_ms), deployment, now_ms)

    return _carry_out(backend, end, body.override_energy)


@router.post("/marks/{mark}/undo", dependencies=[OPERATOR], responses=FAILURES)
def undo_mark(request: Request, backend: Served, mark: Id) -> MarkChange:
    """It stays on the record, with who undid it and when. That is never refused for energy."""
    return _carry_out(backend, lambda *then: edits.undo(mark, _user(request), *then), override_energy=True)


def _carry_out(
    backend: Backend, editing: Callable[[Deployment, int], edits.Edit], override_energy: bool
) -> MarkChange:
    """The edit is made once, since the queries are planned for that very table. No other comes between."""
    made, begun = list[edits.Edit | edits.MarkRefused](), list[Renewing]()

    def readers(base: Base, now_ms: int) -> Planning:
        try:
            made.append(edit := editing(base.catalog.deployment_with(None), now_ms))
        except edits.MarkRefused as refusal:
            made.append(refusal)
        else:
            if edit.lookup:
                begun.append(base.catalog_api.begin_renewing(now_ms, edit.name, edit.lookup))
                return finishing(begun[-1])
        return dict

    def load(base: Base, now_ms: int) -> MarkChange:
        if isinstance(edit := made[-1], edits.MarkRefused):
            raise HTTPException(404 if isinstance(edit, edits.NoSuchMark) else 409, str(edit))
        change = edit.lookup and base.catalog_api.load_table(
            now_ms, edit.name, edit.lookup, (), override_energy, begun[-1]
        )
        if change and change.reason:
            raise HTTPException(409, change.reason.replace("with this table", "with this mark", 1))
        first_windows_ms = change.first_windows_ms if change else {}
        return MarkChange(mark=_described(backend, edit.mark), first_windows_ms=first_windows_ms)

    return backend.change(load, readers)


def _user(request: Request) -> str | None:
    return request.state.holder.user


def _moment_ms(backend: Backend, when: int | str | None, now_ms: int) -> int:
    if not isinstance(when, str):
        return TS_LIMIT_MS if when is None else when
    try:
        return max(moment_ms(when, now_ms, backend.results.time_of(0), any_date=True), 0)
    except ValueError as error:
        raise edits.MarkRefused(str(error)) from None


def _described(backend: Backend, mark: marks.Mark) -> Mark:
    deployment, time_of = backend.host.deployment, backend.results.time_of
    end_ms, stays = (
        None if mark.end_ms == TS_LIMIT_MS else mark.end_ms,
        deployment.fleet.stays.get(mark.node, []),
    )
    then = next((each for each in stays if mark.start_ms < each.until_ms), stays[-1] if stays else None)
    shown = {"id": mark.id, "name": then and then.station.name, "bad": mark.is_bad, "end_ms": end_ms}
    times = {"start": time_of(mark.start_ms), "end": end_ms and time_of(end_ms)}
    return Mark.model_validate(asdict(mark) | shown | times | dict.fromkeys(["gain", "offset"] * mark.is_bad))
