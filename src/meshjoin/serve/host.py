"""What the service needs of the process that it lives in, beside the base's loop."""

from __future__ import annotations

from collections.abc import Callable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Protocol, TypeVar

from meshjoin.deployment import Deployment
from meshjoin.scenario.model import Fault

if TYPE_CHECKING:
    from meshjoin.base.program import Base

T = TypeVar("T")

# The base's loop lets go of the interpreter at every array and datagram. While a service computes, it then
# waits this long to get it back: by default, 5 ms each time.
THREAD_SWITCH_S = 0.0001


class NoEmulator(Exception):
    """The mesh is reached only through gateways."""


class NeedsTheBase(Exception):
    """In an API process: the request must be passed on to the base's."""


class Emulator(Protocol):
    """A request that makes no sense raises ValueError."""

    def inject(
        self, kind: str, nodes: list[int], duration_s: float | None, back_s: float | None
    ) -> Fault: ...

    def heal(self) -> int: ...

    def storm(
        self,
        x: float,
        y: float,
        radius_m: float,
        duration_s: float,
        values: Mapping[str, Mapping[str, float]],
    ) -> int: ...

    def observe(self) -> tuple[list[Fault], dict[int, int]]: ...


class Host(Protocol):
    deployment: Deployment
    store_path: Path

    @property
    def now_ms(self) -> int: ...

    @property
    def emulator(self) -> Emulator:
        """Raises NoEmulator."""

    def call(self, function: Callable[[Base, int], T]) -> T:
        """Runs `function(base, now_ms)` on the base's loop, which does nothing else meanwhile."""
