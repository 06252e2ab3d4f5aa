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
        self.repairing_since_ms = 0
        self._deployment, self._subscriptions = deployment, subscriptions
        self._idle_rounds = np.zeros(size, int)
        # These two are by index, and last until its order of a parent is answered.
        self._former: dict[int, int] = {}  # the parent that it is to leave
        self._issued_ms: dict[int, list[int]] = {}  # of each try
        self._displaced: set[int] = set()
        self._banded_ms = np.full(size, -1)
        self.dismissed_ms = np.full(size, -1)  # when it was last told to sleep
        self._unreminded = set(range(1, size)) if parent else set()
        self._assumed = set(self._unreminded)  # only the store speaks for their parents
        self.unguided: set[int] = set()
        """They have their parents from a life whose store is lost, and have not complained of them."""

    def state(self, now_ms: int) -> tuple[int, list[int]]:
        """The nodes that may not have their `parent`."""
        return now_ms, sorted({*self._unreminded, *self._issued_ms, *self.repairs})

    def resume(self, now_ms: int, state: Any) -> None:
        if state and now_ms - state[0] < FRESH_MS:
            self._unreminded.intersection_update(state[1])

    @property
    def repairs(self) -> dict[int, Order]:
        """Those of the orders owed that change the tree."""
        return {index: order for index, order in self.owed.items() if order.parent is not None}

    def parents_due(self, now_ms: int, among: Set[int] | None = None) -> dict[int, Order]:
        """With the reminders. An order that stays unanswered is repeated ever more rarely."""
        among = self._unreminded | self.owed.keys() if among is None else among
        owed = ((index, self.owed[index]) for index in self.owed.keys() & among)
        due = self._reminding(self._unreminded & among) | {s: o for s, o in owed if o.parent is not None}
        for index in due.keys() & self._issued_ms.keys():
            tries = self._issued_ms[index]
            if now_ms - tries[-1] < min(len(tries) - PRESSING_TRIES + 1, MOST_RESTS) * REST_MS:
                del due[index]
        return due

    def is_newly_moved(self, index: int) -> bool:
        """It has a parent, and has yet to be told of another."""
        return self._former.get(index, NO_PARENT) != NO_PARENT and index not in self._issued_ms

    def homeless(self, indexes: Iterable[int], is_alive: np.ndarray) -> set[int]:
        """Those of them that are owed a parent, and have none, or one that has failed."""
        return {s for s, former in self._pressing(indexes) if former == NO_PARENT or not is_alive[former]}

    def displaced(self, indexes: Iterable[int]) -> set[int]:
        """Those of them that are owed a parent, and whose way still ends at a lost gateway of a zone. With a
        lost tree it is any that is owed one, since only those in need are."""
        among = indexes if self.unguided else self._displaced.intersection(indexes)
        return {index for index, _ in self._pressing(among)}

    @property
    def reminders(self) -> dict[int, Order]:
        return self._reminding(self._unreminded)

    def displace(self, lost_roots: Collection[int]) -> None:
        """Just before it follows the plan that does without them."""
        if self.parent and lost_roots:
            is_lost = np.isin(np.arange(len(self.parent)), list(lost_roots))
            self._displaced.update(np.flatnonzero(sums_to_root(np.array(self.parent), 1 * is_lost)).tolist())

    def follow(self, now_ms: int, plan: Plan, end_ms: int, spoke: np.ndarray, is_guess: bool = False) -> None:
        """A tree that `is_guess` is poorer than the nodes' own, so only those in need are given it."""
        if plan.parent:
            if is_guess and not self.parent:
                self.unguided = set(range(len(plan.parent))) - self._former.keys()
            self.repairing_since_ms = now_ms if plan.parent != self.parent else self.repairing_since_ms
            before, self.parent = self.parent or [NO_PARENT] * len(plan.parent), plan.parent
            moved = set(np.flatnonzero(np.array(before) != plan.parent).tolist())
            if not is_guess:
                moved, self.unguided = moved | self.unguided, set()
            for index in sorted(moved - self.unguided):
                if index not in self._former or self.owed.get(index, Order()).parent is None:
                    self._former[index] = before[index]  # or else it never had that one
                self.repeat_parent(index)
            self._displaced &= self._former.keys()
        for index, band in enumerate(plan.bands or ()):
            is_overdue = (
                spoke[index] and self._banded_ms[index] < end_ms and not self._subscriptions.is_settled(index)
            )
            if band is not None and (band != (self.bands[index] or ()) or is_overdue):
                self.bands[index] = band
                self._owe(index, band=band)

    def wake_and_sleep(
        self, needed: np.ndarray, spoke_ms: np.ndarray, leads: np.ndarray, end_ms: int, round_ms: int
    ) -> None:
        """Once a round. `needed` are the followers that some lead or band needs awake."""
        spoke = spoke_ms >= end_ms
        is_only_late = (spoke_ms >= end_ms - round_ms) & (self.dismissed_ms < end_ms - 3 * round_ms)
        self._idle_rounds = np.where(spoke & ~needed & ~leads, self._idle_rounds + 1, 0)
        for index in np.flatnonzero(needed & ~spoke & ~is_only_late & ~leads).tolist():
            self._owe(index, awake=True)
        idle = np.flatnonzero(self._idle_rounds >= IDLE_ROUNDS)
        if len(idle) >= SLEEPERS or self._idle_rounds.max() >= MOST_IDLE_ROUNDS:
            self._idle_rounds[idle] = -1
            for index in idle.tolist():
                self._owe(index, awake=False)

    def on_unplaced(self, index: int) -> None:
        self._former[index] = NO_PARENT
        self.unguided.discard(index)
        self.repeat_parent(index)
        if self.bands[index] is not None:
            self._owe(index, band=self.bands[index])

    def note_broken(self, index: int, neighbour: int) -> None:
        """A node that still tries a parent which it was told to leave has missed the order."""
        if self.parent and index not in self.unguided and neighbour != self.parent[index]:
            is_doubted = index in self._assumed and self.parent[neighbour] != index
            if self._former.get(index) == neighbour:
                self._owe_parent(index)
            elif is_doubted:
                self._assumed.remove(index)
                self._unreminded.add(index)

    def repeat_parent(self, index: int) -> None:
        """No order that has been sent so far will do."""
        self._issued_ms.pop(index, None)
        self._owe_parent(index)

    def added_to(self, orders: Mapping[int, Order]) -> dict[int, Order]:
        """What is owed to their nodes goes along, except a parent, which must go down the tree."""
        return {
            s: o._replace(awake=self.owed[s].awake, band=self.owed[s].band) if s in self.owed else o
            for s, o in orders.items()
        }

    def note_sent(self, issued_ms: int, orders: Mapping[int, Order]) -> None:
        for index, order in orders.items():
            owed = self.owed.pop(index, Order())
            if order.parent is not None:
                self._unreminded.discard(index)
                self._issued_ms.setdefault(index, []).append(issued_ms)
            elif owed.parent is not None:
                self._owe_parent(index)
            if order.awake is False:
                self.dismissed_ms[index] = issued_ms
            if order.band is not None:
                self._subscriptions.give(index, issued_ms, order.band)
                self._banded_ms[index] = issued_ms

    def note_placed(self, issued_ms: int, indexes: Iterable[int]) -> None:
        """They have had the dispatch of parents that was issued then, however late that is learnt."""
        for index in indexes:
            if issued_ms in self._issued_ms.get(index, ()):
                del self._issued_ms[index]
                self._former.pop(index, None)
                self._assumed.discard(index)
                self._forgive_parent(index)

    def note_lost(self, orders: Mapping[int, Order]) -> None:
        for index, order in orders.items():
            if order.parent is not None and index in self._issued_ms:
                self._owe_parent(index)
            if order.band is not None:
                self._owe(index, band=self.bands[index])

    def _reminding(self, unreminded: Iterable[int]) -> dict[int, Order]:
        parent, stations = self.parent or [], self._deployment.stations
        placed = (index for index in sorted(unreminded) if parent[index] != NO_PARENT)
        return {index: Order(parent=stations[parent[index]].node) for index in placed}

    def _pressing(self, indexes: Iterable[int]) -> Iterator[tuple[int, int]]:
        """With their former parents: those that are owed one, and have not been told again and again."""
        for index in self._former.keys() & indexes:
            is_owed = index in self.owed and self.owed[index].parent is not None
            if is_owed and len(self._issued_ms.get(index, ())) < PRESSING_TRIES:
                yield index, self._former[index]

    def _owe_parent(self, index: int) -> None:
        if self.parent and self.parent[index] != NO_PARENT:
            self._owe(index, parent=self._deployment.stations[self.parent[index]].node)
        else:
            self._forgive_parent(index)

    def _forgive_parent(self, index: int) -> None:
        self._owe(index, parent=None)
        if self.owed[index] == Order():
            del self.owed[index]

    def _owe(self, index: int, **parts: object) -> None:
        self.owed[index] = self.owed.get(index, Order())._replace(**parts)  # type: ignore[arg-type]
