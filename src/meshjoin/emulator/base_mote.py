"""The base as the world sees it: a mote with a disk instead of flash, and an operator who gives it orders.

An order is kept until the base has answered it, and before a wipe or a rollback all the orders behind
the store's queries and lookup tables are taken up again, those that came through the API too. Whenever the
base returns, it is given the ones that its store does not show.
"""

from meshjoin.deployment import Station
from meshjoin.emulator.agenda import Agenda
from meshjoin.emulator.backups import Backups
from meshjoin.emulator.energy import Batteries
from meshjoin.emulator.medium import Medium
from meshjoin.emulator.mote import Device, Mote
from meshjoin.emulator.orders import Order, as_new, orders_behind, without
from meshjoin.emulator.run_folder import RunFolder
from meshjoin.scenario.model import Fault

BACK_UP_EVERY_MS = 1_000  # inside the 2 s by which a fault's edges may be out


class BaseMote(Mote):
    def __init__(
        self,
        station: Station,
        agenda: Agenda,
        medium: Medium,
        batteries: Batteries,
        folder: RunFolder,
        history_ms: int,
    ) -> None:
        super().__init__(station, None, agenda, medium, batteries, [])
        self.orders: list[Order] = []
        """Those that the base may not have carried out, or may have lost."""
        self._folder = folder
        self._backups = Backups(folder.store_path, history_ms)

    def start(self, device: Device) -> None:
        super().start(device)
        self._agenda.at(self._agenda.now_us + BACK_UP_EVERY_MS * 1000, self._back_up)

    def order(self, order: Order) -> None:
        self.orders.append(order)
        if self.running:
            self._give(order)

    def release(self, kind: str) -> None:
        if kind == "wipe":
            self.orders = list(as_new(self.orders, self._agenda.now_ms))
        if self.orders and not self.running:
            self.orders = list(without(self.orders, self._stored_orders()))
        super().release(kind)

    def _spoil(self, fault: Fault) -> None:
        stored = self._stored_orders()
        self.orders = [*stored, *without(self.orders, stored)]
        self._folder.write_ahead()
        self._folder.insist(self._backups.update, fault.start_ms)
        if fault.kind == "wipe":
            self._folder.insist(self._backups.wipe, fault.start_ms)
        else:
            self._folder.insist(self._backups.roll_back, fault.start_ms, fault.back_ms)

    def _catch_up(self) -> None:
        for order in self.orders:
            self._give(order)
        super()._catch_up()

    def _give(self, order: Order) -> None:
        self.device.call(order.action, self._agenda.now_ms, *order.arguments)

    def _stored_orders(self) -> list[Order]:
        archive = self._folder.archive()
        return list(orders_behind(archive.queries(), archive.table_versions()))

    def _back_up(self) -> None:
        if not self.powered or self.device.come_to_rest():
            self._folder.insist(self._backups.update, self._agenda.now_ms)
            if self.running:
                self.orders = []
        self._agenda.at(self._agenda.now_us + BACK_UP_EVERY_MS * 1000, self._back_up)
