"""The base as the world sees it: a mote with a disk instead of flash, and an operator who gives it orders.

An order is kept until the base has answered it, and before a wipe or a rollback all the orders behind
the store's queries are taken up again, those that came through the API too. Whenever the base returns, it
is given the ones that its store does not show.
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
        self.orders: list[Order] = []
        """Those that the base may not have carried out, or may have lost."""
        self._folder = folder
        self._backups = Backups(folder.store_path)

    def start(self, device: Device) -> None:
        super().start(device)
        self._agenda.at(self._agenda.now_us + BACK_UP_EVERY_MS * 1000, self._back_up)

    def order(self, order: Order) -> None:
        self.orders.append(order)
        if self.running:
            self._give(order)

    def release(self, kind: str) -> None:
        if kind == "wipe":
            self.orders = list(_as_new(self.orders, self._agenda.now_ms))
        if self.orders and not self.running:
            held = set(_orders_behind(self._folder.archive().queries()))
            self.orders = [order for order in dict.fromkeys(self.orders) if order not in held]
        super().release(kind)

    def _spoil(self, kind: str, at_ms: int) -> None:
        self.orders[:0] = _orders_behind(self._folder.archive().queries())
        self._folder.write_ahead()
        self._backups.update(at_ms)
        {"wipe": self._backups.wipe, "rollback": self._backups.roll_back}[kind](at_ms)

    def _catch_up(self) -> None:
        for order in self.orders:
            self._give(order)
        super()._catch_up()

    def _give(self, order: Order) -> None:
        method, text = ("drop", order.name) if order.sql is None else ("submit", order.sql)
        self.device.call(method, self._agenda.now_ms, text, order.first_tried_ms)

    def _back_up(self) -> None:
        if not self.powered or self.device.come_to_rest():
            self._backups.update(self._agenda.now_ms)
            if self.running:
                self.orders = []
        self._agenda.at(self._agenda.now_us + BACK_UP_EVERY_MS * 1000, self._back_up)


def _orders_behind(queries: Sequence[Submission]) -> Iterator[Order]:
    for query in queries:
        yield Order(query.name, query.sql, query.submitted_ms)
        if query.dropped_ms is not None:
            yield Order(query.name, None, query.dropped_ms)


def _as_new(orders: Sequence[Order], now_ms: int) -> Iterator[Order]:
    """An empty store owes nothing of the past, so it never hears of a query that has been dropped."""
    for place, order in enumerate(orders):
        drops = (later for later in orders[place:] if later.sql is None and later.name == order.name)
        if not any(drop.first_tried_ms <= now_ms for drop in drops):
            yield order._replace(first_tried_ms=max(order.first_tried_ms, now_ms))
