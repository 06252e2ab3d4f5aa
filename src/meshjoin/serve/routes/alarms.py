"""Alarms, their rules and their histories. A change is durable before it is confirmed."""

import asyncio
import time
from collections.abc import AsyncIterator
from typing import Annotated, Literal

from fastapi import APIRouter, Header, HTTPException, Path, Query, Request, Response
from fastapi.concurrency import run_in_threadpool
from fastapi.responses import StreamingResponse

from meshjoin.alarms.cap import Cap
from meshjoin.alarms.model import (
    LARGEST_NUMBER,
    NAME_PATTERN,
    Acknowledgement,
    Alarm,
    Event,
    History,
    Kind,
    Rule,
    RuleStatus,
    Withdrawal,
)
from meshjoin.serve.alarms import STEP_S, Alarms
from meshjoin.serve.backend import Backend
from meshjoin.serve.routes.needs import OPERATOR, Caller, Served, problems
from meshjoin.serve.routes.reports import KEEP_ALIVE_S, STREAMED_AT_ONCE

router = APIRouter(tags=["alarms"])

LARGEST_PAGE = 10_000
NO_ALARM = problems(http_404="No alarm has this id.")
REFUSED = problems(http_409="Refused, and nothing has changed.")
CAP_TYPE, ATOM_TYPE = "application/cap+xml", "application/atom+xml"

Name = Annotated[str, Path(pattern=NAME_PATTERN)]
Number = Annotated[int, Path(ge=1, le=LARGEST_NUMBER)]
Limit = Annotated[int, Query(ge=1, le=LARGEST_PAGE)]
NOT_GIVEN = -1


@router.get("/alarms")
def list_alarms(
    backend: Served,
    state: Literal["open", "ended", "all"] = "open",
    rule: Annotated[str, Query(pattern=f"^$|{NAME_PATTERN}", description="Only this rule's.")] = "",
    kind: Literal[Kind, ""] = "",
    at_ms: Annotated[
        int,
        Query(ge=NOT_GIVEN, le=LARGEST_NUMBER, description="Those that were open then, as they then stood."),
    ] = NOT_GIVEN,
    limit: Limit = 1_000,
) -> list[Alarm]:
    """Those that are open come first, the worst first. Those that have ended follow, the newest first."""
    if at_ms != NOT_GIVEN:
        return backend.alarms.open_at(at_ms, rule, kind or None)[:limit]
    return backend.alarms.records.find(state, rule, kind or None, limit)


@router.get("/alarms/{number:int}", responses=NO_ALARM)
def get_alarm(backend: Served, number: Number) -> History:
    """With all that has happened to it, and who has been told."""
    records = backend.alarms.records
    if not (alarm := records.alarm(number)):
        raise HTTPException(404, f"there is no alarm {number}")
    return History(
        alarm=alarm, events=records.history(number), told=backend.alarms.outbox.deliveries_about(number)
    )


@router.post("/alarms/acknowledge", dependencies=[OPERATOR], responses=NO_ALARM)
def acknowledge_alarms(backend: Served, user: Caller, body: Acknowledgement) -> list[Alarm]:
    """In the caller's name. They are no longer repeated. One that is already acknowledged stays as it is."""
    return backend.alarms.annunciator.acknowledge(backend.host.now_ms, body.alarms, user.name, body.note)


@router.post("/alarms/{number}/withdraw", dependencies=[OPERATOR], responses=NO_ALARM)
def withdraw_alarm(backend: Served, user: Caller, number: Number, body: Withdrawal) -> Alarm:
    """Ends it without saying that the place is clear. If the place goes on matching, it is raised afresh."""
    return backend.alarms.annunciator.withdraw(backend.host.now_ms, number, user.name, body.note)


@router.get("/alarm-events")
def list_alarm_events(
    backend: Served, after: Annotated[int, Query(ge=0, le=LARGEST_NUMBER)] = 0, limit: Limit = 1_000
) -> list[Event]:
    """In order. For the next page, pass the last `event` as `after`."""
    return backend.alarms.records.events_after(after, limit)


