"""What a service, such as the HTTP API, may do from its own threads inside the base's process.

The base is single-threaded. So a service never touches it: it leaves work in a queue, which the
base's loop empties each time the medium polls it, and waits for the result. Requests to the emulator
ride on the answer to that poll.
"""

import sys
import threading
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from dataclasses import dataclass, field
from decimal import Decimal
from itertools import count
from pathlib import Path
from pkgutil import resolve_name
from queue import SimpleQueue
from typing import Any, TypeVar

from meshjoin.deployment import Deployment, Table, value_range
from meshjoin.scenario.model import DEFAULT_BACK_MS, Fault
from meshjoin.serve.host import THREAD_SWITCH_S

T = TypeVar("T")

Request = tuple[int, str, tuple[Any, ...]]
"""A ticket, what is asked of the emulator, and its arguments."""


@dataclass(frozen=True)
class Service:
    """`entry` is "module:function". It is called as `function(handle, **options)`, and may block for ever."""

    entry: str
    options: Mapping[str, object] = field(default_factory=dict)


class EmulatorHandle:
    """Changes to the emulated world. A request that makes no sense raises ValueError."""

    def __init__(self, deployment: Deployment) -> None:
        self._tables = deployment.settings.tables
        self._requests: SimpleQueue[Request] = SimpleQueue()
        self._waiting: dict[int, Future[Any]] = {}
        self._tickets = count()

    def inject(
        self, kind: str, nodes: list[int], duration_s: float | None, back_s: float | None = None
    ) -> Fault:
        """Start a fault in a moment, for good if it has no duration. Returns it as outages.csv will."""
        nodes = sorted({int(node) for node in nodes})
        duration_ms = None if duration_s is None else _ms(duration_s)
        back_ms = DEFAULT_BACK_MS if back_s is None else _ms(back_s)
        start_ms, end_ms = self._ask("inject", str(kind), nodes, duration_ms, back_ms)
        return Fault(start_ms, end_ms, str(kind), tuple(nodes), back_ms)

    def heal(self) -> int:
        """End, in a moment, every fault that was injected with no duration. Returns how many."""
        return self._ask("heal")

    def observe(self) -> tuple[list[Fault], dict[int, int]]:
        """The faults that are in force, and the most RAM that each node has used, in bytes."""
        faults, peaks_bytes = self._ask("observe")
        return [Fault(*fields) for fields in faults], peaks_bytes

    def storm(
        self,
        x: float,
        y: float,
        radius_m: float,
        duration_s: float,
        values: Mapping[str, Mapping[str, float]],
    ) -> int:
        """Make the sensors in a circle measure `values[table][column]`. Returns how many there are."""
        if unknown := values.keys() - self._tables.keys():
            raise ValueError(f"there is no table {min(unknown)!r}")
        scaled = {name: _scaled(self._tables[name], columns) for name, columns in values.items()}
        return self._ask("storm", float(x), float(y), float(radius_m), _ms(duration_s), scaled)

    def note_changes(self) -> None:
        """Returns once the emulator's copy of the catalog has all that the store has."""
        self._ask("note_changes")

    def take_requests(self) -> list[Request]:
        return [self._requests.get() for _ in range(self._requests.qsize())]

    def resolve(self, ticket: int, result: object, error: str | None) -> None:
        future = self._waiting.pop(ticket)
        if error is None:
            future.set_result(result)
        else:
            future.set_exception(ValueError(error))

    def _ask(self, what: str, *args: Any) -> Any:
        ticket = next(self._tickets)
        future = self._waiting[ticket] = Future()
        self._requests.put((ticket, what, args))
        return future.result()


def _ms(duration_s: float) -> int:
    if not 0 < duration_s < 1e9:
        raise ValueError(f"a duration must be a positive number of seconds, not {duration_s}")
    return round(duration_s * 1000)


def _scaled(table: Table, values: Mapping[str, float]) -> dict[int, int]:
    index_of = {column.name: index for index, column in enumerate(table.columns)}
    scaled = {}
    for name, value in values.items():
        if name not in index_of:
            raise ValueError(f"table {table.name} has no column {name!r}")
        column = table.columns[index_of[name]]
        units = Decimal(str(value)).scaleb(column.scale)
        least, most = value_range(column)
        if not (units.is_finite() and least <= units <= most and units == int(units)):
            raise ValueError(f"{value} does not fit {table.name}.{name}")
        scaled[index_of[name]] = int(units)
    return scaled


class BaseHandle:
    def __init__(self, deployment: Deployment, store_path: Path, scenario_folder: Path) -> None:
        self.deployment, self.store_path, self.scenario_folder = deployment, store_path, scenario_folder
        self.emulator = EmulatorHandle(deployment)
        self.now_ms = 0
        self._calls: SimpleQueue[tuple[Callable[[Any, int], Any], Future[Any]]] = SimpleQueue()
        self._failure: BaseException | None = None

    def call(self, function: Callable[[Any, int], T]) -> T:
        """Run `function(base, now_ms)` on the base's loop. Blocks, and raises what it raises.

        If it changes the catalog, the emulator hears first, so that what is confirmed outlives both copies
        of the store. No other call waits for the emulator, whose disk may be full."""

        def watching_catalog(base: Any, now_ms: int) -> tuple[T, bool]:
            version = base.catalog_version
            return function(base, now_ms), base.catalog_version != version

        future: Future[tuple[T, bool]] = Future()
        self._calls.put((watching_catalog, future))
        result, has_changed = future.result()
        if has_changed:
            self.emulator.note_changes()
        return result

    def start(self, service: Service) -> None:
        sys.setswitchinterval(THREAD_SWITCH_S)
        threading.Thread(target=self._serve, args=[service], daemon=True).start()

    def run_calls(self, base: Any) -> None:
        """On the base's loop. A service that has failed takes the base down with it."""
        if self._failure:
            raise self._failure
        for _ in range(self._calls.qsize()):
            function, future = self._calls.get()
            try:
                future.set_result(function(base, self.now_ms))
            except Exception as error:
                future.set_exception(error)

    def _serve(self, service: Service) -> None:
        try:
            resolve_name(service.entry)(self, **service.options)
        except BaseException as error:
            self._failure = error
