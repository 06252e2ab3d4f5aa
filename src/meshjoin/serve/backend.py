"""What all requests share: the base, its results, and recent answers.

A call on the base's loop holds up the mesh, and any other work competes with it for the interpreter.
So whatever consoles keep asking for is computed once for all of them, and kept for a while.
"""

import asyncio
import threading
import time
from collections.abc import Callable, Hashable
from concurrent.futures import Future, wait
from contextlib import suppress
from functools import lru_cache
from math import inf
from typing import Any, NoReturn, TypeVar

from fastapi import HTTPException

from meshjoin.base.catalog.planning import Planned
from meshjoin.base.catalog.queries import first_start_ms
from meshjoin.base.catalog.renewing import Outdated, Renewing
from meshjoin.base.catalog_api import Planning, Prices, Unfinished, Unpriced
from meshjoin.base.program import Base
from meshjoin.base.results.published import Published
from meshjoin.memo import Mapped
from meshjoin.query.sql.statement import read_windows
from meshjoin.query.statements import version_of
from meshjoin.query.windowing import Windowing
from meshjoin.scenario.model import Origin
from meshjoin.serve import schemas
from meshjoin.serve.access import Access, Role
from meshjoin.serve.audit import HAS_ENDED, NOT_AUDITED, Asked, asked
from meshjoin.serve.host import Host
from meshjoin.serve.kept import Newest
from meshjoin.serve.results import Results
from meshjoin.serve.tally import Tally
from meshjoin.serve.turns import PAGES_AT_ONCE, Turns
from meshjoin.serve.users import AccessWithUsers
from meshjoin.store.borrowed import Borrowed
from meshjoin.store.copies import Copies
from meshjoin.store.errors import AwaitsGateway, NotActive, UnreadableStore
from meshjoin.store.restored import MAY_LACK_FLEET
from meshjoin.store.store import QueryRecord, Report
from meshjoin.store.tables import CATALOG_VERSION

T = TypeVar("T")
Texts = Callable[[Base, int], Planning]
"""On the base's loop, begins to plan the statements that a request will have judged."""
Ask = Callable[..., Future[Any]]
"""How an API process calls on the base's: see `Line.ask`."""

FOLLOW_EVERY_S = 0.1
STATUS_KEPT_S = 1.0
PLAN_KEPT_S, PLAN_AHEAD_S = 10.0, 10.0
PLAN_REST = 9  # explaining takes seconds on a large mesh, so it may have a tenth of a core
MOST_RECENT = 64
STALLED_AFTER_S = 30.0
VIEWERS_AT_ONCE = 20  # half of the framework's threads
DIALLING_S = 20.0  # after a start, in which a change that needs a gateway waits for one
UNSURE_OF_THE_USERS = (
    "this base's store may be an old copy, which lacks a user's removal. "
    "Nothing has changed: use the owner's token, or repeat this once a gateway has connected"
)
UNSURE_OF_THE_CATALOG = (
    "this base's store may be an old copy, which lacks changes that its gateways keep. "
    "Nothing has changed: repeat this once a gateway has connected, or start the base with --no-wait"
)
UNSURE_OF_THE_TIME = "this base cannot date a change until a gateway or NTP bears its machine's clock out"


class Recent:
    """Answers that are kept for a time. One is computed at once, however many are asking.

    Meanwhile the others get the one before, if that has only just expired.
    After each, none is computed a second time until `rest` times as long as it took has passed.
    """

    def __init__(self, kept_s: float, rest: float = 0) -> None:
        self._kept_s, self._rest = kept_s, rest
        self._rested_s = 0.0
        self._lock = threading.Lock()
        self._answers: dict[Hashable, tuple[float, Any]] = {}

    def get(self, key: Hashable, compute: Callable[[], T]) -> T:
        answers = self._answers
        until_s, answer = answers.get(key, (-inf, None))
        if not self._lock.acquire(blocking=time.monotonic() > until_s + self._kept_s):
            return answer
        try:
            began_s = time.monotonic()
            if key not in answers or began_s >= max(answers[key][0], self._rested_s):
                answer, ended_s = compute(), time.monotonic()
                answers.pop(key, None)
                answers[key] = ended_s + self._kept_s, answer
                self._rested_s = ended_s + self._rest * (ended_s - began_s)
                if len(answers) > MOST_RECENT:
                    del answers[next(iter(answers))]
            return answers[key][1]
        finally:
            self._lock.release()

    def forget(self) -> None:
        """Also any that is being computed. It never waits."""
        self._answers = {}


