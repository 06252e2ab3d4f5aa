"""What all requests share: the base, its results, and recent answers.

A call on the base's loop holds up the mesh, and any other work competes with it for the interpreter.
So whatever consoles keep asking for is computed once for all of them, and kept for a while.
"""

import logging
import threading
import time
from collections.abc import Callable, Hashable
from contextlib import suppress
from typing import Any, TypeVar

from meshjoin.base.desk import Unfinished
from meshjoin.base.history.history import History
from meshjoin.base.program import Base
from meshjoin.base.results.archive import Archive
from meshjoin.base.store import Database, Notice, QueryRecord, StoreError
from meshjoin.scenario.model import MAP_FOLDER, Origin
from meshjoin.serve import schemas
from meshjoin.serve.access import Access
from meshjoin.serve.alarms import Alarms
from meshjoin.serve.data.jobs import Setting
from meshjoin.serve.data.runner import Runner
from meshjoin.serve.data.source import Source
from meshjoin.serve.host import Emulator, Host
from meshjoin.serve.logs import Audit, log
from meshjoin.serve.renderers import Renderers
from meshjoin.serve.results import Results
from meshjoin.serve.schemas.emulator import Emulated
from meshjoin.serve.tally import Tally
from meshjoin.serve.users.accounts import Accounts
from meshjoin.serve.users.audit import AuditLog
from meshjoin.serve.users.passwords import Passwords

T = TypeVar("T")

FOLLOW_EVERY_S = 0.1
STATUS_KEPT_S = 1.0
LATEST_KEPT_S = 2.0
CONDENSE_EVERY_S = 1.0
PLAN_KEPT_S = 10.0
PLAN_REST = 9  # explaining takes seconds on a large mesh, so it may have a tenth of a core
STALLED_AFTER_S = 30.0


class Recent:
    """Answers that are kept for a time. One is computed at once, however many are asking.

    After each, none is computed a second time until `rest` times as long as it took has passed.
    """

    def __init__(self, kept_s: float, rest: float = 0) -> None:
        self._kept_s, self._rest = kept_s, rest
        self._rested_s = 0.0
        self._lock = threading.Lock()
        self._answers: dict[Hashable, tuple[float, Any]] = {}

    def get(self, key: Hashable, compute: Callable[[], T]) -> T:
        with self._lock:
            began_s = time.monotonic()
            if key not in self._answers or began_s >= max(self._answers[key][0], self._rested_s):
                answer, ended_s = compute(), time.monotonic()
                self._answers[key] = ended_s + self._kept_s, answer
                self._rested_s = ended_s + self._rest * (ended_s - began_s)
            return self._answers[key][1]


class Prompt:
    """One answer that is kept for a time. If it is wanted in the second half of that time, the next is worked
    out in the background. So while it is in steady demand, nobody waits for it."""

    def __init__(self, kept_s: float, compute: Callable[[], Any]) -> None:
        self._kept_s, self._compute = kept_s, compute
        self._lock = threading.Lock()
        self._kept: tuple[float, Any] = 0.0, None  # until when, and the answer

    def get(self) -> Any:
        until_s, answer = self._kept
        if (left_s := until_s - time.monotonic()) <= 0:
            return self._renew(until_s)
        if left_s < self._kept_s / 2 and not self._lock.locked():
            threading.Thread(target=self._renew_quietly, args=[until_s], daemon=True).start()
        return answer

    def forget(self) -> None:
        with self._lock:
            self._kept = 0.0, None

    def _renew(self, seen_until_s: float) -> Any:
        with self._lock:
            if self._kept[0] in (0, seen_until_s):
                answer = self._compute()
                self._kept = time.monotonic() + self._kept_s, answer
            return self._kept[1]

    def _renew_quietly(self, seen_until_s: float) -> None:
        """Whoever asks once the old answer has lapsed meets the failure again."""
        with suppress(Exception):
            self._renew(seen_until_s)


