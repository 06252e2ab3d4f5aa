"""Brings the nodes to the plan: who is owed a parent, a band, or an order to wake or sleep.

A parent is owed until an answer shows that the node has it. Other orders are taken to have arrived unless a
link on their route is reported broken, or the node shows otherwise by what it does next.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping, Set
from typing import Any

import numpy as np

from meshjoin.base.evidence.subscriptions import Subscriptions
from meshjoin.deployment import Deployment
from meshjoin.planner.bounds import Bands
from meshjoin.planner.mesh import NO_PARENT, sums_to_root
from meshjoin.planner.plan import Plan
from meshjoin.wire.messages import Order

IDLE_ROUNDS = 2  # for which no lead has needed a follower, before it is sent to sleep
SLEEPERS = 16  # that are worth a dispatch of their own, unless one of them has waited this long:
MOST_IDLE_ROUNDS = 8
PRESSING_TRIES = 3  # of one order. After that its answer is more likely to be stuck than the order
REST_MS, MOST_RESTS = 30_000, 10  # before each further try, one more for each
FRESH_MS = 180_000  # a store that was last written longer ago may be an old copy


class Reconciler:
    def __init__(
        self, deployment: Deployment, subscriptions: Subscriptions, parent: list[int] | None
    ) -> None:
        """A restarted base reminds everyone of its `parent`, unless it can `resume`."""
        size = len(deployment.stations)
        self.parent = parent and parent + [NO_PARENT] * (size - len(parent))  # the fleet may have grown
        self.bands: Bands = [None] * size
        self.owed: dict[int, Order] = {}
        self.mending_since_ms = 0
        self._deployment, self._subscriptions = deployment, subscriptions
        self._idle_rounds = np.zeros(size, int)
        # These two are by station, and last until its order of a parent is answered.
        self._former: dict[int, int] = {}  # the parent that it is to leave
        self._issued_ms: dict[int, list[int]] = {}  # of each try
        self._displaced: set[int] = set()
        self._banded_ms = np.full(size, -1)
        self.dismissed_ms = np.full(size, -1)  # when it was last told to sleep
        self._unreminded = set(range(1, size)) if parent else set()
        self._assumed = set(self._unreminded)  # only the store speaks for their parents

    def state(self, now_ms: int) -> tuple[int, list[int]]:
        """The nodes that may not have their `parent`."""
        return now_ms, sorted({*self._unreminded, *self._issued_ms, *self.mending})

    def resume(self, now_ms: int, state: Any) -> None:
        if state and now_ms - state[0] < FRESH_MS:
            self._unreminded.intersection_update(state[1])

    @property
    def mending(self) -> dict[int, Order]:
        """Those of the orders owed that change the tree."""
        return {station: order for station, order in self.owed.items() if order.parent is not None}

    def parents_due(self, now_ms: int, among: Set[int] | None = None) -> dict[int, Order]:
        """With the reminders. An order that stays unanswered is repeated ever more rarely."""
        among = self._unreminded | self.owed.keys() if among is None else among
        owed = ((station, self.owed[station]) for station in self.owed.keys() & among)
        due = self._reminding(self._unreminded & among) | {s: o for s, o in owed if o.parent is not None}
        for station in due.keys() & self._issued_ms.keys():
            tries = self._issued_ms[station]
            if now_ms - tries[-1] < min(len(tries) - PRESSING_TRIES + 1, MOST_RESTS) * REST_MS:
                del due[station]
        return due

    def is_newly_moved(self, station: int) -> bool:
        """It has a parent, and has yet to be told of another."""
        return self._former.get(station, NO_PARENT) != NO_PARENT and station not in self._issued_ms

    def homeless(self, stations: Iterable[int], is_alive: np.ndarray) -> set[int]:
        """Those of them that are owed a parent, and have none, or one that has failed."""
        return {s for s, former in self._pressing(stations) if former == NO_PARENT or not is_alive[former]}

    def displaced(self, stations: Iterable[int]) -> set[int]:
        """Those of them that are owed a parent, and whose way still ends at a lost gateway of a zone."""
        return {station for station, _ in self._pressing(self._displaced.intersection(stations))}

    @property
    def reminders(self) -> dict[int, Order]:
        return self._reminding(self._unreminded)

    def displace(self, lost_roots: Collection[int]) -> None:
        """Just before it follows the plan that does without them."""
        if self.parent and lost_roots:
            is_lost = np.isin(np.arange(len(self.parent)), list(lost_roots))
            self._displaced.update(np.flatnonzero(sums_to_root(np.array(self.parent), 1 * is_lost)).tolist())

    def follow(self, now_ms: int, plan: Plan, end_ms: int, spoke: np.ndarray) -> None:
        if plan.parent:
            self.mending_since_ms = now_ms if plan.parent != self.parent else self.mending_since_ms
            before, self.parent = self.parent or [NO_PARENT] * len(plan.parent), plan.parent
            for station in np.flatnonzero(np.array(before) != plan.parent).tolist():
                if station not in self._former or self.owed.get(station, Order()).parent is None:
                    self._former[station] = before[station]  # or else it never had that one
                self.repeat_parent(station)
            self._displaced &= self._former.keys()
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

    def on_unplaced(self, station: int) -> None:
        self._former[station] = NO_PARENT
        self.repeat_parent(station)
        if self.bands[station] is not None:
            self._owe(station, band=self.bands[station])

    def note_broken(self, station: int, neighbour: int) -> None:
        """A node that still tries a parent which it was told to leave has missed the order."""
        if self.parent and neighbour != self.parent[station]:
            is_doubted = station in self._assumed and self.parent[neighbour] != station
            if self._former.get(station) == neighbour:
                self._owe_parent(station)
            elif is_doubted:
                self._assumed.remove(station)
                self._unreminded.add(station)

    def repeat_parent(self, station: int) -> None:
        """No order that has been sent so far will do."""
        self._issued_ms.pop(station, None)
        self._owe_parent(station)

    def added_to(self, orders: Mapping[int, Order]) -> dict[int, Order]:
        """What is owed to their nodes goes along, except a parent, which must go down the tree."""
        return {
            s: o._replace(awake=self.owed[s].awake, band=self.owed[s].band) if s in self.owed else o
            for s, o in orders.items()
        }

    def note_sent(self, issued_ms: int, orders: Mapping[int, Order]) -> None:
        for station, order in orders.items():
            owed = self.owed.pop(station, Order())
            if order.parent is not None:
                self._unreminded.discard(station)
                self._issued_ms.setdefault(station, []).append(issued_ms)
            elif owed.parent is not None:
                self._owe_parent(station)
            if order.awake is False:
                self.dismissed_ms[station] = issued_ms
            if order.band is not None:
                self._subscriptions.give(station, issued_ms, order.band)
                self._banded_ms[station] = issued_ms

    def note_placed(self, issued_ms: int, stations: Iterable[int]) -> None:
        """They have had the dispatch of parents that was issued then, however late that is learnt."""
        for station in stations:
            if issued_ms in self._issued_ms.get(station, ()):
                del self._issued_ms[station]
                self._former.pop(station, None)
                self._assumed.discard(station)
                self._forgive_parent(station)

    def note_lost(self, orders: Mapping[int, Order]) -> None:
        for station, order in orders.items():
            if order.parent is not None and station in self._issued_ms:
                self._owe_parent(station)
            if order.band is not None:
                self._owe(station, band=self.bands[station])

    def _reminding(self, unreminded: Iterable[int]) -> dict[int, Order]:
        parent, stations = self.parent or [], self._deployment.stations
        placed = (station for station in sorted(unreminded) if parent[station] != NO_PARENT)
        return {station: Order(parent=stations[parent[station]].node) for station in placed}

    def _pressing(self, stations: Iterable[int]) -> Iterator[tuple[int, int]]:
        """With their former parents: those that are owed one, and have not been told again and again."""
        for station in self._former.keys() & stations:
            is_owed = station in self.owed and self.owed[station].parent is not None
            if is_owed and len(self._issued_ms.get(station, ())) < PRESSING_TRIES:
                yield station, self._former[station]

    def _owe_parent(self, station: int) -> None:
        if self.parent and self.parent[station] != NO_PARENT:
            self._owe(station, parent=self._deployment.stations[self.parent[station]].node)
        else:
            self._forgive_parent(station)

    def _forgive_parent(self, station: int) -> None:
        self._owe(station, parent=None)
        if self.owed[station] == Order():
            del self.owed[station]

    def _owe(self, station: int, **parts: object) -> None:
        self.owed[station] = self.owed.get(station, Order())._replace(**parts)  # type: ignore[arg-type]
