"""Faults and storms that an operator asks for, passed on through the gateway if that is an emulator.

The base itself is not told of them. Any thread may ask, and waits for the emulator's answer.
"""

import json
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from decimal import Decimal
from itertools import count
from typing import Any

from meshjoin.deployment import VALUE_MAX, VALUE_MIN, Deployment, Table
from meshjoin.scenario.model import DEFAULT_BACK_MS, Fault
from meshjoin.station.gateway.packets import Request


class Drills:
    """Changes to the emulated world. A request that makes no sense raises ValueError."""

    def __init__(self, deployment: Deployment, send: Callable[[Request], None]) -> None:
        self._tables = deployment.settings.tables
        self._send = send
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
        in_force = [Fault(start, end, kind, tuple(nodes), back) for start, end, kind, nodes, back in faults]
        return in_force, dict(peaks_bytes)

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

    def resolve(self, ticket: int, result: object, error: str | None) -> None:
        if (future := self._waiting.pop(ticket, None)) is None:
            return
        if error is None:
            future.set_result(result)
        else:
            future.set_exception(ValueError(error))

    def give_up(self) -> None:
        for ticket in list(self._waiting):
            self.resolve(ticket, None, "the emulator is out of reach")

    def _ask(self, what: str, *args: Any) -> Any:
        ticket = next(self._tickets)
        future = self._waiting[ticket] = Future()
        self._send(Request(json.dumps([ticket, what, *args]).encode()))
        return future.result()


def _ms(duration_s: float) -> int:
    if not 0 < duration_s < 1e9:
        raise ValueError(f"a duration must be a positive number of seconds, not {duration_s}")
    return round(duration_s * 1000)


def _scaled(table: Table, values: Mapping[str, float]) -> list[tuple[int, int]]:
    index_of = {column.name: index for index, column in enumerate(table.columns)}
    scaled = {}
    for name, value in values.items():
        if name not in index_of:
            raise ValueError(f"table {table.name} has no column {name!r}")
        column = table.columns[index_of[name]]
        units = Decimal(str(value)).scaleb(column.scale).to_integral_value()
        if not (units.is_finite() and VALUE_MIN <= units <= VALUE_MAX and abs(units) < 10**column.precision):
            raise ValueError(f"{value} does not fit {table.name}.{name}")
        scaled[index_of[name]] = int(units)
    return list(scaled.items())
