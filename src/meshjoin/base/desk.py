"""What an operator can ask of the base: the catalog's changes, judged against this mesh, and besides them
explanations and the state of the mesh. Answers are plain data.
"""

from collections.abc import Callable, Sequence
from typing import Any

from meshjoin.base.catalog import Catalog, CatalogApi, Decision, Entry, decision_on
from meshjoin.base.explanation import Study
from meshjoin.base.ledger import Ledger
from meshjoin.base.overview import describe_mesh
from meshjoin.base.steering import Steering
from meshjoin.deployment import Deployment
from meshjoin.planner.admission import Objection, objections
from meshjoin.planner.rounds import longest_round_ms
from meshjoin.planner.strategy import Strategy
from meshjoin.query.logical import Query
from meshjoin.query.model import QueryError

Unfinished = Callable[[], dict[str, Any]]
"""The slow part of an answer. Any thread may call it, while the base goes on."""


class Desk(CatalogApi):
    def __init__(self, deployment: Deployment, catalog: Catalog, steering: Steering, ledger: Ledger) -> None:
        enforces_season = deployment.settings.must_last_season and steering.strategy == Strategy.AUTO
        super().__init__(catalog, self._objections, enforces_season)
        self._deployment = deployment
        self._steering = steering
        self._ledger = ledger

    def submit(
        self,
        now_ms: int,
        sql: str,
        submitted_ms: int | None = None,
        replace: bool = False,
        override_energy: bool = False,
    ) -> Decision:
        decision = super().submit(now_ms, sql, submitted_ms, replace, override_energy)
        if decision.admitted and submitted_ms is not None and submitted_ms < now_ms:
            self._shorten_rounds(now_ms)
        return decision

    def begin_preview(self, now_ms: int, sql: str) -> Unfinished:
        """What `submit` would decide, and at what cost. Changes nothing."""
        record = self.record_of(sql, now_ms)
        try:
            study = self._study(self.catalog.draft(record))
        except QueryError as error:
            mistake = {"problem": error.problem, "line": error.line, "column": error.column}
            refusal = Decision(record.name, False, str(error))
            return lambda: refusal._asdict() | {"error": mistake}
        return lambda: study.decision(self.enforces_season)._asdict() | study.expected_plan()

    def begin_explaining(self, name: str) -> Unfinished:
        """The plan that is running, with what was expected of it and what has been measured."""
        record = self.admitted(name)
        study = self._study(self.catalog.entry(record.id))
        return lambda: decision_on(record)._asdict() | study.expected_plan() | study.running_plan()

    def explain(self, name: str) -> dict[str, Any]:
        """All at once, for virtual time, where nothing waits."""
        return self.begin_explaining(name)()

    def status(self, now_ms: int) -> dict[str, Any]:
        return describe_mesh(now_ms, self._steering, self._ledger)

    def _objections(self, query: Query, others: Sequence[Query]) -> list[Objection]:
        steering = self._steering
        return objections(steering.mesh, [steering.profiles.of_query(each) for each in (*others, query)])

    def _shorten_rounds(self, now_ms: int) -> None:
        """A query that had to wait for the base may owe a window before the round under way would end."""
        rollout, queries = self._steering.rollout, [entry.join.query for entry in self.catalog.owing]
        round_ms = min(rollout.round_ms, longest_round_ms(self._deployment.settings, queries))
        rollout.set_bands(now_ms, rollout.bands, round_ms)
        rollout.save()

    def _study(self, entry: Entry) -> Study:
        return Study.of(self._steering, entry, self.beside(entry.record.name))
