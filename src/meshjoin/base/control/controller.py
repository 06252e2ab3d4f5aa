"""Takes a snapshot after each round, runs the planner on it, and hands the plan to the reconciler."""

from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress
from copy import deepcopy
from typing import NamedTuple

import numpy as np

from meshjoin.base.catalog import Catalog, Entry
from meshjoin.base.control.districts import Districts
from meshjoin.base.control.editions import Editions
from meshjoin.base.control.reconciler import Reconciler
from meshjoin.base.control.runner import Runner
from meshjoin.base.control.statistics import Statistics
from meshjoin.base.evidence.heirs import holds_for
from meshjoin.base.evidence.intake import Edition
from meshjoin.base.evidence.subscriptions import Subscriptions
from meshjoin.deployment import BASE
from meshjoin.memo import kept_with_first
from meshjoin.net.ports import NEVER
from meshjoin.node.fragments import SELDOM_ROUNDS
from meshjoin.planner import rounds
from meshjoin.planner.compiler import earlier_editions
from meshjoin.planner.placement import BlockKey, in_mid_pane, in_mid_window
from meshjoin.planner.plan import Effort, Plan, Snapshot
from meshjoin.planner.quality import Quality
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.query.logical import Query
from meshjoin.store.store import Store, StoreError

SPREADING_SHARE = 0.35  # of a round, that must be left for a new edition to reach every node
OBSERVED_ROUNDS = 2  # in which nearly every lead has spoken, before the paths are laid for what they showed
NEARLY_ALL = 0.9


class MeshState(NamedTuple):
    """What the planner needs from the base's health monitor. Arrays are by index."""

    quality: Quality | None
    is_alive: np.ndarray
    spent_mj: np.ndarray
    is_bursty: bool = False
    roots: tuple[int, ...] = ()


