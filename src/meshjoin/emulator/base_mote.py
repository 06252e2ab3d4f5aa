"""The base as the world sees it: a mote with a disk instead of flash, and an operator who gives it orders.

Orders wait while the base is down. When its store is wiped or rolled back, the operator repeats what it
has lost. That is found by comparing the store's queries before and after, so it makes no difference
whether a query came from the scenario or through the API.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple, Protocol

from meshjoin.deployment import Station
from meshjoin.emulator.agenda import Agenda
from meshjoin.emulator.backups import Backups
from meshjoin.emulator.energy import Batteries
from meshjoin.emulator.medium import Medium
from meshjoin.emulator.mote import Device, Mote
from meshjoin.emulator.run_folder import RunFolder

BACK_UP_EVERY_MS = 1_000  # inside the 2 s by which a fault's edges may be out


class Order(NamedTuple):
    """To submit the query `name`, or with no `sql` to drop it."""

    name: str
    sql: str | None
    first_tried_ms: int


class Submission(Protocol):
    """What the base's archive tells of a query."""

    name: str
    sql: str
    submitted_ms: int
    dropped_ms: int | None


class BaseMote(Mote):
    def __init__(
        self, station: Station, agenda: Agenda, medium: Medium, batteries: Batteries, folder: RunFolder
    ) -> None:
        super().__init__(station, None, agenda, medium, batteries, [])
        self.waiting: list[Order] = []
        self._folder = folder
        self._backups = Backups(folder.store_path)

    def start(self, device: Device) -> None:
        super().start(device)
        self._agenda.at(self._agenda.now_us + BACK_UP_EVERY_MS * 1000, self._back_up)

    def order(self, order: Order) -> None:
        if not self.running:
            self.waiting.append(order)
        elif order.sql is None:
            self.device.call("drop", self._agenda.now_ms, order.name, order.first_tried_ms)
        else:
            self.device.call("submit", self._agenda.now_ms, order.sql, order.first_tried_ms)

    def release(self, kind: str) -> None:
        if kind == "wipe":
            self.waiting = list(_as_new(self.waiting, self._agenda.now_ms))
        super().release(kind)

    def _spoil(self, kind: str) -> None:
        now_ms, before = self._agenda.now_ms, self._folder.archive().queries()
        self._backups.update(now_ms)
        {"wipe": self._backups.wipe, "rollback": self._backups.roll_back}[kind](now_ms)
        self.waiting[:0] = _lost(before, self._folder.archive().queries())

    def _catch_up(self) -> None:
        orders, self.waiting = self.waiting, []
        for order in orders:
            self.order(order)
        super()._catch_up()

    def _back_up(self) -> None:
        if self.device.come_to_rest():
            self._backups.update(self._agenda.now_ms)
        self._agenda.at(self._agenda.now_us + BACK_UP_EVERY_MS * 1000, self._back_up)


def _lost(before: Sequence[Submission], after: Sequence[Submission]) -> Iterator[Order]:
    dropped_ms = {(query.sql, query.submitted_ms): query.dropped_ms for query in after}
    for query in before:
        if (key := (query.sql, query.submitted_ms)) not in dropped_ms:
            yield Order(query.name, query.sql, query.submitted_ms)
        if query.dropped_ms is not None and query.dropped_ms != dropped_ms.get(key):
            yield Order(query.name, None, query.dropped_ms)


def _as_new(orders: Sequence[Order], now_ms: int) -> Iterator[Order]:
    """An empty store owes nothing of the past, so it never hears of a query that has been dropped."""
    for place, order in enumerate(orders):
        drops = (later for later in orders[place:] if later.sql is None and later.name == order.name)
        if not any(drop.first_tried_ms <= now_ms for drop in drops):
            yield order._replace(first_tried_ms=max(order.first_tried_ms, now_ms))
