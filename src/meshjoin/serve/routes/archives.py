"""Schedule the archive of a sensor table, stop it, and see how much of each station is home."""

import threading
from collections.abc import Hashable
from weakref import WeakKeyDictionary

from fastapi import APIRouter, HTTPException, Request

from meshjoin.base.archiving.archiver import Judgement
from meshjoin.base.archiving.collector import Collector
from meshjoin.base.archiving.schedule import Price, surely_logged_ms
from meshjoin.base.program import Base
from meshjoin.deployment import Settings
from meshjoin.query.model import suggestion
from meshjoin.serve.archive_client import ArchiveCost, ArchiveDecision, Archiving, StationShare, TableArchive
from meshjoin.serve.backend import Backend
from meshjoin.serve.moments import moment_ms
from meshjoin.serve.routes.needs import OPERATOR, Served, problems
from meshjoin.serve.routes.queries import HOW_TO_OVERRIDE, REFUSED

router = APIRouter(tags=["archive"])

UNKNOWN = problems(http_404="There is no such sensor table.")

# Every console polls for these. They take long on a large mesh, and change only with a fetch.
_described_last = WeakKeyDictionary[Collector, tuple[Hashable, TableArchive]]()
_describing = threading.Lock()


@router.get("/archives")
def list_archives(backend: Served) -> list[TableArchive]:
    """One for each table that has a schedule."""
    collectors, now_ms = backend.host.call(lambda base, now_ms: (base.archiver.collectors, now_ms))
    with _describing:
        for each in collectors:
            standing = each.standing(now_ms)
            if each not in _described_last or _described_last[each][0] != standing:
                _described_last[each] = standing, _described(backend.host.deployment.settings, now_ms, each)
        return [_described_last[each][1] for each in collectors]


@router.put("/archives/{table}", dependencies=[OPERATOR], responses=REFUSED | UNKNOWN)
def set_archive(request: Request, backend: Served, table: str, body: Archiving) -> ArchiveDecision:
    """Starts it, or changes its schedule. To repeat that changes nothing."""
    name = _table_named(backend, table)

    def judge(base: Base, now_ms: int) -> Judgement:
        start = _moment_ms(backend, body.start, now_ms) if isinstance(body.start, str) else body.start
        judged = base.archiver.judge(now_ms, name, body.every_ms, body.step_ms, start, body.override_energy)
        if judged.decision.admitted and not body.dry_run:
            base.archiver.put(now_ms, name, judged.schedule)
        return judged

    _, decision, price = backend.change(judge)
    if not (decision.admitted or body.dry_run):
        raise HTTPException(409, f"{decision.reason}{HOW_TO_OVERRIDE if decision.can_override else ''}")
    if decision.overridden and not body.dry_run:
        request.state.audited = {"archive": name, "overridden": decision.overridden}
    return ArchiveDecision.model_validate(decision._asdict() | {"cost": price and _cost(price)})


@router.delete("/archives/{table}", dependencies=[OPERATOR], responses=UNKNOWN)
def stop_archive(backend: Served, table: str) -> list[TableArchive]:
    """Nothing more is fetched. Its files stay. It gives the archives that are left."""
    name = _table_named(backend, table)
    backend.change(lambda base, now_ms: base.archiver.put(now_ms, name, None))
    return list_archives(backend)


def _table_named(backend: Backend, name: str) -> str:
    tables = {each.lower(): each for each in backend.host.deployment.settings.tables}
    if name.lower() not in tables:
        raise HTTPException(404, f"there is no sensor table {name}{suggestion(name, [*tables.values()])}")
    return tables[name.lower()]


def _moment_ms(backend: Backend, text: str, now_ms: int) -> int:
    try:
        return moment_ms(text, now_ms, backend.results.time_of(0), any_date=True)
    except ValueError as error:
        raise HTTPException(409, str(error)) from None


def _cost(price: Price) -> ArchiveCost:
    daily, backlog, days_left, days_left_without = price
    return ArchiveCost(
        daily_readings=daily.readings,
        daily_radio_j=daily.radio_j,
        hottest_node=daily.hottest_node,
        daily_hottest_j=daily.hottest_j,
        backlog_readings=backlog.readings_to_fetch,
        backlog_radio_j=backlog.radio_j,
        days_left=days_left,
        days_left_without=days_left_without,
    )


def _described(settings: Settings, now_ms: int, collector: Collector) -> TableArchive:
    table, every_ms, step_ms, from_ms, _ = collector.schedule
    shares, logged_ms = collector.shares(now_ms), surely_logged_ms(settings, table)

    def share(part_ms: int, due_ms: int) -> float | None:
        return part_ms / due_ms if due_ms and (collector.is_surveyed or collector.failure) else None

    stations = (
        StationShare(
            node=node,
            home=share(home_ms, due_ms),
            lost=share(lost_ms, due_ms),
            lacking_from_ms=lacking_ms,
            wraps_ms=None if lacking_ms is None else lacking_ms + logged_ms,
        )
        for node, due_ms, home_ms, lost_ms, lacking_ms in shares
    )
    return TableArchive(
        table=table,
        every_ms=every_ms,
        step_ms=step_ms,
        start_ms=from_ms,
        folder=str(collector.folder.absolute()),
        failure=collector.failure,
        stations=sorted(stations, key=lambda each: (each.home is None, each.home)),
        home=share(sum(each.home_ms for each in shares), sum(each.due_ms for each in shares)),
    )
