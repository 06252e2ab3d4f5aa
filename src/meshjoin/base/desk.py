"""What an operator can ask of the base: admit, drop, pause, resume and replace queries, explain them,
and see the state of the mesh. Answers are plain data. A change is durable before it is confirmed.
"""

from collections.abc import Callable
from string import whitespace
from typing import Any

from meshjoin.base.catalogue import Catalogue, Entry
from meshjoin.base.explanation import Decision, Study
from meshjoin.base.overview import describe_mesh
from meshjoin.base.steering import Steering
from meshjoin.base.store import QueryRecord, Store
from meshjoin.deployment import Deployment
from meshjoin.planner.rounds import longest_round_ms
from meshjoin.query.model import QueryError
from meshjoin.query.statements import statement_name

AROUND_A_STATEMENT = whitespace + ";"

Unfinished = Callable[[], dict[str, Any]]
"""The slow part of an answer. Any thread may call it, while the base goes on."""


class NoSuchQuery(LookupError):
    """No query of that name is in a state that allows what was asked."""


class Desk:
    def __init__(
        self, deployment: Deployment, store: Store, catalogue: Catalogue, steering: Steering
    ) -> None:
        self._deployment = deployment
        self._store = store
        self._catalogue = catalogue
        self._steering = steering

    def submit(
        self, now_ms: int, sql: str, submitted_ms: int | None = None, replace: bool = False
    ) -> Decision:
        """Submitting a running query again changes nothing. With `replace`, a running query of the same
        name owes every window that starts before the new one's first, or goes on if that is refused."""
        catalogue = self._catalogue
        record = self._record(sql, now_ms if submitted_ms is None else submitted_ms)
        known = catalogue.latest(record.name)
        running = known if known and known.admitted and known.dropped_ms is None else None
        if running and running.sql.strip(AROUND_A_STATEMENT) == sql.strip(AROUND_A_STATEMENT):
            return Decision(running.name, True, None, running.warning)
        if running and not replace:
            return Decision(
                record.name, False, f"a query named {running.name} is already running: drop or replace it"
            )
        record, entry = self._judge(record, running)
        with self._store.transaction():
            if entry and running:
                old = catalogue.entry(running.id).join.query
                last_start_ms = (entry.next_start_ms - 1) // old.advance_ms * old.advance_ms
                catalogue.update(running._replace(dropped_ms=last_start_ms + old.size_ms))
            catalogue.add(record, entry)
            if entry and record.submitted_ms < now_ms:
                self._shorten_rounds(now_ms)
        return Decision(record.name, record.admitted, record.reason, record.warning)

    def drop(self, now_ms: int, name: str, dropped_ms: int | None = None, paused: bool = False) -> None:
        """Windows that have already ended are still reported and revised."""
        dropped_ms = now_ms if dropped_ms is None else dropped_ms
        latest = self._admitted(name)
        with self._store.transaction():
            for record in self._catalogue.records:
                if record.admitted and record.name.lower() == latest.name.lower():
                    until_ms = dropped_ms if record.dropped_ms is None else min(record.dropped_ms, dropped_ms)
                    self._catalogue.update(
                        record._replace(dropped_ms=until_ms, paused=paused and record is latest)
                    )

    def resume(self, now_ms: int, name: str) -> Decision:
        """A paused query has freed its budget, so it must be admitted again."""
        record = self._admitted(name)
        if record.dropped_ms is not None and not record.paused:
            raise NoSuchQuery(f"{name} was dropped, not paused")
        return self.submit(now_ms, record.sql)

    def begin_preview(self, now_ms: int, sql: str) -> Unfinished:
        """What `submit` would decide, and at what cost. Changes nothing."""
        record = self._record(sql, now_ms)
        try:
            entry = self._catalogue.draft(record)
        except QueryError as error:
            mistake = {"problem": error.problem, "line": error.line, "column": error.column}
            refusal = Decision(record.name, False, str(error))
            return lambda: refusal._asdict() | {"error": mistake}
        study = self._study(entry, instead_of=self._catalogue.latest(record.name))
        return lambda: study.decision()._asdict() | study.expected_plan()

    def begin_explaining(self, name: str) -> Unfinished:
        """The plan that is running, with what was expected of it and what has been measured."""
        record = self._admitted(name)
        study = self._study(self._catalogue.entry(record.id), instead_of=record)
        decision = Decision(record.name, True, None, record.warning)
        return lambda: decision._asdict() | study.expected_plan() | study.running_plan()

    def explain(self, name: str) -> dict[str, Any]:
        """All at once, for virtual time, where nothing waits."""
        return self.begin_explaining(name)()

    def status(self, now_ms: int) -> dict[str, Any]:
        return describe_mesh(now_ms, self._steering)

    def _shorten_rounds(self, now_ms: int) -> None:
        """A query that had to wait for the base may owe a window before the round under way would end."""
        rollout, queries = self._steering.rollout, [entry.join.query for entry in self._catalogue.owing]
        round_ms = min(rollout.round_ms, longest_round_ms(self._deployment.settings, queries))
        rollout.set_bands(now_ms, rollout.bands, round_ms)
        rollout.save()

    def _record(self, sql: str, submitted_ms: int) -> QueryRecord:
        number = len(self._catalogue.records) + 1
        return QueryRecord(
            number, statement_name(sql) or f"statement_{number}", sql, False, None, None, submitted_ms
        )

    def _judge(self, record: QueryRecord, instead_of: QueryRecord | None) -> tuple[QueryRecord, Entry | None]:
        try:
            entry = self._catalogue.draft(record)
        except QueryError as error:
            return record._replace(reason=str(error)), None
        _, admitted, reason, warning = self._study(entry, instead_of).decision()
        return record._replace(admitted=admitted, reason=reason, warning=warning), entry if admitted else None

    def _study(self, entry: Entry, instead_of: QueryRecord | None) -> Study:
        replaced = instead_of and instead_of.id
        return Study.of(
            self._steering, entry, [e for e in self._catalogue.running if e.record.id != replaced]
        )

    def _admitted(self, name: str) -> QueryRecord:
        record = self._catalogue.latest(name)
        if record is None or not record.admitted:
            raise NoSuchQuery(f"there is no query named {name}")
        return record
