"""What the service needs of the process that it lives in, beside the base's loop."""

from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Protocol, TypeVar

from meshjoin.base.program import Base
from meshjoin.base.store import Database
from meshjoin.deployment import Deployment
from meshjoin.scenario.model import Fault

T = TypeVar("T")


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


class Gateway(Protocol):
    trouble: str | None  # why it is out of reach, if it is
    damaged_packets: int


class Host(Protocol):
    deployment: Deployment
    folder: Path
    store: Path | Database
    now_ms: int

    @property
    def emulator(self) -> Emulator | None:
        """None behind a real gateway."""

    @property
    def gateway(self) -> Gateway: ...

    def warnings(self) -> list[str]:
        """About the gateway and the clock. It is called on the base's loop."""

    def call(self, function: Callable[[Base, int], T]) -> T:
        """Runs `function(base, now_ms)` on the base's loop, which does nothing else meanwhile."""
