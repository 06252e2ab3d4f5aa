"""The medium's write-ahead log, from which a run that was stopped or killed is resumed.

The base's store and the nodes' flash are on disk already. This adds what only the medium knows: the time,
the frames, the saved readings, the accounts, the outages, the storms and the operator's notes. An entry is
written before each event that goes to the base, so no report can rest on anything that the log lacks. One
is also written each second of mesh time, so no program has seen a time much later than the last entry's.

That one is synced, and so is any that changes an outage or an order, or has a frame that a gateway hears. So
a power cut takes nothing that a report rests on, and cannot set the clock back. A log that is damaged is
refused, and so is one that ends before the store or a flash was last written.
"""

import os
from array import array
from collections import defaultdict
from collections.abc import Callable, Mapping
from copy import copy
from dataclasses import astuple, dataclass, field
from math import inf
from pathlib import Path
from typing import Any

from meshjoin import disk
from meshjoin.emulator.board import Usage
from meshjoin.emulator.field import Storm
from meshjoin.emulator.log_entries import CLOCK_WOULD_GO_BACK, MARK, encode, entries, mark_beside, whole_bytes
from meshjoin.emulator.losses import Losses
from meshjoin.emulator.medium import LoggedFrame
from meshjoin.emulator.orders import Order
from meshjoin.emulator.processes.number_clock import NumberClock
from meshjoin.emulator.run_folder import KEY_NAME, LOG_NAME
from meshjoin.emulator.world import RESUME_AFTER_MS, World
from meshjoin.gateway.kept import Kept
from meshjoin.scenario.fingerprint import fingerprint, require_scenario
from meshjoin.scenario.model import Fault, Scenario
from meshjoin.store.store import CatalogCopy

ENTRY_EVERY_MS = 1_000  # inside the 2 s by which a fault's edges may be out
ACCOUNTS_EVERY_MS = 10_000  # they are long. The energy of later frames is worked out again from the frames

_ROUTINE = {"now_ms", "frames", "spans", "saved", "accounts", "seen", "stuck_ms"}  # these wait to be synced


@dataclass
class Past:
    """Of a run before it was resumed. Usage and the times of saved readings are by node."""

    usage: dict[int, Usage] = field(default_factory=dict)
    failures: int = 0
    saved_ms: dict[int, "array[int]"] = field(default_factory=lambda: defaultdict(lambda: array("q")))