def _nobody_to_ask(name: str, *_: object) -> NoReturn:
    raise AssertionError(f"{name!r} belongs to a request that an API process answers by itself")


class Backend:
    def __init__(
        self,
        host: Host,
        access: Access,
        origin: Origin | None,
        borrowed: Borrowed | None = None,
        is_unwritable: Callable[[], bool] | None = None,
        ask: Ask = _nobody_to_ask,
    ) -> None:
        """An API process also gives the last three."""
        self.host, self.access, self.ask = host, access, ask
        self.archive = Published(host.store_path, host.deployment, borrowed)
        self.is_unwritable = is_unwritable or self._has_commit_failed
        self.results = Results(self.archive, host.deployment, origin, access.run_id)
        self.results.present = lambda: host.deployment
        self.tally = Tally(self.archive)
        self._statuses, self._plans = Recent(STATUS_KEPT_S), Recent(PLAN_KEPT_S, PLAN_REST)
        self._queries, self._matches = Recent(STATUS_KEPT_S), Recent(STATUS_KEPT_S)
        self._described: tuple[object, dict[tuple[QueryRecord, int | None], schemas.Query]] = None, {}
        self._nodes = Mapped[object, schemas.Node]()
        self.open_alarms = Newest()
        self.downloads = {role: Turns() for role in Role}  # so that no viewer holds up an operator
        self.pages = {role: asyncio.Semaphore(PAGES_AT_ONCE) for role in Role}
        self._previewing, self.judging, self._reloading = (threading.Lock() for _ in range(3))
        self._rested_s = 0.0
        self._dialled_s = time.monotonic() + DIALLING_S
        self.viewers = asyncio.Semaphore(VIEWERS_AT_ONCE)
        self.broker_warnings: Callable[[], list[str]] = list
        self.is_behind = False
        """The store is known to be an old copy, and no gateway has yet brought back what it lacks."""
        self.changes = 0  # that it has been told of
        self._clock = host.now_ms, time.monotonic()
        self.damage: UnreadableStore | None = None
        """That a request has found. It ends the service, and so the base, as any that the base finds does."""

    def follow(self, stop: threading.Event) -> None:
        """Keeps the tally fresh, and notes when the clock moved."""
        while not stop.wait(FOLLOW_EVERY_S):
            self.tally.catch_up()
            if self.is_behind and not self.archive.state(MAY_LACK_FLEET):
                self.note_change()
            if self.damage:
                raise self.damage
            if self.host.now_ms != self._clock[0]:
                self._clock = self.host.now_ms, time.monotonic()

    def plan_ahead(self, stop: threading.Event) -> None:
        """Rows are read by their query's plan. To make forty of those as a storm begins takes seconds."""
        while not stop.wait(PLAN_AHEAD_S):
            for query in self.queries():
                if query.state == "running":
                    self.archive.answerer(query.query_id)

    def note_change(self) -> None:
        """Another process has changed the store. Whoever asks here from now on sees that."""
        self.tally.catch_up()
        self._queries.forget()
        self._matches.forget()
        self._statuses.forget()
        self.changes += 1
        self._reload_users()
        self.is_behind = bool(self.archive.state(MAY_LACK_FLEET))

    @property
    def awaits_dialling(self) -> bool:
        return time.monotonic() < self._dialled_s

    def _reload_users(self) -> None:
        if isinstance(self.access, AccessWithUsers):
            with self._reloading:
                self.access.load_users(self.archive.state)

    def stored_changes(self) -> object:
        """Another value whenever the catalog or the users have changed, at whichever base."""
        sql = "SELECT data FROM state WHERE key = ? OR key GLOB 'users *'"
        return self.archive.read(lambda db: db.execute(sql, [CATALOG_VERSION]).fetchall())

    def reports(self, after: int, query: str, limit: int) -> list[Report]:
        """From memory, for a client that is keeping up with all of them."""
        self.tally.catch_up()
        last, held = self.tally.last_report, self.tally.following(after, limit)
        is_held = len(held) == limit or (held[-1].report if held else after) == last
        return held if is_held and not query else self.archive.reports(after, query or None, limit)

    def has_ended(self) -> bool:
        """The run is over and its folder is written, so nothing may change any more."""
        return self.host.now_ms >= self.host.deployment.settings.finish_ms

    def health(self) -> schemas.Health:
        if self.has_ended():
            return schemas.Health(status="ended", now_ms=self.host.now_ms)
        now_ms, moved_s = self._clock
        stalled = time.monotonic() - moved_s > STALLED_AFTER_S
        if stalled:
            return schemas.Health(status="stalled", now_ms=now_ms)
        if self.is_behind:
            return schemas.Health(status="behind", now_ms=now_ms)
        return schemas.Health(status="unwritable" if self.is_unwritable() else "ok", now_ms=now_ms)

    def status(self) -> schemas.Status:
        return self._statuses.get("base", self._ask_status)

    def may_have_lost(self, report: int) -> bool:
        """Whether the number may be from before a wipe or a restored backup."""
        return report < self.ask("first number").result()

    def is_real(self) -> bool:
        """Whether the base has no emulator. To look at the host's would pass the whole request on."""
        return self.ask("is real").result()

    def emulated(self) -> schemas.Emulated:
        faults, peaks_bytes = self._statuses.get("emulator", self.host.emulator.observe)
        memory = [{"node": node, "peak_ram_bytes": peak} for node, peak in peaks_bytes.items()]
        return schemas.Emulated.model_validate({"faults": map(vars, faults), "memory": memory})

    def explain(self, query: schemas.Query) -> schemas.Explanation:
        return self._plans.get(
            query.query_id,
            lambda: _finished(
                self.host.call(lambda base, now_ms: base.catalog_api.begin_explaining(now_ms, query.name))
            ),
        )

    def preview(self, sql: str) -> schemas.Explanation:
        """One at a time, like explanations, which take a core for a second or two."""
        with self._previewing:
            return _finished(
                self.judge(text(sql), lambda base, now_ms: base.catalog_api.begin_preview(now_ms, sql))
            )

    def judge(self, texts: Texts, function: Callable[[Base, int], T]) -> T:
        """Plans statements here, which may take long, and then calls what judges them on the base's loop.

        That stops short at each price that it lacks, and is called again once another process has worked it
        out. One request at a time, and after each call the loop is left alone for as long as it was held."""

        def begin(base: Base, now_ms: int) -> tuple[int, Planning]:
            return base.catalog.tables_version, texts(base, now_ms)

        def with_the_plans(base: Base, now_ms: int) -> T:
            if base.catalog.tables_version != version:  # a gateway has brought back a change of the fleet
                raise Outdated
            base.catalog.planned, base.catalog_api.prices, began_s = dict(planned), prices, time.monotonic()
            try:
                return function(base, now_ms)
            finally:
                base.catalog.planned, base.catalog_api.prices = {}, None
                self._rested_s = 2 * time.monotonic() - began_s

        with self.judging:
            while True:
                version, planning = self.host.call(begin)
                planned, prices = planning(), Prices()
                with suppress(Outdated):
                    while True:
                        time.sleep(max(self._rested_s - time.monotonic(), 0))
                        try:
                            return self.host.call(with_the_plans)
                        except Unpriced as lacking:
                            prices |= lacking.finish()

    def change(self, function: Callable[[Base, int], T], texts: Texts | None = None) -> T:
        """Changes queries on the base's loop, perhaps by judging texts. Whoever reads them next sees it."""
        request = asked.get()

        def in_its_turn(base: Base, now_ms: int) -> T:
            self._require_entitled(request, base)
            if request.is_dated and base.may_lag:
                raise NotActive(UNSURE_OF_THE_TIME)
            if request.is_dated and base.catalog_api.may_lack_fleet:
                raise AwaitsGateway(UNSURE_OF_THE_CATALOG)
            base.orders.carry_out(now_ms)
            return _if_audited(request, function, base, now_ms)

        while planning := self.host.call(lambda base, _: base.orders.being_planned()):
            wait(planning)
            if not self.host.call(lambda base, now_ms: base.orders.retry(now_ms)):  # they wait for room
                break
        try:
            while True:
                try:
                    return self.judge(texts, in_its_turn) if texts else self.host.call(in_its_turn)
                except AwaitsGateway:
                    # Acts on alarms are not kept in order, so a later one would overtake one that waited.
                    if not (request.is_dated and self._await_gateways(request.is_by_a_user)):
                        raise
        finally:
            self._queries.forget()
            self._matches.forget()

    def change_first(self, function: Callable[[Base, int], T]) -> T:
        """Makes a change that rests on neither the catalog nor the time, and so waits for no other."""
        request = asked.get()

        def at_once(base: Base, now_ms: int) -> T:
            self._require_entitled(request, base)
            return _if_audited(request, function, base, now_ms)

        while True:
            try:
                return self.host.call(at_once)
            except AwaitsGateway:
                if not self._await_gateways(request.is_by_a_user):
                    raise

    def _require_entitled(self, request: Asked, base: Base) -> None:
        if self.has_ended():  # since the guard let it in
            raise HTTPException(409, HAS_ENDED)
        if request.is_by_a_user:
            if base.catalog_api.may_lack_users:
                raise AwaitsGateway(UNSURE_OF_THE_USERS)
            self._reload_users()  # a gateway's receipt may only just have removed some
        if not request.is_entitled():
            raise HTTPException(401, "this token has been removed", {"WWW-Authenticate": "Bearer"})

    def _await_gateways(self, is_by_a_user: bool) -> bool:
        """Returns whether the base has ceased to."""

        def waits(base: Base, _: int) -> bool:
            return base.catalog_api.may_lack_fleet or (is_by_a_user and base.catalog_api.may_lack_users)

        while self.host.call(waits):
            if time.monotonic() >= self._dialled_s:
                return False
            time.sleep(FOLLOW_EVERY_S)
        return True

    def queries(self) -> list[schemas.Query]:
        """One for each name: the last that was confirmed under it, or else the last that was refused."""
        return self._queries.get(None, self._read_queries)

    def matches(self) -> list[schemas.Matches]:
        newest = [query.latest for query in self.queries() if query.state == "running" and query.latest]
        return self._matches.get(None, lambda: [self.results.matches(report.report) for report in newest])

    def newest_windows(self) -> list[tuple[QueryRecord, Report | None]]:
        """The same queries as of now, each with the last word on its newest window.

        That may be of a text that it took over from, but not of one that was dropped or paused before it."""
        records = self.archive.queries()
        latest = {record.name.lower(): record for record in records}  # in the order of their first submission
        latest |= {record.name.lower(): record for record in sorted(records, key=lambda r: r.precedence)}
        unbroken: dict[str, list[QueryRecord]] = {}
        for record in (record for record in records if record.admitted):
            texts = unbroken.setdefault(record.name.lower(), [])
            if texts and (texts[-1].dropped_ms or 0) <= record.submitted_ms:
                texts.clear()
            texts.append(record)

        def newest(name: str) -> Report | None:
            report = self.tally.newest(latest[name].name)
            return (
                report
                if report
                and latest[name].admitted
                and any(report.query_id == t.id for t in unbroken.get(name, ()))
                else None
            )

        return [(record, newest(name)) for name, record in latest.items()]

    def _has_commit_failed(self) -> bool:
        return bool((copies := Copies.of(self.host.store_path)) and copies.failure)

    def _read_queries(self) -> list[schemas.Query]:
        """Most are as they were a second ago, and a report can name hundreds of nodes."""
        settings, (made_for, before) = self.host.deployment.settings, self._described
        before, described = before if made_for is settings else {}, {}
        for record, newest in self.newest_windows():
            key = record, newest and newest.report
            described[key] = before.get(key) or self._describe(record, newest)
        self._described = settings, described
        return list(described.values())

    def _describe(self, record: QueryRecord, newest: Report | None) -> schemas.Query:
        start_unix_ms = self.host.deployment.settings.start_unix_ms
        windows = _windows_of(record.sql, start_unix_ms) if record.admitted else None
        return schemas.Query.model_validate(
            record._asdict()
            | {
                "query_id": record.id,
                "state": record.state,
                "version": version_of(record.sql),
                "first_window_end_ms": windows and self._first_end_ms(record, windows),
                "size_ms": windows and windows.size_ms,
                "advance_ms": windows and windows.advance_ms,
                "next_window_end_ms": windows
                and newest
                and windows.end_of(windows.first_ending_from(newest.window_end + 1)),
                "latest": newest and self.results.describe(newest),
            }
        )

    def _first_end_ms(self, record: QueryRecord, windows: Windowing) -> int:
        submitted = self.archive.query(record.renews) if record.renews else record
        return windows.end_of(
            first_start_ms(self.host.deployment.settings, windows, submitted.submitted_ms, record.at_once)
        )

    def _ask_status(self) -> schemas.Status:
        windows = self.tally.windows()
        status = self.host.call(_status_of)
        return schemas.Status.model_validate(
            status
            | {
                "nodes": self._nodes.of(status["nodes"], lambda line, _: schemas.Node.model_validate(line)),
                "warnings": [*status["warnings"], *self.broker_warnings()],
                "windows": windows.total(),
                "complete_at_first": windows["complete"],
                "delay": self.tally.delay(),
            }
        )


