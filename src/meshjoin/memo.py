"""Remembers what is worked out from a value that never changes, for just as long as that value lives.

`lru_cache` will not do for a deployment, which has no hash, nor for a workload, which it would keep alive.
"""

from collections.abc import Callable, Sequence
from functools import lru_cache, wraps
from itertools import compress, count
from operator import is_not
from typing import Any, Generic, TypeVar, cast
from weakref import ref

F = TypeVar("F", bound=Callable[..., Any])
Item = TypeVar("Item")
Made = TypeVar("Made")


def kept_with_first(most: int = 1) -> Callable[[F], F]:
    """Keeps so many results for each first argument. Callers share them, and so must not change them.
    A result must not refer to that argument, or neither is ever freed."""

    def decorate(function: F) -> F:
        caches: dict[int, Callable[..., Any]] = {}

        @wraps(function)
        def remembered(owner: object, *rest: object) -> object:
            if (key := id(owner)) not in caches:
                weak = ref(owner, lambda _: caches.pop(key, None))
                caches[key] = lru_cache(most)(lambda *rest: function(weak(), *rest))
            return caches[key](*rest)

        return cast(F, remembered)

    return decorate


class Mapped(Generic[Item, Made]):
    """Maps one long list after another, where most items are the very same objects as in the last."""

    def __init__(self) -> None:
        self._items: Sequence[Item | None] = ()
        self._made: list[Any] = []

    def of(self, items: Sequence[Item], make: Callable[[Item, Made | None], Made]) -> list[Made]:
        """`make` is also given what was last made at that position."""
        if len(items) != len(self._items):
            self._items, self._made = [None] * len(items), [None] * len(items)
        made = list(self._made)
        for at in compress(count(), map(is_not, items, self._items)):
            made[at] = make(items[at], made[at])
        self._items, self._made = items, made
        return made
