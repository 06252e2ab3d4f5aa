"""What an operator can ask of the base: the catalog's changes, judged against this mesh, and besides them
explanations and the state of the mesh. Answers are plain data.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import cached_property, partial
from typing import Any, Protocol

from meshjoin.base.catalog import Catalog, CatalogApi, Decision, Entry, base_objections, decide, decision_on
from meshjoin.base.explanation import Explainer, Study
from meshjoin.base.overview import Overview, describe_mesh
from meshjoin.planner.admission import Objection, objections
from meshjoin.planner.mesh import Mesh
from meshjoin.planner.plan import Snapshot
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.query.logical import Query
from meshjoin.query.model import QueryError

Unfinished = Callable[[], dict[str, Any]]
"""The slow part of an answer. Any thread may call it, while the base goes on."""


class Knowledge(Protocol):
    """What the base knows of the mesh, as values that it will not change."""

    def surveyed_mesh(self) -> Mesh | None: ...

    def snapshot(self, now_ms: int) -> Snapshot: ...

    def overview(self, now_ms: int) -> Overview: ...


class Desk(CatalogApi):
    def __init__(
        self,
        workload: Workload,
        catalog: Catalog,
        strategy: Strategy,
        knowledge: Knowledge,
        explainer: Explainer,
    ) -> None:
        enforces_season = workload.deployment.settings.must_last_season and strategy == Strategy.AUTO
        super().__init__(catalog, self._objections, enforces_season)
        self._workload, self._strategy = workload, strategy
        self._knowledge, self._explainer = knowledge, explainer

    def begin_preview(self, now_ms: int, sql: str) -> Unfinished:
        """What `submit` would decide, and at what cost. Changes nothing."""
        record = self.record_of(sql, now_ms)
        try:
            self.check_spelling(record)
            entry = self.catalog.candidate(record)
            overruns = base_objections(entry, self.beside(record.name))
        except QueryError as error:
            mistake = {"problem": error.problem, "line": error.line, "column": error.column}
            refusal = Decision(record.name, False, str(error))
            return lambda: refusal._asdict() | {"error": mistake}
        decision = decide(record.name, overruns, self.enforces_season) if overruns else None
        return self._begin(now_ms, entry, decision)

    def begin_explaining(self, now_ms: int, name: str) -> Unfinished:
        """A query that has been admitted, on the paths that the mesh has now."""
        record = self.admitted(name)
        return self._begin(now_ms, self.catalog.entry(record.id), decision_on(record))

    def status(self, now_ms: int) -> dict[str, Any]:
        return describe_mesh(self._workload.deployment, self._knowledge.overview(now_ms))

    def close(self) -> None:
        self._explainer.close()

    @cached_property
    def _mapped_mesh(self) -> Mesh:
        return Mesh.mapped(self._workload.deployment)

    def _objections(self, query: Query, others: Sequence[Query]) -> list[Objection]:
        mesh = self._knowledge.surveyed_mesh() or self._mapped_mesh
        return objections(self._workload, mesh, [*others, query], self._strategy)

    def _begin(self, now_ms: int, entry: Entry, decision: Decision | None) -> Unfinished:
        queries = {each.record.id: each.query for each in (*self.beside(entry.record.name), entry)}
        snapshot = replace(self._knowledge.snapshot(now_ms), queries=queries)
        study = Study(
            snapshot, entry.record.id, decision, self.enforces_season, entry in self.catalog.running
        )
        return partial(self._explainer.finish, study)
