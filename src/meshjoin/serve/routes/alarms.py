"""Alarms, their rules and their history. Reads need only the store. A change is durable when confirmed."""

import math
from collections.abc import Callable
from typing import Annotated, Any

from fastapi import APIRouter, HTTPException, Path, Query, Request, Response
from pydantic import TypeAdapter

from meshjoin.alarms import records
from meshjoin.alarms.model import LAST_NUMBER, Change, Rule
from meshjoin.alarms.register import Cause
from meshjoin.base.alarms.keeper import Newest
from meshjoin.base.catalog import Decision, Superseded
from meshjoin.base.catalog.edits import is_same_text
from meshjoin.base.program import Base
from meshjoin.query.statements import NAME, statement_name
from meshjoin.serve.alarms import Action, Alarm, Event, NamedRule, NewRule, Shelving, warnings
from meshjoin.serve.answer_columns import AnswerColumns, columns_of
from meshjoin.serve.backend import Backend, text
from meshjoin.serve.board import Board
from meshjoin.serve.callouts import cap
from meshjoin.serve.caveats import caveats
from meshjoin.serve.removals import answer_to_removal
from meshjoin.serve.routes.needs import OPERATOR, Served, problems
from meshjoin.serve.routes.queries import admitted
from meshjoin.serve.routes.reports import REMOVED
from meshjoin.store.store import Report

router = APIRouter(tags=["alarms"])

ENDED_IN_FEED_MS = 3_600_000
MOST_ENDED_IN_FEED = 10_000
REFUSED = problems(http_409="Refused, and nothing has changed.")
UNKNOWN = problems(http_404="There is no such thing.")
NO_CALENDAR = problems(http_409="The mesh has no calendar.")

ALARMS = TypeAdapter(list[Alarm])

Name = Annotated[str, Path(pattern=f"^{NAME.pattern}$")]
Numbered = Annotated[int, Path(ge=0, le=LAST_NUMBER)]
Limit = Annotated[int, Query(ge=1, le=records.PAGE_EVENTS)]
SeenEvent = Annotated[
    int,
    Query(ge=0, le=LAST_NUMBER, description="It is refused if an open alarm was raised or escalated later."),
]
SeenRule = Annotated[
    str | None, Query(description="A rule, in JSON. It is refused if the query has another.")
]


@router.get("/alarms", response_model=list[Alarm], responses={304: {"description": "They have not changed."}})
def list_alarms(request: Request, backend: Served) -> Response:
    """The open ones, the worst first. Whoever polls should send the last `ETag` as `If-None-Match`."""
    board = Board(backend.results)
    [version] = board.read(records.version)  # read first, so never too new
    tag = f'W/"{board.run_id}-{version}"'
    if request.headers.get("If-None-Match") == tag:
        return Response(status_code=304, headers={"ETag": tag})
    body = backend.open_alarms.get(tag, lambda: ALARMS.dump_json(board.open_alarms()))
    return Response(body, headers={"ETag": tag}, media_type="application/json")


@router.get("/alarms/ended")
def list_ended_alarms(backend: Served, limit: Limit = 100) -> list[Alarm]:
    """The latest to end first."""
    board = Board(backend.results)
    ended = [event.alarm for event in board.read(records.endings, limit)]
    return [*map(board.alarm, board.read(records.with_peaks, ended))]


@router.get("/alarms/{number}/history", responses=UNKNOWN)
def get_alarm_history(backend: Served, number: Numbered) -> list[Event]:
    if history := Board(backend.results).history(number):
        return history
    raise HTTPException(404, f"there is no alarm {number}")


@router.get("/alarm-events", responses=REMOVED)
def list_alarm_events(
    backend: Served, after: Annotated[int, Query(ge=0, le=LAST_NUMBER)] = 0, limit: Limit = 100
) -> list[Event]:
    """Of all alarms, in order."""
    board = Board(backend.results)
    events = board.read(records.events, after, limit)
    last = backend.archive.floor().alarm_event
    if 0 < after < last:
        raise HTTPException(410, f"the events up to {last} have been removed, as older than the base keeps")
    return [
        board.event(event) for event in (board.read(records.events, last, limit) if after < last else events)
    ]


@router.post("/alarms/acknowledge", dependencies=[OPERATOR], responses=REFUSED)
def acknowledge_alarms(request: Request, backend: Served, body: Action) -> list[Alarm]:
    return _act(request, backend, Change.ACKNOWLEDGED, body)


