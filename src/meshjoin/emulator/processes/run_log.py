"""The medium's write-ahead log, from which a run that was stopped or killed is resumed.

The base's store and the nodes' flash are on disk already. This adds what only the medium knows: the time,
the frames, the saved readings, the accounts, the outages, the storms and the operator's orders. An entry is
written before each event that goes to the base, so no report can rest on anything that the log lacks. One
is also written each second of mesh time, so no program has seen a time much later than the last entry's.
Entries go to the kernel but are not synced: they outlive any process, but not the machine's power.
"""

import marshal
import struct
from array import array
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import astuple, dataclass, field, replace
from hashlib import blake2s
from pathlib import Path
from typing import Any

import numpy as np

from meshjoin.emulator.board import Usage
from meshjoin.emulator.medium import LoggedFrame
from meshjoin.emulator.orders import Order
from meshjoin.emulator.run_folder import LOG_NAME
from meshjoin.emulator.world import Storm, World
from meshjoin.scenario.model import Fault, Scenario

ENTRY_EVERY_MS = 1_000  # inside the 2 s by which a fault's edges may be out
ACCOUNTS_EVERY_MS = 10_000  # they are long. The energy of later frames is worked out again from the frames

_LENGTH = struct.Struct("<I")


@dataclass
class Past:
    """Of a run before it was resumed. Usage and the times of saved readings are by node."""

    usage: dict[int, Usage] = field(default_factory=dict)
    failures: int = 0
    saved_ms: dict[int, "array[int]"] = field(default_factory=lambda: defaultdict(lambda: array("q")))


class RunLog:
    def __init__(self, run_folder: Path, scenario: Scenario) -> None:
        self._path = run_folder / LOG_NAME
        self._file = self._path.open("a+b")
        self._written: dict[str, Any] = {}  # the last value of each part of the state
        self._frames = self._saved = 0
        self._accounts_due_ms = 0
        try:
            self._claim(_fingerprint(scenario))
        except OSError:
            self._file.close()
            raise

    def restore(self, world: World) -> Past:
        """Put a new world where the log ends."""
        state, folder, past = self._written, world.folder, Past()
        uncharged: list[LoggedFrame] = []
        for entry in self._entries():
            frames, saved = entry.pop("frames", []), entry.pop("saved", [])
            folder.frames.rows += frames
            folder.saved.rows += saved
            folder.spill()
            for node, ts in saved:
                past.saved_ms[node].append(ts)
            if "accounts" in entry:
                uncharged.clear()
            else:
                uncharged += frames
            state |= entry
        self._frames, self._saved = len(folder.frames), len(folder.saved)
        spent_mj, usage, past.failures = state.get("accounts", ({}, {}, 0))
        world.batteries.restore(spent_mj, state.get("meter", world.batteries.meter))
        for frame in uncharged:
            world.medium.charge_again(frame)
        world.base.orders = [Order(*order) for order in state.get("orders", ())]
        world.until_healed = list(state.get("until_healed", ()))
        outages = [Fault(*fields) for fields in state.get("outages", ())]
        world.resume(state.get("now_ms", 0), outages, [Storm(*storm) for storm in state.get("storms", ())])
        past.usage = {node: Usage(*used) for node, used in usage.items()}
        return past

    def follow(self, world: World, count_failures: Callable[[], int]) -> None:
        self._world, self._count_failures = world, count_failures
        self._objects: dict[str, list[Any]] = {}
        world.folder.write_ahead = self.write
        world.agenda.at(world.agenda.now_us, self._tick)

    def write(self, with_accounts: bool = False) -> None:
        """Whatever has changed since the last entry."""
        world, folder, entry = self._world, self._world.folder, {}
        lists: dict[str, list[Any]] = {
            "outages": world.outages,
            "storms": world.storms,
            "orders": world.base.orders,
        }
        for name, items in lists.items():
            if items != self._objects.get(name):
                self._objects[name] = list(items)
                entry[name] = [astuple(item) if isinstance(item, Fault) else tuple(item) for item in items]
        now_ms = world.agenda.now_ms
        state = {"now_ms": now_ms, "until_healed": list(world.until_healed), "meter": world.batteries.meter}
        changes: dict[str, Any] = entry | {k: v for k, v in state.items() if v != self._written.get(k)}
        self._written |= state
        if frames := folder.frames.after(self._frames):
            changes["frames"], self._frames = frames, len(folder.frames)
        if saved := folder.saved.after(self._saved):
            changes["saved"], self._saved = saved, len(folder.saved)
        if with_accounts or now_ms >= self._accounts_due_ms:
            self._accounts_due_ms = now_ms + ACCOUNTS_EVERY_MS
            usage = {node: tuple(mote.device.usage()) for node, mote in world.motes.items()}
            changes["accounts"] = world.batteries.spent_mj(), usage, self._count_failures()
        if changes:
            self._append(changes)

    def close(self, is_finished: bool) -> None:
        if is_finished:
            self._path.unlink()
        self._file.close()

    def _claim(self, fingerprint: str) -> None:
        first = next(self._entries(), None)
        if first is None:
            self._append({"scenario": fingerprint})
        elif first["scenario"] != fingerprint:
            raise FileExistsError(
                f"the run in {self._path.parent} is of another scenario, or of this one before it was edited"
            )

    def _tick(self) -> None:
        self.write()
        self._world.agenda.at(self._world.agenda.now_us + ENTRY_EVERY_MS * 1000, self._tick)

    def _append(self, entry: dict[str, Any]) -> None:
        data = marshal.dumps(entry)
        self._file.write(_LENGTH.pack(len(data)) + data)
        self._file.flush()

    def _entries(self) -> Iterator[dict[str, Any]]:
        """A last entry that is torn is cut off."""
        file = self._file
        end = file.seek(0)
        while len(head := file.read(_LENGTH.size)) == _LENGTH.size:
            (length,) = _LENGTH.unpack(head)
            if len(data := file.read(length)) < length:
                break
            end = file.tell()
            yield marshal.loads(data)
        file.truncate(end)


def _fingerprint(scenario: Scenario) -> str:
    """Of all that a scenario holds, but for where it lies and what cannot bear on a run that has begun."""
    deployment = scenario.deployment
    plain = replace(deployment, settings=replace(deployment.settings, name=""), history={})
    rest = replace(scenario, folder=Path(), deployment=plain, seed=0, may_refuse=frozenset(), readings={})
    digest = blake2s(repr(rest).encode())
    series: list[tuple[object, ...]] = [(n, t.ts, t.values) for n, t in sorted(scenario.readings.items())]
    series += [(name, h.node, h.ts, *h.columns) for name, h in sorted(deployment.history.items())]
    for key, *arrays in series:
        for values in map(np.asarray, arrays):
            digest.update(repr((key, values.shape)).encode() + values.astype(np.int64).tobytes())
    return digest.hexdigest()