class RunLog:
    def __init__(self, run_folder: Path, scenario: Scenario, written_ms: Mapping[Path, int] = {}) -> None:
        """`written_ms` says when other parts of the folder were last written, in mesh time."""
        self._path = run_folder / LOG_NAME
        self._spool, self._mark_path = disk.Spool(self._path), mark_beside(self._path)
        self._gateways = {scenario.deployment.stations[index].node for index in scenario.deployment.gateways}
        self._synced_tick: int | None = None
        self._written: dict[str, Any] = {}  # the last value of each part of the state
        self._frames = self._saved = self._spans = self._confirmed = self._flashes = 0
        self._accounts_due_ms = inf  # there are none until the log follows a running world
        self._spent_mj: dict[int, float] = {}  # by node, as logged. An entry has only those that changed
        self._usage: dict[int, tuple[int, ...]] = {}
        self._objects: dict[str, list[Any]] = {}
        self.legs: list[tuple[int, ...]] = []
        """As it found them: see `losses`."""
        self.numbers: NumberClock | None = None
        self._check(scenario, written_ms)

    def claim(self, scenario: Scenario) -> None:
        """Takes the log over for writing, and cuts off a torn end. Until now it has only been read."""
        os.truncate(self._path, self._whole_bytes)
        if not self._whole_bytes:
            self._add({"scenario": fingerprint(scenario)})
            self._spool.flush()
        self._mark_path.touch()
        self._sync()
        disk.sync(self._mark_path, self._path.parent)

    def restore(self, world: World) -> Past:
        """Put a new world where the log ends."""
        state, folder, past = self._written, world.folder, Past()
        uncharged: list[LoggedFrame] = []
        for entry in entries(self._path):
            frames, saved = entry.pop("frames", []), entry.pop("saved", [])
            folder.frames.rows += frames
            folder.saved.rows += saved
            world.medium.spans += (spans := entry.pop("spans", []))
            self._spans += len(spans)
            folder.spill()
            for node, ts, *_ in saved:
                past.saved_ms[node].append(ts)
            for news in entry.pop("confirmed", []):
                world.base.confirmed.add(CatalogCopy(*news))
                self._confirmed += 1
            world.spoilt_flashes += entry.pop("flashes", [])
            if "accounts" in entry:
                spent_mj, usage, past.failures = entry.pop("accounts")
                self._spent_mj |= spent_mj
                self._usage |= usage
                uncharged.clear()
            else:
                uncharged += frames
            state |= entry
        self._frames, self._saved = len(folder.frames), len(folder.saved)
        self._flashes = len(world.spoilt_flashes)
        world.batteries.restore(self._spent_mj, state.get("meter", world.batteries.meter))
        for frame in uncharged:
            world.medium.charge_again(frame)
        world.base.orders = [Order(*order) for order in state.get("orders", ())]
        world.base.losses = Losses(**{name: copy(state[name]) for name in vars(Losses()) if name in state})
        self.numbers = NumberClock.after(state.get("number", 0))
        world.base.number_now = self.numbers.now
        world.kept = {node: Kept(*kept) for node, *kept in state.get("kept", ())}
        world.until_healed = list(state.get("until_healed", ()))
        outages = [Fault(*fields) for fields in state.get("outages", ())]
        self._world, folder.write_log = world, self.write
        world.resume(state.get("now_ms", 0), outages, [Storm(*storm) for storm in state.get("storms", ())])
        past.usage = {node: Usage(*used) for node, used in self._usage.items()}
        return past

    def follow(self, world: World, count_failures: Callable[[], int]) -> None:
        self._world, self._count_failures, self._accounts_due_ms = world, count_failures, 0
        world.folder.write_log = self.write
        world.agenda.at(world.agenda.now_us, self._tick)

    def write(self, with_accounts: bool = False) -> None:
        """Whatever has changed since the last entry. If it fails, the next call makes up for it."""
        world, folder, entry = self._world, self._world.folder, {}
        lists: dict[str, list[Any]] = {
            "outages": world.outages,
            "storms": world.storms,
            "orders": world.base.orders,
            "kept": [(node, *kept) for node, kept in world.kept.items()],
        }
        for name, items in lists.items():
            if items != self._objects.get(name):
                self._objects[name] = list(items)
                entry[name] = [astuple(item) if isinstance(item, Fault) else tuple(item) for item in items]
        now_ms = world.agenda.now_ms
        state = {"now_ms": now_ms, "until_healed": list(world.until_healed), "meter": world.batteries.meter}
        state |= {name: copy(part) for name, part in vars(world.base.losses).items()}
        changes: dict[str, Any] = entry | {k: v for k, v in state.items() if v != self._written.get(k)}
        self._written |= state
        if frames := folder.frames.after(self._frames):
            changes["frames"], self._frames = frames, len(folder.frames)
        if folder.spans and (spans := folder.spans.after(self._spans)):
            changes["spans"], self._spans = spans, len(folder.spans)
        if saved := folder.saved.after(self._saved):
            changes["saved"], self._saved = saved, len(folder.saved)
        if news := world.base.confirmed.news[self._confirmed :]:
            changes["confirmed"], self._confirmed = news, self._confirmed + len(news)
        if flashes := world.spoilt_flashes[self._flashes :]:
            changes["flashes"], self._flashes = flashes, len(world.spoilt_flashes)
        if with_accounts or now_ms >= self._accounts_due_ms:
            self._accounts_due_ms = now_ms + ACCOUNTS_EVERY_MS
            usage = {node: tuple(used) for node, used in world.usage.items()}
            spent_mj = _changed(world.batteries.spent_mj(), self._spent_mj)
            changes["accounts"] = spent_mj, _changed(usage, self._usage), self._count_failures()
        if changes:
            self._add(changes | ({"number": self.numbers.now()} if self.numbers else {}))
        if with_accounts or changes.keys() - _ROUTINE or any(map(self._tells_the_base, frames)):
            self._synced_tick = None
        self._spool.flush()
        if self._synced_tick != (tick := now_ms // ENTRY_EVERY_MS):
            self._sync()
            self._synced_tick = tick

    def discard(self) -> None:
        """Deletes the log, once the run has finished and its folder is safely written."""
        self._path.unlink()
        self._mark_path.unlink()

    def _check(self, scenario: Scenario, written_ms: Mapping[Path, int]) -> None:
        self._path.touch()
        end = whole_bytes(self._path, not self._path.with_name(KEY_NAME).exists())  # the key comes later
        if end:
            require_scenario(self._path.parent, noted_fingerprint(self._path.parent), scenario)
        end_ms = 0
        for entry in entries(self._path):
            end_ms, self.legs = entry.get("now_ms", end_ms), entry.get("legs", self.legs)
        for path, at_ms in written_ms.items():
            if at_ms > end_ms + RESUME_AFTER_MS:
                raise OSError(
                    f"{self._path} ends at {end_ms // 1000} s, but {path} was written at {at_ms // 1000} s. "
                    f"{CLOCK_WOULD_GO_BACK}"
                )
        self._whole_bytes = end
        if not end:
            self.claim(scenario)

    def _tells_the_base(self, frame: LoggedFrame) -> bool:
        is_ack, heard = frame[5:7]
        return not is_ack and not self._gateways.isdisjoint(heard)

    def _tick(self) -> None:
        self._world.folder.write_ahead()
        self._world.agenda.at(self._world.agenda.now_us + ENTRY_EVERY_MS * 1000, self._tick)

    def _add(self, entry: dict[str, Any]) -> None:
        self._spool.add(encode(entry))

    def _sync(self) -> None:
        """The mark itself need not be synced: it may lag, but is never ahead."""
        disk.sync(self._path)
        with self._mark_path.open("r+b") as mark:
            mark.write(MARK.pack(self._path.stat().st_size))


def noted_fingerprint(run_folder: Path) -> str | None:
    """Of the scenario that a run began with. None if it has no log."""
    first = next(entries(path), None) if (path := run_folder / LOG_NAME).exists() else None
    return first["scenario"] if first else None


def _changed(values: Mapping[int, Any], logged: dict[int, Any]) -> dict[int, Any]:
    """Which then count as logged."""
    changed = {node: value for node, value in values.items() if logged.get(node) != value}
    logged |= changed
    return changed
