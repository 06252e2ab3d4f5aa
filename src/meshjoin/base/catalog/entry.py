"""One admitted version of a query: its plan, the tables that it is bound to, and its next window."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property

from meshjoin.base.catalog.fleet import (
    Retirement,
    is_in_service,
    leavers_among,
    with_leavers,
)
from meshjoin.base.catalog.planning import answerer_with, cost_to_base
from meshjoin.deployment import Deployment
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.cost import Cost
from meshjoin.query.answers.derived import (
    DerivedQuery,
    answerer_of,
)
from meshjoin.query.boxes import Readings
from meshjoin.query.join import Join
from meshjoin.query.logical import Query
from meshjoin.store.store import QueryRecord

Forerunners = dict[tuple[int, ...], Answerer]
"""A version's answerers for each set of leavers, made before the base was rebuilt for another fleet. To bind
one to that takes a tenth of the time that it takes to plan it."""


@dataclass(eq=False)
class Entry:
    """An admitted query. The catalog keeps its record fresh, and the publisher its `next_start_ms`."""

    record: QueryRecord
    query: Query
    next_start_ms: int  # of the first window that has no report yet
    deployment: Deployment = field(repr=False)  # with the lookup tables that the query is bound to
    unbroken_from_ms: int = 0  # it reports every window from this one on
    retired: Sequence[Retirement] = ()  # the sources that have left its fleet
    left_ms: Mapping[int, int] = field(default_factory=dict)  # by index: see `with_leavers`
    forerunners: Forerunners = field(default_factory=dict, repr=False)
    _with_leavers: dict[tuple[int, ...], "Entry"] = field(default_factory=dict, repr=False)

    def start_after(self, start_ms: int) -> int:
        """Of the next window to report."""
        return max(self.query.windows.after(start_ms), self.unbroken_from_ms)

    @property
    def plan_id(self) -> int:
        """Under which the mesh runs its blocks, and their evidence is kept."""
        return self.record.plan_id or self.record.id

    def retired_since(self, start_ms: int) -> list[int]:
        """The ids of those whose readings a window lacks, though they were in its tables after it began."""
        gone = (each.station for each in self.retired if start_ms < each.at_ms)
        nodes = [station.node for station in gone if station.kind.lower() in self.answerer.tables]
        return [node for node in nodes if self.deployment.index_of[node] not in self.left_ms]

    def leavers_since(self, start_ms: int) -> dict[int, int]:
        if not self.retired or self.retired[-1].at_ms <= start_ms:
            return {}
        return leavers_among(self.retired, start_ms, self.deployment, self.answerer.tables)

    def with_leavers(self, start_ms: int) -> "Entry":
        """The version as it is answered for that window: itself, or a copy whose fleet has the leavers."""
        is_derived = isinstance(self.query, DerivedQuery)
        return self.with_leavers_since(self.answerer.reach_ms(start_ms) if is_derived else start_ms)

    def with_leavers_since(self, start_ms: int) -> "Entry":
        if not (left_ms := self.leavers_since(start_ms)):
            return self
        if (leavers := tuple(left_ms)) not in self._with_leavers:
            version = self
            if like := self.forerunners.pop(leavers, None):
                answerer = Answerer(like.query, with_leavers(self.answerer.deployment, leavers), like)
            else:
                answerer = answerer_with(self.answerer, leavers)
            if answerer is not self.answerer:
                version = replace(self, query=answerer.query, deployment=answerer.deployment, left_ms=left_ms)
                version.answerer = answerer
            self._with_leavers[leavers] = version
        return self._with_leavers[leavers]

    def in_service(self, readings: Readings) -> Readings:
        is_kept = is_in_service(readings, self.left_ms)
        return Readings(*(column[is_kept] for column in readings))

    @cached_property
    def is_long(self) -> bool:
        return self.query.windows.outlasts_logs

    @property
    def is_pieced(self) -> bool:
        """Whether the base puts its windows together from parts that no earlier window has asked for."""
        return self.is_long or bool(self.query.own_windows)

    @cached_property
    def answerer(self) -> Answerer:
        if like := self.forerunners.pop((), None):
            return Answerer(self.query, self.deployment, like)
        return answerer_of(self.query, self.deployment)

    @property
    def answerers(self) -> Forerunners:
        """Those that it has made so far, unless it reads reports."""
        if isinstance(self.query, DerivedQuery) or "answerer" not in vars(self):
            return {}
        others = {leavers: each.answerer for leavers, each in self._with_leavers.items() if each is not self}
        return {(): self.answerer, **others}

    @cached_property
    def cost(self) -> Cost:
        """To the base, of one window."""
        return cost_to_base(self.answerer)

    @property
    def joins(self) -> tuple[Join, ...]:
        """One for each of the query's blocks."""
        return self.answerer.joins