class Controller:
    def __init__(
        self,
        workload: Workload,
        store: Store,
        catalog: Catalog,
        strategy: Strategy,
        runner: Runner,
        subscriptions: Subscriptions,
    ) -> None:
        self.strategy = strategy
        self.statistics = Statistics(workload)
        # It is to speak in every round, and has spoken since that is so. Of an earlier life, that is assumed.
        self._has_led = np.ones(len(workload.deployment.stations), bool)
        self.reconciler = Reconciler(workload.deployment, subscriptions, store.state("parents"))
        self.plan: Plan | None = None
        self.editions = Editions(workload, store)
        for index in self.editions.rezoned:  # any order tells a node its zone
            self.reconciler.repeat_parent(index)
        self._workload, self._store, self._catalog, self._runner = workload, store, catalog, runner
        self._settings = workload.deployment.settings
        self._retired = frozenset(i for i, each in enumerate(workload.deployment.stations) if each.is_absent)
        self.is_planning = False
        self._planned_for: list[int] | None = None
        self._planned_from: Sequence[Sequence[bytes]] = ()
        self._ready: Plan | None = None
        self._observed_rounds = self._asked_ms = 0
        self._added_ms = -NEVER  # when a plan with a further query last came out
        self._is_laid = self.reconciler.parent is not None
        self._districts = Districts(self.reconciler.parent, workload.zones.are_several)

    @property
    def queries(self) -> dict[int, Query]:
        return {entry.plan_id: entry.query for entry in self._catalog.owing}

    @property
    def has_queries(self) -> bool:
        return bool(self._catalog.owing)

    @property
    def round_ms(self) -> int:
        return (
            self.plan.round_ms if self.plan else rounds.round_ms(self._settings, self._one_of_each_window())
        )

    @property
    def time_left_ms(self) -> int:
        """From the end of a round to the earliest deadline of a window that it closes."""
        return rounds.time_left_ms(self._settings, self._one_of_each_window(), self.round_ms)

    @property
    def hops_in_mid_round(self) -> bool:
        return rounds.hops_in_mid_round(self._one_of_each_window(), self.round_ms)

    def _one_of_each_window(self) -> list[Query]:
        return _by_window(self._catalog, tuple(self._catalog.owing))

    @property
    def edition(self) -> Edition | None:
        """That of node 0's zone."""
        return self.editions.latest.get(self.zone_at(BASE))

    @property
    def log(self) -> bytes:
        return self.log_at(BASE)

    def zone_at(self, node: int) -> int:
        return int(self._workload.zones.of[self._workload.deployment.index_of[node]])

    def log_at(self, node: int) -> bytes:
        return self.editions.logs[self.zone_at(node)]

    @property
    def parent(self) -> list[int] | None:
        return self.reconciler.parent

    @property
    def leads(self) -> np.ndarray:
        return self.plan.leads if self.plan else np.zeros(len(self._workload.deployment.stations), bool)

    @property
    def is_out_of_date(self) -> bool:
        """Whether the queries have changed since the latest snapshot."""
        return self._planned_for != list(self.queries)

    def is_silent(self, end_ms: int) -> bool:
        """Whether nobody has anything to send in that round, as between the ends of long summaries."""
        return bool(self.editions.latest) and all(end_ms % ms for ms in self.editions.periods)

    def summarising(self, end_ms: int) -> np.ndarray:
        """The sources that have a summary of several rounds to send in that one."""
        is_due = np.zeros(len(self._has_led), bool)
        for period_ms, speakers in self.editions.periods.items():
            is_due |= speakers & (period_ms != self.round_ms and end_ms % period_ms == 0)
        return is_due

    @property
    def silence_ms(self) -> int:
        """The time between the rounds in which any source speaks, if those are seldom. Otherwise 0."""
        least_ms = min(self.editions.periods, default=0)
        return least_ms if least_ms >= SELDOM_ROUNDS * self.round_ms else 0

    def speaks_unasked(self, suspected_ms: np.ndarray) -> np.ndarray:
        """In every round, by the plan that it holds."""
        return (self._has_led & self.leads) | (self._was_speaking(suspected_ms) & self.statistics.is_steady)

    def is_sure_to_speak(self, suspected_ms: np.ndarray) -> np.ndarray:
        """In the round after its return: it spoke in every round, and no plan has come out since."""
        is_sure = self._was_speaking(suspected_ms) & (self.statistics.spoke_ms > self.editions.released_ms)
        return is_sure & (self._shortest_periods_ms() <= self.round_ms)

    def _shortest_periods_ms(self) -> np.ndarray:
        """At which each station speaks without being woken, or 0 if it never does."""
        periods_ms = np.zeros(len(self._has_led), int)
        for period_ms in sorted(periods := self.editions.periods, reverse=True):
            periods_ms[periods[period_ms]] = period_ms
        return periods_ms

    def _was_speaking(self, suspected_ms: np.ndarray) -> np.ndarray:
        """Until it was suspected, and without being told to sleep."""
        spoke_ms, lately_ms = self.statistics.spoke_ms, suspected_ms - 2 * self.round_ms
        return (spoke_ms > np.maximum(lately_ms, 0)) & (
            self.reconciler.dismissed_ms < lately_ms - self.round_ms
        )

    def end_round(self, end_ms: int, is_alive: np.ndarray) -> None:
        """Decides who should be awake, from what the leads have lately measured."""
        statistics, leads = self.statistics, self.leads
        statistics.end_round()
        spoke, needed = statistics.spoke_ms >= end_ms, np.zeros(len(leads), bool)
        self._observed_rounds += (
            bool(leads.any()) and spoke[leads].mean() >= NEARLY_ALL * is_alive[leads].mean() > 0
        )
        if self.editions.latest and self.plan:
            self._has_led = (self._has_led | spoke) & (self._shortest_periods_ms() == self.round_ms)
            living = np.flatnonzero(leads & is_alive).tolist()
            measured = ((lead, values) for lead in living for values in statistics.latest.get(lead, ()))
            needed = self.editions.followers(measured, self.plan.placed)
            needed |= np.array([band is not None for band in self.plan.bands]) if self.plan.bands else False
            self.reconciler.wake_and_sleep(needed, statistics.spoke_ms, leads, end_ms, self.round_ms)

    def has_lost_a_district(self, roots: Collection[int]) -> bool:
        return self._districts.is_pressing(roots)

    def replan(self, now_ms: int, end_ms: int, mesh: MeshState, effort: Effort) -> None:
        """Unless a plan is being made already."""
        if self.is_planning:
            return
        if mesh.quality is not None and self.reconciler.parent is None:
            effort = Effort.SKETCH
        elif effort == Effort.ADJUST and not self._is_laid and self._observed_rounds >= OBSERVED_ROUNDS:
            effort, self._is_laid = Effort.LAY, True
        if self._settings.has_gateways and mesh.quality is not None:
            effort = self._districts.effort(now_ms, mesh.roots, effort)
        self.is_planning, self._planned_for, self._asked_ms = True, list(self.queries), now_ms
        self._runner.start(snapshot := self.snapshot(now_ms, end_ms, mesh, effort))
        self._planned_from = snapshot.earlier_logs

    def snapshot(self, now_ms: int, end_ms: int, mesh: MeshState, effort: Effort) -> Snapshot:
        statistics = self.statistics
        return Snapshot(
            now_ms=now_ms,
            strategy=self.strategy,
            queries=self.queries,
            effort=effort,
            quality=mesh.quality,
            shunned=frozenset(np.flatnonzero(~mesh.is_alive).tolist()) | self._retired,
            spent_mj=mesh.spent_mj,
            observed=statistics.observed(end_ms, self.round_ms),
            outlook=deepcopy(statistics.outlook),
            end_ms=end_ms,
            logs=dict(self.editions.logs),
            parent=self.reconciler.parent,
            bands=list(self.reconciler.bands),
            is_bursty=mesh.is_bursty,
            roots=mesh.roots,
            changed_roots=self._districts.laying,
            earlier_logs=self.editions.earlier_logs,
            staying=self._staying(end_ms),
            holds=holds_for(self._catalog.owing),
        )

    def _staying(self, end_ms: int) -> frozenset[BlockKey]:
        """The blocks whose open windows would be fetched source by source, if they moved to the base now."""
        placed = self.plan.placed if self.plan else {}
        has_new_query = not _queries_in(placed).issuperset(self.queries)
        shipped_ms = 0 if has_new_query else end_ms - self._added_ms
        return in_mid_pane(placed, end_ms) | in_mid_window(placed, shipped_ms)

    def take_up_plan(self, now_ms: int, end_ms: int, is_collecting: bool) -> list[int]:
        """If one is ready. Returns the zones whose nodes have a new edition of the query plan to fetch."""
        self._ready = plan = self._ready or (self._runner.poll(now_ms) if self.is_planning else None)
        editions = self.editions
        if plan is None or (
            self.plan
            and editions.would_change(plan.compiled)
            and not self._can_spread(now_ms, end_ms, plan, is_collecting)
        ):
            return []
        self._ready, self.is_planning, parents = None, False, self.reconciler.parent
        if not editions.latest:
            logs, earlier = editions.earlier_logs, plan.earlier
            if self.is_out_of_date or logs != self._planned_from:
                earlier = earlier_editions(self._workload, self.queries, plan.placed, logs)
            editions.recognise(earlier)
        if self.plan and _queries_in(plan.placed) - _queries_in(self.plan.placed):
            self._added_ms = now_ms
        self.plan = plan
        self.reconciler.displace(plan.lost_roots)
        self.reconciler.follow(now_ms, plan, end_ms, self.statistics.spoke_ms >= end_ms)
        renewed = editions.take_up(now_ms, plan.compiled)
        if renewed or parents != self.reconciler.parent:
            with suppress(StoreError):  # they only spare a restart some work
                with self._store.transaction():
                    editions.save()
                    self._store.put_state("parents", self.reconciler.parent)
                    self._store.put_state("unplaced", self.reconciler.state(now_ms))
                editions.mark_saved()
        return renewed

    def _can_spread(self, now_ms: int, end_ms: int, plan: Plan, is_collecting: bool) -> bool:
        """Batches of two editions cannot be merged, so all nodes should change over in the same round."""
        round_ms = min(self.round_ms, plan.round_ms)
        skips_a_round = now_ms - end_ms >= round_ms and self.round_ms <= 2 * round_ms
        has_time = now_ms % round_ms < (1 - SPREADING_SHARE) * round_ms or now_ms - self._asked_ms > round_ms
        return not is_collecting and not skips_a_round and has_time

    def note_takeover(self) -> None:
        """A plan that another base was making will never come. See `beliefs`."""
        if self.is_planning and not self._ready:
            self.is_planning, self._planned_for = False, None

    def close(self) -> None:
        self._runner.close()


def _queries_in(placed: Iterable[BlockKey]) -> set[int]:
    return {plan_id for plan_id, *_ in placed}


@kept_with_first()
def _by_window(_: Catalog, entries: tuple[Entry, ...]) -> list[Query]:
    return list({(each.query.size_ms, each.query.advance_ms): each.query for each in entries}.values())
