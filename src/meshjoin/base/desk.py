"""What an operator can ask of the base: admit, drop, pause, resume and replace queries, explain them,
and see the state of the mesh. Answers are plain data. A change is durable before it is confirmed.
"""

from typing import Any, NamedTuple

from meshjoin.base.catalogue import Catalogue, Entry
from meshjoin.base.explanation import expected_plan, running_plan
from meshjoin.base.overview import describe_mesh
from meshjoin.base.steering import Steering
from meshjoin.base.store import QueryRecord, Store
from meshjoin.deployment import Deployment
from meshjoin.planner.admission import objections
from meshjoin.planner.rounds import longest_round_ms
from meshjoin.planner.strategy import Strategy
from meshjoin.query.model import QueryError
from meshjoin.query.statements import statement_name


class Decision(NamedTuple):
    query: str
    admitted: bool
    reason: str | None = None
    warning: str | None = None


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
        if running and running.sql.strip() == sql.strip():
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

    def preview(self, now_ms: int, sql: str) -> dict[str, Any]:
        """What `submit` would decide, and at what cost. Changes nothing."""
        record = self._record(sql, now_ms)
        known = self._catalogue.latest(record.name)
        record, entry = self._judge(record, known)
        decision = Decision(record.name, record.admitted, record.reason, record.warning)._asdict()
        try:
            entry = entry or self._catalogue.draft(record)
        except QueryError as error:
            return decision | {
                "error": {"problem": error.problem, "line": error.line, "column": error.column}
            }
        return decision | expected_plan(self._steering, entry, self._others(known))

    def explain(self, name: str) -> dict[str, Any]:
        """The plan that is running, with what was expected of it and what has been measured."""
        record = self._admitted(name)
        entry = self._catalogue.entry(record.id)
        return (
            Decision(record.name, True, None, record.warning)._asdict()
            | expected_plan(self._steering, entry, self._others(record))
            | running_plan(self._steering, entry.join)
        )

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
        found = objections(self._steering.mesh, [e.profile for e in (*self._others(instead_of), entry)])
        strict = self._deployment.settings.must_last_season and self._steering.strategy == Strategy.AUTO
        if binding := [objection.reason for objection in found if strict or objection.budget == "memory"]:
            return record._replace(reason=". ".join(binding)), None
        return record._replace(admitted=True, warning=". ".join(o.reason for o in found) or None), entry

    def _others(self, instead_of: QueryRecord | None) -> list[Entry]:
        return [
            entry for entry in self._catalogue.running if not instead_of or entry.record.id != instead_of.id
        ]

    def _admitted(self, name: str) -> QueryRecord:
        record = self._catalogue.latest(name)
        if record is None or not record.admitted:
            raise NoSuchQuery(f"there is no query named {name}")
        return record
