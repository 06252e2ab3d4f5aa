"""Keeps Python's garbage collector from stalling the loop.

A full collection visits every object, which for a base of 10,000 nodes takes most of a second. So whatever
survives a long one is hidden from those that follow. It is still freed when nothing refers to it. Only if it
dies in a cycle must it wait for a collection of everything: a day, or less if memory has doubled meanwhile.
"""

import gc
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager

OLDEST_GENERATION = 2
LONG_S = 0.05
LEAST_HIDDEN_S, MOST_HIDDEN_S = 3600, 24 * 3600


class ShortCollections:
    """For `gc.callbacks`."""

    def __init__(self) -> None:
        self._began_s = 0.0
        self._hidden: tuple[float, int] | None = None  # since when, and the blocks of memory in use then

    def __call__(self, phase: str, info: dict[str, int]) -> None:
        if info["generation"] < OLDEST_GENERATION:
            return
        now_s = time.monotonic()
        if phase == "start":
            self._began_s = now_s
            if self._is_time_to_collect_all(now_s):
                gc.unfreeze()
                self._hidden = None
        elif now_s - self._began_s > LONG_S:
            gc.freeze()
            self._hidden = self._hidden or (now_s, sys.getallocatedblocks())

    def _is_time_to_collect_all(self, now_s: float) -> bool:
        if not self._hidden:
            return False
        since_s, blocks = self._hidden
        has_doubled = sys.getallocatedblocks() > 2 * blocks
        return now_s - since_s > (LEAST_HIDDEN_S if has_doubled else MOST_HIDDEN_S)


@contextmanager
def no_collections() -> Iterator[None]:
    """For work that makes millions of objects, and no cycles."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


def keep_collections_short() -> None:
    gc.callbacks.append(ShortCollections())