def _if_audited(request: Asked, function: Callable[[Base, int], T], base: Base, now_ms: int) -> T:
    base.store.refusal = None if request.is_audited else NOT_AUDITED
    try:
        return function(base, now_ms)
    finally:
        base.store.refusal = None


def text(sql: str) -> Texts:
    return lambda base, _: base.catalog_api.begin_planning([sql])


def finishing(renewing: Renewing) -> Planning:
    """It keeps its own plans."""

    def plan() -> dict[str, Planned]:
        renewing.finish()
        return {}

    return plan


_windows_of = lru_cache(4_096)(read_windows)


def _finished(finish: Unfinished) -> schemas.Explanation:
    """Begun on the base's loop, and finished here."""
    return schemas.Explanation.of(finish())


def _status_of(base: Base, now_ms: int) -> dict[str, Any]:
    status, store = base.catalog_api.status(now_ms), base.store
    stopped = [f"{store.failure}. Nothing is published until it can be"] if store.failure else []
    late = base.windows.deadlines.warnings(now_ms)
    rejected, repeated = base.stored_frames
    stamp, nodes = base.catalog_api.node_changes.stamp(now_ms, status["nodes"])
    return status | {
        "nodes": nodes,
        "mark": f"{store.first_number}-{status['fleet_version']}-{stamp}",
        "incomplete_windows": base.windows.incomplete_windows,
        "rejected_frames": rejected,
        "repeated_frames": repeated,
        "warnings": [*stopped, *status["warnings"], *late, *base.retention.warnings, *base.alarms.warnings()],
        "notices": [notice._asdict() for notice in store.notices()],
    }
