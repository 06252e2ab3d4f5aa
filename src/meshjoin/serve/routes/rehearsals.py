"""Tries a rule on the archive. It changes nothing, so an API process does it, and the base is not held up."""

import asyncio
import threading
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Annotated

from fastapi import APIRouter, Depends, HTTPException, Query, Request

from meshjoin.alarms import records
from meshjoin.base.archiving.mirror import Mirror
from meshjoin.base.catalog.tables import with_tables
from meshjoin.rehearsal.model import LONGEST_S, CannotRehearse, Rehearsal
from meshjoin.rehearsal.record import Record
from meshjoin.rehearsal.rehearse import rehearse, rule_of
from meshjoin.serve.routes.exports import Span
from meshjoin.serve.routes.needs import OPERATOR, Served, problems
from meshjoin.serve.schemas import LONGEST_SQL

router = APIRouter(tags=["alarms"])

LOOK_S = 0.5  # for whether the client is still there

_under_way = threading.Lock()


async def _departure(request: Request) -> AsyncIterator[threading.Event]:
    """It is set once the client has gone."""
    has_gone = threading.Event()

    async def watch() -> None:
        while not await request.is_disconnected():
            await asyncio.sleep(LOOK_S)
        has_gone.set()

    watching = asyncio.create_task(watch())
    try:
        yield has_gone
    finally:
        watching.cancel()


@router.get("/rehearsal", dependencies=[OPERATOR], responses=problems(http_409="It cannot be tried."))
def try_alarm_rule(
    backend: Served,
    has_gone: Annotated[threading.Event, Depends(_departure, scope="function")],
    span_ms: Span,
    query: Annotated[
        str, Query(max_length=LONGEST_SQL, description="A name. Or statements, of which the last is tried.")
    ],
    rule: Annotated[str, Query(description="Its fields, in JSON. With none, it keeps its own.")] = "{}",
    against: Annotated[str | None, Query(description="The alarm to compare with, if another's.")] = None,
) -> Rehearsal:
    """The alarms that it would have had on the archive's readings, with their stations and today's tables."""
    until_s, store = time.monotonic() + LONGEST_S, backend.archive

    def check() -> None:
        if has_gone.is_set():
            raise CannotRehearse("the client has gone")
        if time.monotonic() > until_s:
            raise CannotRehearse(f"it has taken over {LONGEST_S // 60} minutes: try a shorter span")

    if not _under_way.acquire(blocking=False):
        raise HTTPException(409, "another rule is being tried: wait until that has ended")
    try:
        versions = store.table_versions()
        deployment = with_tables(
            backend.host.deployment, versions, max((v.version for v in versions), default=0)
        )
        record = Record.of_archive(deployment, _current_archive(backend.host.store_path))
        texts = [(each.name, each.sql) for each in store.queries() if each.state == "running"]
        rules = {name: each for name, each, _ in store.read(records.rules)}
        began = backend.results.time_of(0)
        return rehearse(record, span_ms, texts, rules, query, rule_of(rule), against, began, check)
    except CannotRehearse as error:
        raise HTTPException(409, str(error)) from None
    finally:
        _under_way.release()


def _current_archive(store_path: Path) -> Path:
    """Its folder, once that holds just what the store does. So every base answers alike."""
    if failures := (mirror := Mirror(store_path)).refresh().failures:
        raise CannotRehearse(max(failures.values()))
    return mirror.folder
