"""The plan as each node is meant to hold it, and which nodes have yet to be told.

Every part of an order states a whole value, never a change, so any may be sent again at any time.
The plan is saved before it is sent: a base that restarts must know every band that a source may hold.
A doubted store (see `heartbeat`) may not know them all. Its watches are then replaced, and serials start from
the time of the base's boot, which no earlier life has reached.
"""

import numpy as np

from meshjoin.base.store import Store, StoreError
from meshjoin.base.watches import Watches
from meshjoin.deployment import Deployment
from meshjoin.node.pools import Budget
from meshjoin.planner.bounds import Bands
from meshjoin.planner.mesh import NO_PARENT
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.messages import ISSUE_STEP_MS, Address, DutyPart, Hello, Order, Place, Watch

DUTY_PART_BYTES = 150


class Rollout:
    def __init__(self, deployment: Deployment, store: Store, is_store_doubted: bool, now_ms: int) -> None:
        self.is_store_doubted = is_store_doubted
        self._deployment = deployment
        self._store = store
        size, saved = len(deployment.stations), store.state("plan") or {}
        self.hellos = {
            station: Hello(node, placed, surveyed, tuple(map(tuple, heard)))
            for station, (node, placed, surveyed, heard) in store.state("hellos") or ()
        }
        self.round_ms: int = saved.get("round_ms", Cadence.of(deployment.settings).short_round_ms)
        self.slots: list[int] = saved.get("slots", [])
        self.station_of = {slot: station for station, slot in enumerate(self.slots)}
        self.parent: list[int] = saved.get("parent", [NO_PARENT] * size)
        self.bands: Bands = [
            b if b is None else tuple(map(tuple, b)) for b in saved.get("bands", [None] * size)
        ]
        self.watches = [Watches(state) for state in saved.get("watches", [()] * size)]
        self.watch_sent_ms = np.zeros(size, int)
        self.serial: int = saved.get("serial", 0)  # for cells and duties: never used twice
        # Cells do not outlive the base, so whoever had a duty needs another, if only an empty one.
        self.duties: dict[int, tuple[int, bytes]] = {
            station: (0, b"") for station in saved.get("on_duty", ())
        }
        self.uninstalled: set[int] = set()
        self.strangers: set[int] = set()  # they have been placed, and not yet been asked for their hello
        self.unproven = set(range(size))  # they have not been seen to know their slots
        self._places_due = set(saved.get("places_due", ()))
        self._slots_due = set(self._places_due)  # those of them that may not know their slot
        self._rebooted = set(saved.get("rebooted", ()))  # since the survey: they have forgotten their hello
        self._watches_due = set(saved.get("watches_due", ()))
        self._waking: set[int] = set()  # silent until their watch is sent
        self._next_part: dict[int, int] = {}
        reassembly_bytes = Budget.of(deployment.settings.hardware.ram_bytes).reassembly_bytes
        self._part_bytes = min(DUTY_PART_BYTES, reassembly_bytes // 2)
        self._unsaved = self._unsaved_hellos = False
        if is_store_doubted:
            self.serial = max(self.serial, now_ms)
            self.watches = [Watches(first_serial=now_ms // ISSUE_STEP_MS) for _ in range(size)]
            for watches, band in zip(self.watches, self.bands, strict=True):
                if band is not None:
                    watches.give(now_ms, band)  # sent once the source is heard from

    @property
    def commissioned(self) -> bool:
        return bool(self.slots)

    @property
    def owed(self) -> set[int]:
        """The stations that have something to be told."""
        return self._places_due | self._watches_due | self._next_part.keys()

    @property
    def watching(self) -> np.ndarray:
        """The sources that have been told to speak each round."""
        watching = np.array([band is not None for band in self.bands])
        watching[list(self._waking)] = False
        return watching

    def next_serial(self) -> int:
        self.serial, self._unsaved = self.serial + 1, True
        return self.serial

    def commission(self, slots: list[int]) -> None:
        self.slots, self.station_of = slots, {slot: station for station, slot in enumerate(slots)}
        self._slots_due = set(range(len(slots)))

    def add_hello(self, station: int, hello: Hello) -> bool:
        """True if it tells us something new about the links."""
        known = self.hellos.get(station)
        if not hello.surveyed and station not in self._rebooted:
            self._rebooted.add(station)
            self._unsaved = True
        if not hello.neighbours or (known and known.surveyed and not hello.surveyed):
            return False
        self.hellos[station], self._unsaved_hellos = hello, True
        return known is None or known.neighbours != hello.neighbours

    def has_short_addresses(self, station: int) -> bool:
        return station in self.hellos and station not in self._rebooted

    def address(self, station: int, neighbour: int) -> Address:
        """By which `station` knows `neighbour`."""
        node = self._deployment.stations[neighbour].node
        listed = sorted(dict(self.hellos[station].neighbours)) if self.has_short_addresses(station) else []
        return ~listed.index(node) if node in listed else node

    def set_parents(self, parent: list[int]) -> None:
        moved = {
            station
            for station, (old, new) in enumerate(zip(self.parent, parent, strict=True))
            if new not in (old, NO_PARENT)
        }
        self._places_due |= moved
        self.parent, self._unsaved = parent, self._unsaved or bool(moved)

    def set_bands(self, now_ms: int, bands: Bands, round_ms: int) -> None:
        for station, band in enumerate(bands):
            if band != self.bands[station] or (band is not None and round_ms != self.round_ms):
                if self.bands[station] is None:
                    self._waking.add(station)
                self.bands[station] = None if band is None else self.watches[station].give(now_ms, band)
                self._watches_due.add(station)
                self._unsaved = True
        self.round_ms, self._unsaved = round_ms, self._unsaved or round_ms != self.round_ms

    def set_duty(self, station: int, duty: bytes) -> None:
        if self.duties.get(station, (0, b""))[1] != duty:
            self.duties[station] = (self.next_serial(), duty)
            self.repeat_duty(station)

    def installed(self, station: int, version: int) -> None:
        if station in self.duties and self.duties[station][0] == version:
            self.uninstalled.discard(station)
            self._next_part.pop(station, None)

    def repeat_place(self, station: int) -> None:
        self._places_due.add(station)
        self._slots_due.add(station)

    def repeat_watch(self, station: int) -> None:
        self._watches_due.add(station)

    def repeat_duty(self, station: int) -> None:
        if self.duties.get(station, (0, b""))[0]:
            self.uninstalled.add(station)
            self._next_part.setdefault(station, 0)

    def repeat(self, station: int, order: Order) -> None:
        """That order has probably not arrived."""
        if order.place:
            self.repeat_place(station)
        if order.watch:
            self.repeat_watch(station)
        if order.duty:
            self._next_part[station] = min(order.duty.number, self._next_part.get(station, order.duty.number))

    def take_order(self, now_ms: int, station: int, is_calm: bool) -> Order:
        """All that this station is owed, but only one part of a duty. Duties and the hellos that the base
        lacks are bulky, so they wait until the air `is_calm`."""
        place = watch = duty = None
        is_due = station in self._places_due or (is_calm and station in self.strangers)
        if is_due and self.parent[station] != NO_PARENT:
            is_stranger = station not in self.hellos
            place = Place(self.address(station, self.parent[station]))
            if station in self._slots_due or is_stranger:
                place = place._replace(slot=self.slots[station], introduce=is_stranger and is_calm)
            (self.strangers.add if is_stranger and not is_calm else self.strangers.discard)(station)
            self._slots_due.discard(station)
        if station in self._watches_due:
            band, self.watch_sent_ms[station] = self.bands[station], now_ms
            watch = Watch(None) if band is None else Watch(band, self.round_ms, self.watches[station].serial)
        if is_calm and station in self._next_part:
            duty = self._take_part(station)
        self._places_due.discard(station)
        self._watches_due.discard(station)
        self._waking.discard(station)
        self._unsaved |= bool(place or watch)
        return Order(place, watch, duty=duty)

    def save(self) -> bool:
        """False if the store has no room, and then no order may be sent."""
        try:
            self._write()
        except StoreError:
            return False
        return True

    def _write(self) -> None:
        if self._unsaved_hellos:
            self._store.put_state("hellos", list(self.hellos.items()))
        if self._unsaved:
            plan = {name: getattr(self, name) for name in ("round_ms", "slots", "parent", "bands", "serial")}
            due = {"places_due": sorted(self._places_due), "watches_due": sorted(self._watches_due)}
            held = {
                "watches": [watches.state for watches in self.watches],
                "on_duty": sorted(self.duties),
                "rebooted": sorted(self._rebooted),
            }
            self._store.put_state("plan", plan | due | held)
        self._unsaved = self._unsaved_hellos = False

    def _take_part(self, station: int) -> DutyPart:
        (version, data), number, size = self.duties[station], self._next_part.pop(station), self._part_bytes
        total = -(-len(data) // size)
        number = min(number, total - 1)
        if number + 1 < total:
            self._next_part[station] = number + 1
        return DutyPart(version, number, total, data[number * size : (number + 1) * size])
