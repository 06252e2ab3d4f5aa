"""Spreads independent runs over a Ray cluster, one to a core.

Only a function's name, its argument and its result travel, so a run must make its own scenario and
must not count on files of the machine that asked. Runs are deterministic, so one whose machine is lost
can simply be made again elsewhere.
"""

from collections.abc import Callable, Iterable, Iterator
from typing import Any

from meshjoin.emulator.cluster.session import joined


def on_cluster(address: str) -> Callable[[Callable[[Any], Any], Iterable[Any]], Iterator[Any]]:
    """A mapper, like `on_local_cores`: results come in the order in which they are ready."""

    def mapper(function: Callable[[Any], Any], items: Iterable[Any]) -> Iterator[Any]:
        with joined(address):
            import ray

            apply = ray.remote(num_cpus=1, scheduling_strategy="SPREAD")(_apply)
            running = [apply.remote(function, item) for item in items]
            while running:
                (done,), running = ray.wait(running)
                yield ray.get(done)

    return mapper


def _apply(function: Callable[[Any], Any], item: Any) -> Any:
    return function(item)
