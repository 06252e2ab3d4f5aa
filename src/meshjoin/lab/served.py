"""A mesh in virtual time with the real service beside its base, on the loopback address.

Time passes only when the caller says so, on one thread that is the base's loop. So clients meet the same
mesh in the same state, however fast the machine is.
"""

import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, NoReturn, TypeVar

import httpx

from meshjoin.base.program import Base
from meshjoin.emulator.virtual import Simulation
from meshjoin.scenario.model import Scenario
from meshjoin.serve.access import LOOPBACK, Access, reserve_port
from meshjoin.serve.broker import Broker
from meshjoin.serve.service import serve

T = TypeVar("T")

START_S = 120  # only a service that hangs takes this long
POLL_S = 0.05


class ServedSimulation:
    """The service's `Host`."""

    def __init__(
        self,
        scenario: Scenario,
        out: Path,
        strategy: str = "auto",
        broker: Broker | None = None,
        processes: int | None = 0,
    ) -> None:
        """With no number of `processes`, the API has those that a live base would give it."""
        self._processes = processes
        self._origin, self._broker, self._loop = scenario.origin, broker, ThreadPoolExecutor(1)
        self._simulation = self._loop.submit(Simulation, scenario, out, strategy).result()
        self.deployment, self.store_path = scenario.deployment, self._simulation.store_path
        self._port = reserve_port(LOOPBACK, 0)
        self.access = Access.new(*self._port.getsockname())
        self.advance(1)
        self.start_service()

    @property
    def now_ms(self) -> int:
        return self._simulation.now_ms

    @property
    def emulator(self) -> NoReturn:
        raise ValueError("this mesh takes no orders for faults or weather")

    def call(self, function: Callable[[Base, int], T]) -> T:
        return self._loop.submit(lambda: function(self._simulation.base, self.now_ms)).result()

    def advance(self, seconds: float) -> None:
        self._loop.submit(self._simulation.run_until, self.now_ms + round(seconds * 1000)).result()

    def advance_to_the_end(self) -> None:
        self._loop.submit(self._simulation.run_until, self.deployment.settings.finish_ms).result()

    def is_up(self) -> bool:
        with suppress(httpx.TransportError):
            return httpx.get(f"{self.access.url}/healthz", trust_env=False, timeout=START_S).is_success
        return False

    def start_service(self, **options: Any) -> None:
        self._stop = threading.Event()
        self._service = threading.Thread(
            target=serve,
            args=[self, self.access, self._origin, self._broker, self._stop, None, self._processes],
            kwargs=options,
        )
        self._service.start()
        give_up_s = time.monotonic() + START_S
        while not self.is_up():
            if not self._service.is_alive() or time.monotonic() > give_up_s:
                raise RuntimeError("the service did not start")
            time.sleep(POLL_S)

    def stop_service(self) -> None:
        self._stop.set()
        self._service.join()

    def close(self) -> None:
        """Writes the run folder."""
        self.stop_service()
        self._loop.submit(self._simulation.finish).result()
        self._loop.shutdown()
        self._port.close()