class Backend:
    def __init__(self, host: Host, access: Access, origin: Origin | None) -> None:
        self.host, self.access = host, access
        self.archive = Archive(host.store, host.deployment)
        self.results = Results(self.archive, origin, access.run_id)
        self.tally = Tally(self.archive)
        self.map_folder = host.folder / MAP_FOLDER
        self.accounts, self.passwords = Accounts(host, self.archive.database, access), Passwords()
        self.audit = AuditLog(host, self.archive.database, Audit(host.folder))
        self.alarms = Alarms(host, self.archive, origin, access.run_id)
        self._history, setting = History(self.archive), Setting.of(self.results, host.deployment)
        self.runner, self.renderers = Runner(setting), Renderers(setting, self.results)
        self.latest_readings = Recent(LATEST_KEPT_S, PLAN_REST)
        self._status = Prompt(STATUS_KEPT_S, self._ask_status)
        self._queries = Prompt(STATUS_KEPT_S, self._read_queries)
        self._plans, self._matches = Recent(PLAN_KEPT_S, PLAN_REST), Recent(STATUS_KEPT_S)
        self._observations = Recent(STATUS_KEPT_S)
        self._has_caught_up = False
        self._previewing = threading.Lock()
        self._clock = host.now_ms, time.monotonic()

    @property
    def source(self) -> Source:
        """With every station that there has been so far."""
        return Source(self.archive.fleet().deployment, self.results, self._history)

    def follow(self, stop: threading.Event) -> None:
        """Keeps the tally fresh, logs the store's notices, and notes when the base's clock last moved."""
        logged: list[Notice] = []
        while not stop.wait(FOLLOW_EVERY_S):
            self.tally.catch_up()
            for notice in (notices := self.archive.notices()):
                if notice not in logged:
                    log("notice", logging.WARNING, **self._shown(notice))
            logged = notices
            if self.host.now_ms != self._clock[0]:
                self._clock = self.host.now_ms, time.monotonic()

    def condense(self, writer: Database, stop: threading.Event) -> None:
        """Turns evidence into history. That can wait for room on the disk, or for the SQL engine. And it
        waits while a window does, as it would take a third of the interpreter from the base's loop."""
        history = self._history
        while not stop.wait(CONDENSE_EVERY_S):
            with suppress(StoreError, OSError):
                while history.has_enough_to_condense() and not stop.wait(FOLLOW_EVERY_S):
                    if self.host.call(lambda base, _: base.windows.next_deadline_ms) is not None:
                        break
                    history.condense(writer)

    def has_ended(self) -> bool:
        """The run is over and its folder is written, so nothing may change any more."""
        return self.host.now_ms >= self.host.deployment.settings.finish_ms

    def health(self) -> schemas.Health:
        if self.has_ended():
            return schemas.Health(status="ended", now_ms=self.host.now_ms)
        now_ms, moved_s = self._clock
        stalled = time.monotonic() - moved_s > STALLED_AFTER_S
        return schemas.Health(status="stalled" if stalled else "ok", now_ms=now_ms)

    def status(self) -> schemas.Status:
        return self._status.get()

    def may_have_lost(self, report: int) -> bool:
        """Whether the number may be from before a wipe or a restored backup, or retention has removed it."""
        first_number = self.host.call(lambda base, _: base.store.first_number)
        return report < first_number or report <= self.archive.last_expired()

    def emulated(self, emulator: Emulator) -> Emulated:
        faults, peaks_bytes = self._observations.get(None, emulator.observe)
        memory = [{"node": node, "peak_ram_bytes": peak} for node, peak in peaks_bytes.items()]
        return Emulated.model_validate({"faults": map(vars, faults), "memory": memory})

    def explain(self, query: schemas.Query) -> schemas.Explanation:
        return self._plans.get(
            query.query_id,
            lambda: self._work_out(lambda base, now_ms: base.desk.begin_explaining(now_ms, query.name)),
        )

    def preview(self, sql: str) -> schemas.Explanation:
        """One at a time, like explanations, which take a core for a second or two."""
        with self._previewing:
            return self._work_out(lambda base, now_ms: base.desk.begin_preview(now_ms, sql))

    def catch_up(self, for_change: bool) -> None:
        """After a restart, the changes that the store has lost may be waiting for room in it. Then this
        raises StoreError: nobody may be shown the queries without them, nor make a change that they would
        undo."""
        if for_change or not self._has_caught_up:
            self.host.call(lambda base, now_ms: base.finish_orders(now_ms, try_now=for_change))
            self._has_caught_up = True

    def change(self, function: Callable[[Base, int], T]) -> T:
        """Changes queries on the base's loop. Whoever reads them next sees the change."""
        try:
            return self.host.call(function)
        finally:
            self._queries.forget()
            self._status.forget()

    def queries(self) -> list[schemas.Query]:
        """One for each name: the last that was admitted under it, or else the last that was refused."""
        return self._queries.get()

    def matches(self) -> list[schemas.Matches]:
        newest = [query.latest for query in self.queries() if query.state == "running" and query.latest]
        return self._matches.get(None, lambda: [self.results.matches(report.report) for report in newest])

    def _work_out(self, begin: Callable[[Base, int], Unfinished]) -> schemas.Explanation:
        """Begun on the base's loop, and finished here."""
        finish = self.host.call(begin)
        return schemas.Explanation.of(finish())

    def _read_queries(self) -> list[schemas.Query]:
        records = self.archive.queries()
        latest = {record.name.lower(): record for record in records}
        latest |= {record.name.lower(): record for record in records if record.admitted}
        last_expired = self.archive.last_expired()
        return [self._describe(record, last_expired) for record in latest.values()]

    def _describe(self, record: QueryRecord, last_expired: int) -> schemas.Query:
        parsed = self.archive.answerer(record.id).query if record.admitted else None
        newest = self.tally.newest(record.name)
        if newest and newest.report <= last_expired:
            newest = self.archive.report(newest.report)
        return schemas.Query.model_validate(
            record._asdict()
            | {
                "query_id": record.id,
                "state": record.state,
                "size_ms": parsed and parsed.size_ms,
                "advance_ms": parsed and parsed.advance_ms,
                "latest": newest and self.results.describe(newest),
            }
        )

    def _shown(self, notice: Notice) -> dict[str, Any]:
        origin = self.results.origin
        return (notice.dated(origin.time_of) if origin else notice)._asdict()

    def _ask_status(self) -> schemas.Status:
        windows = self.tally.windows()
        status = self.host.call(lambda base, now_ms: _status_of(base, now_ms, self.host.warnings()))
        return schemas.Status.model_validate(
            status
            | {
                "notices": [self._shown(notice) for notice in status["notices"]],
                "windows": windows.total(),
                "complete_at_first": windows["complete"],
                "delay": self.tally.delay(),
            }
        )


def _status_of(base: Base, now_ms: int, warnings: list[str]) -> dict[str, Any]:
    status, store = base.desk.status(now_ms), base.store
    stopped = [f"{store.failure}. Nothing is published until it can be"] if store.failure else []
    return status | {
        "fleet_version": base.catalog.fleet.version,
        "incomplete_windows": base.windows.incomplete_windows,
        "rejected_frames": base.rejected_frames,
        "repeated_frames": base.repeated_frames,
        "warnings": [*stopped, *warnings, *status["warnings"]],
        "notices": store.notices(),
    }
