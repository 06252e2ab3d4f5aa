"""Brings the nodes to the plan: who is owed a parent, a band, or an order to wake or sleep.

Orders are not acknowledged from end to end. One is taken to have arrived unless a link on its route is
reported broken, or the node shows otherwise by what it does next.
"""

from collections.abc import Mapping

import numpy as np

from meshjoin.base.evidence.subscriptions import Subscriptions
from meshjoin.deployment import Deployment
from meshjoin.planner.bounds import Bands
from meshjoin.planner.mesh import NO_PARENT, route
from meshjoin.planner.plan import Plan
from meshjoin.wire.messages import Order

IDLE_ROUNDS = 2  # for which no lead has needed a follower, before it is sent to sleep
SLEEPERS = 16  # that are worth a dispatch of their own, unless one of them has waited this long:
MOST_IDLE_ROUNDS = 8
REPLACED_MS = 300_000  # a node that loses its parent twice within this is taken to be in a loop


class Reconciler:
    def __init__(
        self, deployment: Deployment, subscriptions: Subscriptions, parent: list[int] | None
    ) -> None:
        """A restarted base cannot be sure of what it told whom, so it reminds everyone of its `parent`."""
        size = len(deployment.stations)
        self.parent = parent
        self.bands: Bands = [None] * size
        self.owed: dict[int, Order] = {}
        self.mending_since_ms = 0
        self.is_first_tree = False
        """Nodes have no tree to fall back on while its orders are on their way."""
        self._deployment, self._subscriptions = deployment, subscriptions
        self._idle_rounds, self._unplaced_ms = np.zeros(size, int), np.full(size, -REPLACED_MS)
        self._former: dict[int, int] = {}  # parents
        self._banded_ms = np.full(size, -1)
        self.dismissed_ms = np.full(size, -1)  # when it was last told to sleep
        self._unreminded = set(range(1, size)) if parent else set()

    @property
    def mending(self) -> dict[int, Order]:
        """Those of the orders owed that change the tree."""
        return {station: order for station, order in self.owed.items() if order.parent is not None}

    def orphans(self, is_alive: np.ndarray) -> set[int]:
        """The nodes that are owed a parent, and are still sending to one that has failed."""
        formers = ((station, self._former.get(station, NO_PARENT)) for station in self.mending)
        return {station for station, former in formers if former != NO_PARENT and not is_alive[former]}

    @property
    def reminders(self) -> dict[int, Order]:
        parent, stations = self.parent or [], self._deployment.stations
        placed = (station for station in sorted(self._unreminded) if parent[station] != NO_PARENT)
        return {station: Order(parent=stations[parent[station]].node) for station in placed}

    def follow(self, now_ms: int, plan: Plan, end_ms: int, spoke: np.ndarray) -> None:
        if plan.parent:
            self.mending_since_ms = now_ms if plan.parent != self.parent else self.mending_since_ms
            self.is_first_tree = self.parent is None or (
                self.is_first_tree and 2 * len(self.mending) > len(self.parent)
            )
            before, self.parent = self.parent or [NO_PARENT] * len(plan.parent), plan.parent
            for station in np.flatnonzero(np.array(before) != plan.parent).tolist():
                self._former[station] = before[station]
                self.repeat_parent(station)
        for station, band in enumerate(plan.bands or ()):
            is_overdue = (
                spoke[station]
                and self._banded_ms[station] < end_ms
                and not self._subscriptions.is_settled(station)
            )
            if band is not None and (band != (self.bands[station] or ()) or is_overdue):
                self.bands[station] = band
                self._owe(station, band=band)

    def wake_and_sleep(
        self, needed: np.ndarray, spoke_ms: np.ndarray, leads: np.ndarray, end_ms: int, round_ms: int
    ) -> None:
        """Once a round. `needed` are the followers that some lead or band needs awake."""
        spoke = spoke_ms >= end_ms
        is_only_late = (spoke_ms >= end_ms - round_ms) & (self.dismissed_ms < end_ms - 3 * round_ms)
        self._idle_rounds = np.where(spoke & ~needed & ~leads, self._idle_rounds + 1, 0)
        for station in np.flatnonzero(needed & ~spoke & ~is_only_late & ~leads).tolist():
            self._owe(station, awake=True)
        idle = np.flatnonzero(self._idle_rounds >= IDLE_ROUNDS)
        if len(idle) >= SLEEPERS or self._idle_rounds.max() >= MOST_IDLE_ROUNDS:
            self._idle_rounds[idle] = -1
            for station in idle.tolist():
                self._owe(station, awake=False)

    def on_unplaced(self, now_ms: int, station: int) -> None:
        is_repeated, self._unplaced_ms[station] = now_ms - self._unplaced_ms[station] < REPLACED_MS, now_ms
        for each in route(self.parent, station)[:-1] if self.parent and is_repeated else [station]:
            self.repeat_parent(each)
        if self.bands[station] is not None:
            self._owe(station, band=self.bands[station])

    def note_broken(self, station: int, neighbour: int) -> None:
        """A node that still tries a parent which it was told to leave has missed the order."""
        is_stale = self._former.get(station) == neighbour or station in self._unreminded
        if self.parent and is_stale and neighbour != self.parent[station]:
            self.repeat_parent(station)

    def repeat_parent(self, station: int) -> None:
        if self.parent and self.parent[station] != NO_PARENT:
            self._owe(station, parent=self._deployment.stations[self.parent[station]].node)

    def added_to(self, orders: Mapping[int, Order]) -> dict[int, Order]:
        """What is owed to their nodes goes along."""
        return {
            s: self.owed[s]._replace(request=o.request, ping=o.ping, introduce=o.introduce, replay=o.replay)
            if s in self.owed
            else o
            for s, o in orders.items()
        }

    def note_sent(self, issued_ms: int, orders: Mapping[int, Order]) -> None:
        for station, order in orders.items():
            self.owed.pop(station, None)
            if order.parent is not None:
                self._unreminded.discard(station)
            if order.awake is False:
                self.dismissed_ms[station] = issued_ms
            if order.band is not None:
                self._subscriptions.give(station, issued_ms, order.band)
                self._banded_ms[station] = issued_ms

    def note_lost(self, orders: Mapping[int, Order]) -> None:
        for station, order in orders.items():
            if order.parent is not None:
                self.repeat_parent(station)
            if order.band is not None:
                self._owe(station, band=self.bands[station])

    def _owe(self, station: int, **parts: object) -> None:
        self.owed[station] = self.owed.get(station, Order())._replace(**parts)  # type: ignore[arg-type]