@router.post("/alarms/shelve", dependencies=[OPERATOR], responses=REFUSED)
def shelve_alarms(request: Request, backend: Served, body: Shelving) -> list[Alarm]:
    """People are told nothing of them for that long, unless they get worse or end."""
    return _act(request, backend, Change.SHELVED, body, 1000 * body.for_s)


@router.post("/alarms/unshelve", dependencies=[OPERATOR], responses=REFUSED)
def unshelve_alarms(request: Request, backend: Served, body: Action) -> list[Alarm]:
    return _act(request, backend, Change.UNSHELVED, body)


@router.post("/alarms/withdraw", dependencies=[OPERATOR], responses=REFUSED)
def withdraw_alarms(request: Request, backend: Served, body: Action) -> list[Alarm]:
    """Ends alarms whose places are unknown, as when a gauge has been washed away."""
    return _act(request, backend, Change.WITHDRAWN, body)


@router.get("/alarm-rules")
def list_alarm_rules(backend: Served) -> list[NamedRule]:
    return [NamedRule(query=name, **vars(rule)) for name, rule, _ in backend.archive.read(records.rules)]


@router.get("/queries/{name}/columns", responses=UNKNOWN)
def list_columns(backend: Served, name: Name) -> AnswerColumns:
    """Those of its answer, which a rule can name. They are known before its first window."""
    query = next((each for each in backend.queries() if each.name.lower() == name.lower()), None)
    if not query or query.state == "refused":
        raise HTTPException(404, f"no query named {name} has been admitted")
    return AnswerColumns(version=query.version, columns=columns_of(backend.archive.answerer(query.query_id)))


@router.put("/alarm-rules/{name}", dependencies=[OPERATOR], responses=UNKNOWN | REFUSED)
def set_alarm_rule(request: Request, backend: Served, name: Name, body: NewRule) -> NamedRule:
    """Makes a query an alarm, or changes its rule. Its newest window is judged in the same commit."""
    rule = Rule(**body.model_dump(include=set(Rule.model_fields)))
    if problem := rule.contradiction():
        raise HTTPException(409, problem)
    known = next((each for each in backend.queries() if each.name.lower() == name.lower()), None)
    if body.sql is None and not known:
        raise HTTPException(404, f"there is no query named {name}")
    if body.sql is not None and (statement_name(body.sql) or "").lower() != name.lower():
        raise HTTPException(409, f"the text must begin CREATE QUERY {name}")
    sql = body.sql or (known.sql if known and known.state == "running" and body.at_once else None)
    read = _newest_window(backend, name)

    def set_rule(base: Base, now_ms: int) -> tuple[Decision | None, NamedRule | None]:
        decision, now = None, base.catalog.latest(name)
        if "replaces" in body.model_fields_set:
            base.alarms.require_rule(name, body.replaces, rule)
        newest = _newest_window(backend, name, base.alarms.speaks, read)
        if not body.sql or (now and is_same_text(now.sql, body.sql)):
            base.alarms.require_reachable(name, rule)
        if sql and (body.sql or (now and (now.sql, now.state) == (sql, "running"))):
            api, override = base.catalog_api, body.override_energy
            with base.alarms.expecting(now_ms, rule, newest):
                decision = (
                    api.replace(now_ms, sql, override, [body.version], body.at_once)
                    if body.version
                    else api.submit(now_ms, sql, None, False, override, body.at_once)
                )
            if not decision.admitted:
                return decision, None
        query, spelt = base.alarms.set_rule(now_ms, name, rule, newest)
        return decision, NamedRule(query=query, warning=decision and decision.warning, **vars(spelt))

    try:
        decision, named = backend.change(set_rule, text(sql) if sql else None)
    except Superseded as error:
        raise HTTPException(409, str(error)) from None
    if decision:
        admitted(request, decision)
    assert named
    warning = warnings(named.warning, _blindness(backend, named.query), caveats(backend, [named.query]))
    return named.model_copy(update={"warning": warning})


