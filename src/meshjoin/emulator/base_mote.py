"""The base as the world sees it: a mote with a disk instead of flash, and an operator who gives it orders.

An order is kept until the store shows it. The operator also keeps a copy of the catalog, which takes in each
change before that is confirmed. Whenever the base starts, it is first given what its store lacks of that
copy, however that was lost, and then the orders.
"""

import sqlite3
from collections.abc import Callable
from contextlib import suppress
from itertools import dropwhile

from meshjoin.base.store import CatalogCopy
from meshjoin.deployment import Station
from meshjoin.emulator.agenda import Agenda
from meshjoin.emulator.backups import Backups
from meshjoin.emulator.energy import Batteries
from meshjoin.emulator.medium import Medium
from meshjoin.emulator.mote import Device, Mote
from meshjoin.emulator.orders import Confirmed, Order
from meshjoin.emulator.readers import unsettled
from meshjoin.emulator.run_folder import RunFolder
from meshjoin.scenario.model import Fault, Scenario
from meshjoin.serve.cursors import Cursors

BACK_UP_EVERY_MS = 1_000  # inside the 2 s by which a fault's edges may be out
IN_TRANSIT_MS = (
    1_000  # a report as new as this may have been sent, and not have arrived. Inside those 2 s too
)


class BaseMote(Mote):
    def __init__(
        self,
        station: Station,
        agenda: Agenda,
        medium: Medium,
        batteries: Batteries,
        folder: RunFolder,
        scenario: Scenario,
        note_outage: Callable[[Fault], None],
    ) -> None:
        super().__init__(station, None, agenda, medium, batteries, [])
        self.orders: list[Order] = []
        """Those that no store has been seen to hold."""
        self.confirmed = Confirmed()
        self.stored_ms = 0
        """The latest time that the store has been seen to hold, since a fault last spoilt it."""
        self._note_outage = note_outage
        self._ungiven: list[Order] = []  # to the base in its present life
        self._folder = folder
        self._backups = Backups(folder.store_path, scenario.longest_back_ms, durably=folder.can_be_resumed)
        self._deployment = scenario.deployment

    def start(self, device: Device) -> None:
        super().start(device)
        self._agenda.at(self._agenda.now_us + BACK_UP_EVERY_MS * 1000, self._back_up)

    def order(self, order: Order) -> None:
        self.orders.append(order)
        self._ungiven.append(order)
        if self.running:
            self._give_orders()

    def note_changes(self) -> CatalogCopy:
        """Returns what the store holds, but for tables that were known. On a full disk
        it may not open even for reading. It then counts as empty, which at worst repeats something."""
        stored = CatalogCopy()
        with suppress(sqlite3.OperationalError):
            stored = self._folder.archive().catalog(self.confirmed.tables_version)
        self.confirmed.note(stored)
        records = self.confirmed.records
        self.orders = list(dropwhile(lambda order: order.is_done(records), self.orders))
        return stored

    def release(self, kind: str) -> None:
        if kind == "wipe":
            self.confirmed.note_wipes_end(self._agenda.now_ms, Cursors.of_run(self._folder.path).has_readers)
        super().release(kind)

    def _spoil(self, fault: Fault) -> None:
        self.note_changes()
        if fault.kind == "wipe":
            with suppress(sqlite3.OperationalError):
                self._ask_the_readers(fault.start_ms - IN_TRANSIT_MS)
        self.stored_ms = 0
        self._folder.write_ahead()
        self._folder.insist(self._backups.update, fault.start_ms)
        if fault.kind == "wipe":
            self._folder.insist(self._backups.wipe, fault.start_ms)
        else:
            self._folder.insist(self._backups.roll_back, fault.start_ms, fault.back_ms)

    def _ask_the_readers(self, by_ms: int) -> None:
        """As the store is wiped."""
        archive, cursors = self._folder.archive(), Cursors.of_run(self._folder.path)
        lacked = unsettled(archive, cursors, self._deployment, by_ms)
        self.confirmed.note_wipe(dict(archive.last_windows(by_ms)), lacked)

    def _note_loss_by_hand(self) -> None:
        """A store that has gone back of itself was deleted, or replaced by a backup. That is a rollback."""
        with suppress(sqlite3.OperationalError):
            if (written_ms := self._folder.archive().written_ms()) < self.stored_ms:
                at_ms, self.stored_ms = self._agenda.now_ms - 2, written_ms  # over, so it never strikes
                self._note_outage(Fault(at_ms, at_ms + 1, "rollback", (self.node,), at_ms - written_ms))

    def _boot(self) -> None:
        self._note_loss_by_hand()
        lacking = self.confirmed.lacking_in(self.note_changes())
        self._ungiven = list(self.orders)
        super()._boot()
        if lacking:
            self.device.call("restore", self._agenda.now_ms, *lacking)

    def _catch_up(self) -> None:
        self._give_orders()
        super()._catch_up()

    def _give_orders(self) -> None:
        orders, self._ungiven = self._ungiven, []
        for order in orders:
            self.device.call(order.action, self._agenda.now_ms, *order.arguments)

    def _back_up(self) -> None:
        if not self.powered or self.device.come_to_rest():
            if self._folder.insist(self._backups.update, self._agenda.now_ms):
                with suppress(sqlite3.OperationalError):
                    self.stored_ms = max(self.stored_ms, self._folder.archive().written_ms())
            if self.running and self.orders:
                self.note_changes()
        self._agenda.at(self._agenda.now_us + BACK_UP_EVERY_MS * 1000, self._back_up)
