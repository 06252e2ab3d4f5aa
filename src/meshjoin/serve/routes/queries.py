"""Submit, explain, pause, resume, replace and drop queries. A change is durable before it is confirmed."""

import re
from typing import Annotated

from fastapi import APIRouter, Depends, Header, HTTPException, Path, Request, Response

from meshjoin.base import catalog
from meshjoin.base.program import Base
from meshjoin.query.statements import NAME, statement_name, version_of
from meshjoin.serve.alarms import warnings
from meshjoin.serve.backend import text
from meshjoin.serve.caveats import caveats
from meshjoin.serve.routes.needs import OPERATOR, Served, problems
from meshjoin.serve.schemas import Decision, Explanation, Query, Replacement, Sql, Start, Submission
from meshjoin.store.store import QueryRecord

router = APIRouter(tags=["queries"])

REFUSED = problems(http_409="Refused, and nothing has changed. The reason names the budget or the mistake.")
UNKNOWN = problems(http_404="No query has this name.")
WRONG_STATE = UNKNOWN | problems(http_409="The query is not in a state that allows this.")
SUPERSEDED = problems(http_412="Its text is no longer that of `If-Match`, and nothing has changed.")
HOW_TO_OVERRIDE = ". An operator can override this: `override_energy` in the API, or --override-energy"


def _named(backend: Served, name: Annotated[str, Path(pattern=f"^{NAME.pattern}$")]) -> Query:
    for query in backend.queries():
        if query.name.lower() == name.lower():
            return query
    raise HTTPException(404, f"there is no query named {name}")


def _versions(if_match: str | None) -> list[str] | None:
    return None if if_match in (None, "*") else re.findall(r"\w+", if_match or "")


Named = Annotated[Query, Depends(_named)]
IfMatch = Annotated[str | None, Header(description="The `version` of the text that was read.")]


@router.get("/queries")
def list_queries(backend: Served) -> list[Query]:
    return backend.queries()


@router.post("/queries", status_code=201, dependencies=[OPERATOR], responses=REFUSED)
def submit_query(request: Request, backend: Served, body: Submission) -> Decision:
    """Safe to repeat: the text of a running query changes nothing, and that of a paused one resumes it."""
    sql, override = body.sql, body.override_energy

    def submit(base: Base, now_ms: int) -> catalog.Decision:
        return base.catalog_api.submit(now_ms, sql, override_energy=override, at_once=body.at_once)

    return admitted(request, backend.change(submit, text(sql)))


@router.post("/preview", dependencies=[OPERATOR])
def preview_query(backend: Served, body: Sql) -> Explanation:
    """The plan, the cost and the decision that a query would get. It changes nothing."""
    return backend.preview(body.sql)


@router.get("/queries/{name}", responses=UNKNOWN)
def get_query(query: Named, response: Response) -> Query:
    response.headers["ETag"] = f'"{query.version}"'
    return query


@router.get("/queries/{name}/plan", responses=WRONG_STATE)
def explain_query(backend: Served, query: Named) -> Explanation:
    """The plan that is running, what the other places would cost, and what has been measured.

    It may be a little old: readers together get only a small share of the base's time.
    """
    _require(query, "running", "paused", "dropped")
    return backend.explain(query)


@router.put("/queries/{name}", dependencies=[OPERATOR], responses=UNKNOWN | REFUSED | SUPERSEDED)
def replace_query(
    request: Request, backend: Served, query: Named, body: Submission, if_match: IfMatch = None
) -> Replacement:
    """The old text runs until the first window of the new one, and for good if that is refused.

    It never starts a query. A dropped one is refused. A paused one needs `If-Match`, and stays paused."""
    if (statement_name(body.sql) or "").lower() != query.name.lower():
        raise HTTPException(409, f"the new text must begin CREATE QUERY {query.name}")
    versions = _versions(if_match)

    def replace(base: Base, now_ms: int) -> tuple[catalog.Decision, list[QueryRecord]]:
        decision = base.catalog_api.replace(now_ms, body.sql, body.override_energy, versions, body.at_once)
        return decision, [record for record in base.catalog.named(query.name) if record.admitted]

    try:
        decision, texts = backend.change(replace, text(body.sql))
    except catalog.Superseded as error:
        raise HTTPException(412, str(error)) from None
    answer = admitted(request, decision)
    idle = backend.host.call(lambda base, _: base.alarms.why_idle(query.name))
    warning = warnings(answer.warning, idle, caveats(backend, [query.name]))
    return Replacement(
        **answer.model_copy(update={"warning": warning}).model_dump(),
        state="paused" if texts[-1].paused else "running",
        version=version_of(body.sql),
        replaced_sql=next((t.sql for t in texts[::-1] if version_of(t.sql) != version_of(body.sql)), None),
    )


@router.delete("/queries/{name}", dependencies=[OPERATOR], responses=WRONG_STATE | SUPERSEDED)
def drop_query(backend: Served, query: Named, if_match: IfMatch = None) -> Query:
    """Windows that have already ended are still reported and revised."""
    _require(query, "running", "paused", "dropped")
    versions = _versions(if_match)

    def drop(base: Base, now_ms: int) -> None:
        if versions is not None and version_of(base.catalog_api.admitted(query.name).sql) not in versions:
            raise HTTPException(
                412, f"{query.name} has been given another text since you read it, and is not dropped"
            )
        base.catalog_api.drop(now_ms, query.name)

    backend.change(drop)
    return _named(backend, query.name)


@router.post("/queries/{name}/pause", dependencies=[OPERATOR], responses=WRONG_STATE)
def pause_query(backend: Served, query: Named) -> Query:
    """A paused query costs no energy, and the windows that it misses are never reported."""
    _require(query, "running", "paused")
    backend.change(lambda base, now_ms: base.catalog_api.pause(now_ms, query.name))
    return _named(backend, query.name)


@router.post("/queries/{name}/resume", dependencies=[OPERATOR], responses=UNKNOWN | REFUSED)
def resume_query(request: Request, backend: Served, query: Named, body: Start | None = None) -> Decision:
    """It freed its budget when it was paused, so it is admitted anew and may be refused."""
    _require(query, "running", "paused")
    override, at_once = (body.override_energy, body.at_once) if body else (False, False)
    return admitted(
        request,
        backend.change(
            lambda base, now_ms: base.catalog_api.resume(now_ms, query.name, override, at_once),
            text(query.sql),
        ),
    )


def _require(query: Query, *states: str) -> None:
    if query.state not in states:
        raise HTTPException(409, f"{query.name} was {query.state}")


def admitted(request: Request, decision: catalog.Decision) -> Decision:
    if not decision.admitted:
        raise HTTPException(409, f"{decision.reason}{HOW_TO_OVERRIDE if decision.can_override else ''}")
    if decision.overridden:
        request.state.audited = {"query": decision.query, "overridden": decision.overridden}
    return Decision(**decision._asdict())
