"""Spreads independent runs over this machine's cores or a Ray cluster's, one to a core.

Only a function's name, its argument and its result travel, so a run must make its own scenario and
must not count on files of the machine that asked. Runs are deterministic, so one whose machine is lost
can simply be made again elsewhere.
"""

import os
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import as_completed
from typing import Any

from meshjoin.emulator.cluster.session import joined
from meshjoin.pools import WorkerPool

Mapper = Callable[[Callable[[Any], Any], Iterable[Any]], Iterable[Any]]
"""Applies a picklable function to every item, anywhere and in any order. The built-in `map` is one."""


def use_one_thread_for_arrays() -> None:
    """In this process, if numpy is not loaded yet, and in those that it starts. The arrays here are small,
    and the parallelism is between processes: a thread for each core only spins."""
    for variable in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS"):
        os.environ.setdefault(variable, "1")


def keep_working_folder_off_import_path() -> None:
    """In the interpreters that this process starts. Those of `multiprocessing` would look there first."""
    os.environ["PYTHONSAFEPATH"] = "1"


def on_local_cores(workers: int | None = None) -> Mapper:
    def mapper(function: Callable[[Any], Any], items: Iterable[Any]) -> Iterator[Any]:
        use_one_thread_for_arrays()
        keep_working_folder_off_import_path()
        jobs = list(items)
        pool = WorkerPool(max(min(workers or os.cpu_count() or 1, len(jobs)), 1))
        try:
            for future in as_completed([pool.submit(function, item) for item in jobs]):
                yield future.result()
        finally:
            pool.shutdown(wait=False, cancel_futures=True)

    return mapper


def on_cluster(address: str) -> Mapper:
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
