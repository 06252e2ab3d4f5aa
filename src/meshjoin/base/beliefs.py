"""What a base believes of its mesh, as bytes from which a successor carries on as if it had only been paused.

A base that starts cold calls the roll, plans anew, and has to find out again who is awake and who is down.
That takes air time just when it is behind. So the active base leaves its beliefs for a standby every few
seconds.

They may be some seconds old, so nothing that a proof rests on is among them, unless it stays true for good,
as an edition of the plan does. The rest comes from the store, as at any start. So
do `Subscriptions`, which must know of every band that was given, or else of none.

The parts are found by following the attributes of a new base, and are filled in place. Whatever else they
refer to is only named. The bytes are a pickle, so they are signed, and taken only by the very same program.
"""

import hmac
import io
import pickle
from collections.abc import Callable
from enum import Enum
from operator import methodcaller
from typing import Any

from meshjoin.base.program import REDIALLING_MS, Base
from meshjoin.base.program_mark import program_mark
from meshjoin.node.fragments import Fragments
from meshjoin.planner.workload import Workload
from meshjoin.query.join import Join

FRESH_MS = 60_000  # after a longer outage, the roll is worth calling
SIGNATURE_BYTES, TIME_BYTES = 32, 8

_BELIEVED = tuple(
    f"meshjoin.base.{name}"
    for name in (
        *("health.", "repair.", "round", "replanning", "inbox", "knowledge", "cycle"),
        *("control.controller", "control.editions", "control.reconciler", "control.statistics"),
        "evidence.intake",
    )
)
_SEARCHES = "_reach"  # a monitor makes them at its first use, so a successor may have none
_ONLY_NAMED = tuple(f"meshjoin.{name}" for name in ("base", "store", "gateway", "alarms", "planner.workload"))


class Beliefs:
    def __init__(self, base: Base, key: bytes) -> None:
        """Before the base's first step."""
        self._base, self.controller = base, base.controller
        self._parts: dict[str, object] = {"deployment": base.workload.deployment}
        self._names = {id(base.workload.deployment): "deployment"}
        self._find_parts("", base)
        stations = repr(base.workload.deployment.stations).encode()
        self._key = hmac.digest(key, b"beliefs" + program_mark() + stations, "sha256")

    def dump(self, now_ms: int) -> bytes:
        return self.begin_dump(now_ms)()

    def begin_dump(self, now_ms: int) -> Callable[[], bytes]:
        """Any thread may finish it. What seldom changes comes first, so that the numbers by which a pickle
        refers to that stay the same, and two dumps differ in little."""
        base, plan = self._base, repr(self.plan)
        lasting = base.topology.hellos, self.controller.plan, self.controller.editions.latest
        believed = {name: vars(part) for name, part in self._parts.items() if _is_in(part, _BELIEVED)}
        for part, caches in (base.topology, ("_surveyed", "_mesh")), (base.monitor, (_SEARCHES,)):
            believed[self._names[id(part)]] = vars(part) | dict.fromkeys(caches)  # matrices of all the links
        opened_ms = max(
            [base.opened_ms, base.windows.put_off_ms, *(window.end_ms for window in base.windows.unreported)]
        )
        _Pickler(file := io.BytesIO(), self._names, base.workload).dump((lasting, opened_ms, believed))
        times = now_ms.to_bytes(TIME_BYTES) + base.windows.back_ms.to_bytes(TIME_BYTES)
        return lambda: b"".join([times, self._signature(plan, data := file.getbuffer()), data])

    def take_up(self, now_ms: int, left: bytes) -> bool:
        """Unless they are old, or another program's, or from before the plan or the tree in the store."""
        at_ms, back_ms = (int.from_bytes(left[at : at + TIME_BYTES]) for at in (0, TIME_BYTES))
        if not (at_ms and 0 <= now_ms - at_ms < FRESH_MS):
            return False
        (
            base := self._base
        ).windows.back_ms = back_ms  # so no deadline is put off, even if the rest is of no use
        base.roots.gateways.await_until(now_ms + REDIALLING_MS)
        signed = memoryview(left)[2 * TIME_BYTES :]
        data = signed[SIGNATURE_BYTES:]
        if not hmac.compare_digest(signed[:SIGNATURE_BYTES], self._signature(repr(self.plan), data)):
            return False
        _, opened_ms, believed = _Unpickler(io.BytesIO(data), self._parts).load()
        for name, fields in believed.items():
            vars(self._parts[name]).update(fields)
            getattr(self._parts[name], "note_takeover", lambda: None)()
        base.opened_ms = opened_ms
        return True

    @property
    def plan(self) -> tuple[list[bytes], list[int] | None]:
        """When this changes, the beliefs that were left are of no more use."""
        return list(self.controller.editions.logs.values()), self.controller.parent

    def _signature(self, plan: str, data: memoryview) -> bytes:
        (signature := hmac.new(self._key, plan.encode(), "sha256")).update(data)
        return signature.digest()

    def _find_parts(self, path: str, whole: object) -> None:
        for field, part in (each for each in vars(whole).items() if each[0] != _SEARCHES):
            is_part = _is_in(part, _ONLY_NAMED) and hasattr(part, "__dict__") and not isinstance(part, Enum)
            if (is_part or callable(part)) and id(part) not in self._names:
                self._parts[name := f"{path}.{field}"], self._names[id(part)] = part, f"{path}.{field}"
                if _is_in(part, _BELIEVED):
                    self._find_parts(name, part)


def _is_in(value: object, modules: tuple[str, ...]) -> bool:
    return type(value).__module__.startswith(modules)


def _part(name: str) -> None:
    """Stands for the successor's own."""


class _Pickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO, names: dict[int, str], workload: Workload) -> None:
        super().__init__(file, pickle.HIGHEST_PROTOCOL)
        self._names, self._workload = names, workload

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, Join):  # these two hold compiled code
            return methodcaller("join", value.block), (self._workload,)
        if isinstance(value, Fragments):
            return Fragments, value.made_of
        return (_part, (self._names[id(value)],)) if id(value) in self._names else NotImplemented


class _Unpickler(pickle.Unpickler):
    def __init__(self, file: io.BytesIO, parts: dict[str, object]) -> None:
        super().__init__(file)
        self._parts = parts

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        return self._parts.__getitem__ if found is _part else found
