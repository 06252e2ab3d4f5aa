"""Whether one query fits, where it is joined and what that costs.

Working that out takes seconds on a large mesh, and no report or repair may wait for it. So the base only
takes a `Study` or an `Application`, which is quick and holds nothing that the base will change. A live base
has it finished in another process.
"""

import threading
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from dataclasses import dataclass, replace
from typing import Any, Protocol, TypeVar

from meshjoin.base.catalog import Decision
from meshjoin.base.control.runner import new_pool, with_workload
from meshjoin.deployment import Deployment
from meshjoin.planner.admission import Objection, Wear, objections
from meshjoin.planner.explain import (
    describe_blocks,
    describe_paths,
    expected_operands,
    measured_operands,
    price_strategies,
    season_mj,
)
from meshjoin.planner.forecast import season_days
from meshjoin.planner.mesh import Mesh
from meshjoin.planner.placement import choices, keyed_blocks
from meshjoin.planner.plan import Snapshot, make_plan
from meshjoin.planner.quality import Quality
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.pools import WorkerPool, result_of
from meshjoin.query.logical import Query

A = TypeVar("A")
T = TypeVar("T")


@dataclass(frozen=True)
class Study:
    """One of the snapshot's queries, beside the others."""

    snapshot: Snapshot
    query_id: int
    decision: Decision
    is_running: bool


def explain(workload: Workload, study: Study) -> dict[str, Any]:
    """The paths are those that the mesh has. Before its survey, they are sketched on the map."""
    deployment, snapshot, strategy = workload.deployment, study.snapshot, study.snapshot.strategy
    mesh = (
        Mesh.mapped(deployment)
        if snapshot.quality is None
        else Mesh(deployment, snapshot.quality, snapshot.roots)
    )
    others = dict(snapshot.queries)
    query = others.pop(study.query_id)
    plan = make_plan(workload, replace(snapshot, quality=mesh.quality))
    assert plan.parent
    placements = [plan.placed[key] for key in keyed_blocks(study.query_id, query)]
    chosen = choices(workload, snapshot.queries, strategy, plan.round_ms, snapshot.is_bursty, plan.ragged)
    blocks = describe_blocks(
        workload, placements, [chosen.get(key) for key in keyed_blocks(study.query_id, query)]
    )
    measured = measured_operands(workload, placements, snapshot.observed)
    in_mesh = [block["in_mesh"] for block in blocks]

    def days_of(queries: Mapping[int, Query]) -> float:
        energy_mj = season_mj(workload, mesh, queries, strategy, plan.round_ms)
        return round(float(season_days(mesh, energy_mj, plan.round_ms).min()), 1)

    return study.decision._asdict() | {
        "sql": query.sql,
        "strategy": strategy.value,
        "place": "base" if not any(in_mesh) else "mesh" if all(in_mesh) else "both",
        "round_ms": plan.round_ms,
        "notes": list(query.notes),
        "blocks": blocks,
        "operands": expected_operands(workload, placements),
        "measured": {"operands": measured} if study.is_running and snapshot.observed.spoke.any() else None,
        "prices": price_strategies(workload, mesh, query, plan.round_ms),
        "paths": describe_paths(workload, mesh, plan.parent, placements),
        "paths_are_laid": snapshot.parent is not None,
        "season_days_without": days_of(others),
        "season_days_with": days_of(snapshot.queries),
    }


@dataclass(frozen=True)
class Application:
    """Of the last `asking` of the `lasting` queries, to run beside the others."""

    lasting: Sequence[Query]
    ending: Sequence[Query]
    strategy: Strategy
    wear: Wear
    quality: Quality | None  # of the links, as admission takes them. None before the survey
    asking: int = 1


def price(workload: Workload, applied: Application) -> list[Objection]:
    deployment = workload.deployment
    mesh = Mesh.mapped(deployment) if applied.quality is None else Mesh(deployment, applied.quality)
    return objections(
        workload, mesh, applied.lasting, applied.strategy, applied.wear, applied.ending, applied.asking
    )


class Explainer(Protocol):
    def finish(self, work: Callable[[Workload, A], T], argument: A) -> T:
        """Any thread may call it, and waits for the answer."""

    def begin(self, task: Callable[[], T]) -> Future[T]:
        """For a task of the base's own that calls `finish`."""

    def close(self) -> None: ...


class InThisProcess:
    """For virtual time, where nothing waits."""

    def __init__(self, workload: Workload) -> None:
        self._workload = workload

    def finish(self, work: Callable[[Workload, A], T], argument: A) -> T:
        return work(self._workload, argument)

    def begin(self, task: Callable[[], T]) -> Future[T]:
        (done := Future[T]()).set_result(task())
        return done

    def close(self) -> None:
        pass


class InAnotherProcess:
    """Not the planner's, whose plans must not wait either. It starts when needed, even if killed."""

    def __init__(self, deployment: Deployment) -> None:
        self._deployment, self._lock = deployment, threading.Lock()
        self._pool: WorkerPool | None = None
        self._thread, self._is_closed = ThreadPoolExecutor(1, "explainer"), False

    def finish(self, work: Callable[[Workload, A], T], argument: A) -> T:
        with self._lock:
            try:
                return self._ask(work, argument)
            except BrokenProcessPool:
                self._pool = None
                return self._ask(work, argument)

    def begin(self, task: Callable[[], T]) -> Future[T]:
        return self._thread.submit(task)

    def close(self) -> None:
        self._is_closed = True
        self._thread.shutdown(wait=False, cancel_futures=True)
        if pool := self._pool:
            pool.shutdown(wait=False, cancel_futures=True)

    def _ask(self, work: Callable[[Workload, A], T], argument: A) -> T:
        self._pool = pool = self._pool or new_pool(self._deployment)
        try:
            return result_of(pool.submit(with_workload, work, argument))
        finally:
            if self._is_closed:  # perhaps before this process began
                pool.shutdown(wait=False)