@router.get(
    "/alarm-stream", response_class=StreamingResponse, responses={200: {"content": {"text/event-stream": {}}}}
)
def stream_alarm_events(
    backend: Served,
    after: Annotated[
        int, Query(ge=NOT_GIVEN, le=LARGEST_NUMBER, description="By default, from now.")
    ] = NOT_GIVEN,
    follow: Annotated[bool, Query(description="False: end once caught up.")] = True,
    last_event_id: Annotated[int, Header(ge=0, le=LARGEST_NUMBER, description="Overrides `after`.")] = 0,
) -> StreamingResponse:
    """Server-sent events named `alarm`. An event's id is its number, and its data an Event."""
    after = last_event_id or (backend.alarms.records.last_event() if after == NOT_GIVEN else after)
    return StreamingResponse(_events(backend.alarms, after, follow), media_type="text/event-stream")


@router.get("/alarm-rules")
def list_alarm_rules(backend: Served) -> list[RuleStatus]:
    """The operators' rules, and then those that are built in."""
    return backend.alarms.annunciator.rules()


@router.put("/alarm-rules/{name}", dependencies=[OPERATOR], responses=REFUSED)
def put_alarm_rule(backend: Served, user: Caller, name: Name, body: Rule) -> RuleStatus:
    """It starts from the query's newest window. A new query, place or value withdraws its old alarms."""
    backend.alarms.annunciator.put_rule(backend.host.now_ms, name, body, user.name)
    return backend.alarms.annunciator.status_of(name, body)


@router.delete(
    "/alarm-rules/{name}",
    status_code=204,
    dependencies=[OPERATOR],
    responses=REFUSED | problems(http_404="No rule has this name."),
)
def delete_alarm_rule(backend: Served, user: Caller, name: Name) -> None:
    """Its open alarms are withdrawn, and their histories are kept."""
    backend.alarms.annunciator.delete_rule(backend.host.now_ms, name, user.name)


@router.get(
    "/cap",
    response_class=Response,
    responses={200: {"content": {ATOM_TYPE: {}}}} | problems(http_404="The mesh has no calendar time."),
)
def get_cap_feed(backend: Served, request: Request) -> Response:
    """An Atom feed that links to the newest CAP 1.2 message about each current alarm."""
    own_url = str(request.url_for("get_cap_feed"))
    feed = _cap(backend).feed(backend.host.now_ms, own_url, lambda event: f"{own_url}/{event}")
    return Response(feed, media_type=ATOM_TYPE)


@router.get(
    "/cap/{number}",
    response_class=Response,
    responses={200: {"content": {CAP_TYPE: {}}}} | problems(http_404="This event is no CAP message."),
)
def get_cap_alert(backend: Served, number: Number) -> Response:
    if alert := _cap(backend).alert(number):
        return Response(alert, media_type=CAP_TYPE)
    raise HTTPException(404, f"there is no CAP message {number}")


def _cap(backend: Backend) -> Cap:
    if backend.alarms.cap:
        return backend.alarms.cap
    raise HTTPException(404, "CAP needs calendar times, and this scenario has no [origin]")


async def _events(alarms: Alarms, after: int, follow: bool) -> AsyncIterator[str]:
    yield f"retry: 1000\nid: {after}\n\n"  # so that a client that reconnects before any news misses none
    spoke_s = time.monotonic()
    while True:
        has_news = alarms.last_event > after or not follow
        page = (
            await run_in_threadpool(alarms.records.events_after, after, STREAMED_AT_ONCE) if has_news else []
        )
        if page or time.monotonic() - spoke_s > KEEP_ALIVE_S:
            lines = (
                f"id: {event.event}\nevent: alarm\ndata: {event.model_dump_json()}\n\n" for event in page
            )
            yield "".join(lines) or ": still here\n\n"
            after, spoke_s = page[-1].event if page else after, time.monotonic()
        elif follow:
            await asyncio.sleep(STEP_S)
        else:
            return