@router.delete("/alarm-rules/{name}", dependencies=[OPERATOR], responses=UNKNOWN | REFUSED)
def remove_alarm_rule(
    request: Request, backend: Served, name: Name, event: SeenEvent = 0, replaces: SeenRule = None
) -> NamedRule:
    """Its open alarms are withdrawn. The query goes on."""
    user, note = request.state.holder.user, "its rule was removed"
    try:
        seen = None if replaces is None else Rule.model_validate_json(replaces)
    except ValueError:
        raise HTTPException(409, "`replaces` is not a rule in JSON, and nothing has changed") from None

    def remove(base: Base, now_ms: int) -> NamedRule | None:
        rule = next((each for each in list_alarm_rules(backend) if each.query.lower() == name.lower()), None)
        answer = answer_to_removal(base.store, "alarm rule", name.lower(), rule)
        if rule:
            if seen:
                base.alarms.require_rule(name, seen)
            base.alarms.remove_rule(Cause(now_ms, None, user, note), rule.query, event)
        return NamedRule.model_validate(answer) if answer else None

    if answer := backend.change(remove):
        return answer
    raise HTTPException(404, f"{name} is not an alarm")


def _xml(media_type: str) -> dict[int | str, dict[str, Any]]:
    return {200: {"content": {media_type: {}}}}


@router.get("/cap", response_class=Response, responses=_xml(cap.ATOM_TYPE) | NO_CALENDAR)
def get_cap_feed(backend: Served) -> Response:
    """An Atom feed of CAP 1.2 messages: the open alarms of queries, and those that have just ended."""
    board, now_ms = _with_calendar(backend), backend.host.now_ms
    numbers = [alarm.alarm for alarm in board.read(records.open_alarms)]
    ended = board.read(records.endings, MOST_ENDED_IN_FEED, now_ms - ENDED_IN_FEED_MS)
    alarms = [cap.messages_in(board.history(n)) for n in {*numbers, *(event.alarm.alarm for event in ended)}]
    name, now = backend.host.deployment.settings.name, backend.results.time_of(now_ms)
    assert now
    feed = cap.feed(name, now, alarms, board.run_id, backend.is_real())
    return Response(cap.as_xml(feed), media_type=cap.ATOM_TYPE)


@router.get("/cap/{number}", response_class=Response, responses=_xml(cap.CAP_TYPE) | UNKNOWN | NO_CALENDAR)
def get_cap_message(backend: Served, number: Numbered) -> Response:
    """That of one event."""
    board = _with_calendar(backend)
    for event in board.read(records.events_between, number - 1, number):
        messages = cap.messages_in(each for each in board.history(event.alarm.alarm) if each.event <= number)
        if messages and messages[-1].event == number:
            alert = cap.alert(messages, board.run_id, backend.is_real())
            return Response(cap.as_xml(alert), media_type=cap.CAP_TYPE)
    raise HTTPException(404, f"there is no CAP message {number}")


def _blindness(backend: Backend, name: str) -> str | None:
    if until_ms := backend.host.call(lambda base, now_ms: base.alarms.blind_until_ms(now_ms, name)):
        minutes = math.ceil((until_ms - backend.host.now_ms) / 60_000)
        return f"{name} sees nothing until its first window ends, in {minutes:,} min: watch a shorter one too"
    return None


def _act(request: Request, backend: Backend, change: Change, body: Action, for_ms: int = 0) -> list[Alarm]:
    if not (user := request.state.holder.user or (body.user or "").strip()):
        raise HTTPException(409, "this token is shared, so give your name as `user`")
    alarms = backend.change(
        lambda base, now_ms: base.alarms.act(
            Cause(now_ms, None, user, body.note), change, body.alarms, for_ms, body.seen
        )
    )
    return [*map(Board(backend.results).alarm, alarms)]


def _newest_window(
    backend: Backend, name: str, speaks: Callable[[Report], bool] = bool, known: Newest | None = None
) -> Newest | None:
    """Its rows are read beside the base's loop, and on it only if a report has come in between."""
    archive = backend.archive
    newest = (
        archive.newest(record.id) for record in archive.queries() if record.name.lower() == name.lower()
    )
    reports = sorted(filter(None, newest), key=lambda each: (each.window_end, each.query_id), reverse=True)
    report = next(filter(speaks, reports), None)
    if known and known[0] == report:
        return known
    return (report, archive.rows(report, whole_window=True)) if report else None


def _with_calendar(backend: Backend) -> Board:
    if not backend.results.time_of(0):
        raise HTTPException(409, "CAP needs real times, and this scenario has no origin")
    return Board(backend.results)
