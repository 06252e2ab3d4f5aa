"""The base as the world sees it: a mote with a disk instead of flash, and an operator who gives it orders.

An order is kept until the store shows it. The operator also keeps a copy of the catalog, which takes in each
change before that is confirmed, and within a second each that the base makes of itself. Whenever the base
starts, it is first given what its store lacks of that copy, however that was lost, and then the orders.
Of the reports that a wipe takes, the operator knows only the window of each query's last.
"""

import sqlite3
from collections.abc import Callable
from contextlib import AbstractContextManager, closing, suppress
from itertools import dropwhile
from typing import Any

from meshjoin.alarms.told import endings, last_told
from meshjoin.base.catalog.batch import LEAST_BATCH
from meshjoin.base.catalog.fleet import FLEET
from meshjoin.base.results.epochs import Epochs
from meshjoin.deployment import Station
from meshjoin.emulator.agenda import Agenda
from meshjoin.emulator.backups import BACK_UP_EVERY_MS, Backups
from meshjoin.emulator.energy import Batteries
from meshjoin.emulator.losses import Losses, Progress, ends_of, key_of
from meshjoin.emulator.medium import Medium, Transceiver
from meshjoin.emulator.mote import Device, Mote
from meshjoin.emulator.orders import Confirmed, Order
from meshjoin.emulator.run_folder import RunFolder
from meshjoin.scenario.model import Fault, Scenario
from meshjoin.store.errors import UnreadableStore
from meshjoin.store.store import NUMBERS_PER_MS, CatalogCopy, Store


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
        self.losses = Losses()
        self.planned_losses = {key_of(fault) for fault in scenario.faults if station.node in fault.nodes}
        self.number_now: Callable[[], int] = lambda: 0
        """In a resumed run, the clock that the base takes its numbers from."""
        self.judged: Progress = (0, 0)
        """Of the store, when it was last looked at for a restore."""
        self._note_outage = note_outage
        self._ungiven: list[Order] = []  # to the base in its present life
        self._folder = folder
        self._backups = Backups(folder.store_path, scenario.longest_back_ms, durably=folder.can_be_resumed)
        self._last_report = 0  # that the store has been seen to hold

    def start(self, device: Device) -> None:
        super().start(device)
        self._agenda.at(self._agenda.now_us + BACK_UP_EVERY_MS * 1000, self._back_up)

    def give_up_radio(self) -> None:
        self._radio = Transceiver(self.node, {})

    def expect(self, texts: list[str]) -> None:
        if self.running and len(texts) >= LEAST_BATCH:
            self.device.call("expect", self._agenda.now_ms, *texts)

    def order(self, order: Order) -> None:
        self.orders.append(order)
        self._ungiven.append(order)
        if self.running:
            self._give_orders()

    def note_changes(self) -> CatalogCopy:
        """Returns what the store holds, but for tables that were known. One that cannot be read counts
        as empty, which at worst repeats something."""
        stored = CatalogCopy()
        with self._unless_unreadable():
            stored = self._own_archive().catalog(self.confirmed.tables_version)
            self._note_progress()
        self.confirmed.note(stored)
        records = self.confirmed.records
        self.orders = list(dropwhile(lambda order: order.is_done(records), self.orders))
        return stored

    def recover(self, is_thorough: bool = False) -> None:
        """Rebuilds a copy of the store that has been lost. Call it while the base is down, before the store
        is believed."""
        folder = self._folder
        folder.insist(folder.archive().recover, b"", folder.can_be_resumed, is_thorough)

    def note_restore(self, at_ms: int) -> None:
        """Records a rollback, if neither copy of the store is as it was left. The base must be down.

        That it has begun is logged first, and all else in one later entry. Until then any step may recur."""
        archive, losses = self._folder.insist(self._own_archive), self.losses
        self.judged = found = self._folder.insist(archive.progress)
        if not losses.is_restore(found):
            return
        losses.is_restoring = True
        self._folder.write_ahead()
        self._folder.insist(self._backups.begin_anew)
        self.confirmed.undo_wipes_after(self._folder.insist(archive.catalog, self.confirmed.tables_version))
        restore = Fault(at_ms, at_ms + 1, "rollback", (self.node,), max(at_ms - found[0], 1))
        losses.note_struck(restore, found)
        losses.restored_ms.append(at_ms)
        self._note_outage(restore)
        losses.is_restoring = False

    def put_back_catalog(self) -> None:
        """Gives the store the confirmed changes that it lacks, as the run ends. The base may not have run
        since a loss."""
        if self.losses.spoilt and (lacking := self.confirmed.lacking_in(self.note_changes())):
            self._folder.insist(self._write_store, lambda store: store.restore(None, lacking))

    def facts_of_wipes(self) -> dict[str, Any]:
        """For run.json."""
        wipe = self.confirmed.wipe
        facts: dict[str, Any] = {"reported_at_wipe": list(wipe.reported_ms.items())} if wipe.ended_ms else {}
        if self.losses.spoilt:
            facts["epochs"] = self._folder.insist(self._announced)
        return facts | ({"outlived_wipe": sorted(wipe.outliving)} if wipe.outliving else {})

    def release(self, kind: str) -> None:
        if kind == "wipe" and not self.losses.is_restored_since_wipe:
            self.confirmed.note_wipes_end(self._agenda.now_ms)
        super().release(kind)

    def _spoil(self, fault: Fault) -> None:
        """Wipes the store or rolls it back. That is done only once, though a run resumes inside the fault: by
        then a backup may be in the store's place."""
        self.recover(is_thorough=self._folder.can_be_resumed)
        if not self.losses.has_struck(fault):
            self.note_restore(self._agenda.now_ms - 2)
            self.note_changes()
            if fault.kind == "wipe":
                with suppress(sqlite3.OperationalError):
                    self.confirmed.add(CatalogCopy(reported_ms=self._folder.archive().last_windows()))
            self.losses.note_struck(fault, (0, 0))
            self._folder.write_ahead()
        elif any(self._folder.insist(self._folder.archive().progress)):
            return
        self._folder.insist(self._backups.update, fault.start_ms)
        if fault.kind == "wipe":
            self._folder.insist(self._backups.wipe, fault.start_ms)
        else:
            back_ms = self._folder.insist(self._backups.roll_back, fault.start_ms, fault.back_ms)
            if back_ms < fault.back_ms:
                self.losses.shortened_ms.append((fault.start_ms, back_ms))
        self.losses.seen = self._folder.insist(self._folder.archive().progress)
        self._folder.write_ahead()

    @property
    def _given_out(self) -> int:
        """No report has had a higher number, and every later one will."""
        return max(self._agenda.now_ms * NUMBERS_PER_MS, self.number_now())

    def _write_store(self, write: Callable[[Store], None]) -> None:
        """Opens the store for one write. The base must be down."""
        folder = self._folder
        arguments = folder.store_path, folder.can_be_resumed, 0, folder.kept_key(), self._given_out
        with closing(Store(*arguments)) as store:
            write(store)

    def _unless_unreadable(self) -> AbstractContextManager[None]:
        """On a full disk it may not open even for reading. And a running base may be about to rebuild it."""
        return suppress(sqlite3.OperationalError, *[UnreadableStore] * self.powered)

    def _epoch_began_ms(self) -> int:
        with (archive := self._folder.archive()).visit() as has_store:
            return max((epoch.began_ms for epoch in archive.epochs()), default=0) if has_store else 0

    def _announced(self) -> list[dict[str, Any]]:
        with (archive := self._folder.archive()).visit() as has_store:
            times_of = Epochs(archive).resumes_ms_by_query
            return [
                {"number": each.number, "began_ms": each.began_ms, "resumes_ms_by_query": times_of(each)}
                for each in (archive.epochs() if has_store else ())
            ]

    def _own_archive(self) -> Any:
        """Nothing may be taken from the store of another run, or of a copy. Raises UnreadableStore."""
        archive = self._folder.archive()
        archive.require_own(self._folder.kept_key())
        archive.require_leg(ends_of(self.losses.legs))
        return archive

    def _note_progress(self) -> None:
        archive, losses = self._folder.archive(), self.losses
        last = archive.last_report(self._given_out + NUMBERS_PER_MS) if self._folder.can_be_resumed else 0
        losses.seen = max(losses.seen, archive.progress())
        if last != self._last_report:
            self._last_report, losses.reported_ms = last, losses.seen[0]

    def _note_told(self) -> None:
        """From time to time, as a gateway's journal gets them."""
        after = max(self.confirmed.told, default=0)
        with (archive := self._folder.archive()).visit() as has_store:  # which leaves nothing open
            news = has_store and archive.read(lambda db: [*endings(db, last_told(db, after), after).items()])
        if news:
            self.confirmed.add(CatalogCopy(told=news))

    def _boot(self) -> None:
        self.recover()
        self.note_restore(self._agenda.now_ms - 2)  # so that it is over
        lacking = self.confirmed.lacking_in(self.note_changes())
        if (copy := lacking) and any(name == FLEET for _, name, *_ in copy.tables):
            # A base is built for the fleet that its store holds.
            self._folder.insist(self._write_store, lambda store: store.restore(None, copy))
        if self.losses.spoilt and self.confirmed.told:
            lacking = (lacking or CatalogCopy())._replace(told=[*self.confirmed.told.items()])
        self._ungiven = list(self.orders)
        super()._boot()
        if lacking:
            self.device.call("restore", self._agenda.now_ms, *lacking)
        if self.losses.spoilt and self._folder.insist(self._epoch_began_ms) < self.losses.last_ms:
            self.device.call("begin_epoch", self._agenda.now_ms)

    def _catch_up(self) -> None:
        self._give_orders()
        super()._catch_up()

    def _give_orders(self) -> None:
        orders, self._ungiven = self._ungiven, []
        for order in orders:
            self.device.call(order.action, self._agenda.now_ms, *order.arguments)

    def _is_store_current(self) -> bool:
        return self._folder.archive().progress() >= self.losses.seen

    def _back_up(self) -> None:
        if not self.powered or self.device.come_to_rest():
            with suppress(
                sqlite3.OperationalError, UnreadableStore, FileNotFoundError
            ):  # until it is rebuilt
                if self._folder.insist(self._backups.update, self._agenda.now_ms, self._is_store_current):
                    self._note_progress()
                    self._note_told()
            if self.running and (self.orders or self.losses.seen[1] > self.confirmed.version):
                self.note_changes()
        self._agenda.at(self._agenda.now_us + BACK_UP_EVERY_MS * 1000, self._back_up)
