"""How a base's API harms an emulated mesh: what it may ask, and the line to a deployment's emulator.

That is a socket in the deployment's folder, which only its owner can reach, with one line of JSON each way.
It is no part of the gateway protocol, so no real gateway has to know of it, and no fault can cut it.
"""

import errno
import json
import os
import socket
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from decimal import Decimal
from pathlib import Path
from typing import Any

from meshjoin.deployment import Deployment, Table, value_range
from meshjoin.scenario.model import DEFAULT_BACK_MS, Fault
from meshjoin.serve.host import NoEmulator
from meshjoin.standby.roster import BASES_NAME, ROSTER_NAME

SOCKET_NAME = "emulator.socket"
PATIENCE_S = 20.0


class EmulatorHandle:
    """Changes to the emulated world. A request that makes no sense raises ValueError."""

    def __init__(self, deployment: Deployment, ask: Callable[..., Any]) -> None:
        self._tables, self._ask = deployment.settings.tables, ask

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
        return [Fault(*fields) for fields in faults], dict(peaks_bytes)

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


@contextmanager
def socket_in(folder: Path) -> Iterator[str]:
    """Its address, which must be short however long the folder's path is."""
    descriptor = os.open(folder, os.O_PATH)
    try:
        yield f"/proc/self/fd/{descriptor}/{SOCKET_NAME}"
    finally:
        os.close(descriptor)


def has_emulator(folder: Path) -> bool:
    return _is_listening(_home_of_emulator(folder))


def _home_of_emulator(folder: Path) -> Path:
    """The bases of `standby local` have their folders inside the deployment's."""
    bases = folder.absolute().parent
    is_local = bases.name == BASES_NAME and (bases / ROSTER_NAME).exists()
    return bases.parent if is_local and not _is_listening(folder) else folder


def _is_listening(folder: Path) -> bool:
    """One that was killed leaves its socket behind, with nobody listening."""
    with socket_in(folder) as address, socket.socket(socket.AF_UNIX) as line:
        line.setblocking(False)
        return line.connect_ex(address) in (0, errno.EAGAIN)


def ask_emulator_of(folder: Path, *request: object) -> Any:
    try:
        with socket_in(_home_of_emulator(folder)) as address, socket.socket(socket.AF_UNIX) as line:
            line.settimeout(PATIENCE_S)
            line.connect(address)
            line.sendall(f"{json.dumps(request)}\n".encode())
            with line.makefile() as answer:
                result, error = json.loads(answer.readline())
    except (OSError, ValueError):
        raise NoEmulator("no `meshjoin emulate` answers for this deployment on its base's machine") from None
    if error is not None:
        raise ValueError(error)
    return result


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
