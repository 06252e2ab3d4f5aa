"""Reading a store that another process writes, and repairs.

Only the writer can tell its own commits from a file that has been replaced or written over. So whenever the
files have changed, a reader has the writer vouch for them before it believes what it has read. A store that
is lost stays so until it is rebuilt, so a word that comes after the reading covers it.
"""

import sqlite3
from collections.abc import Callable
from itertools import count
from pathlib import Path
from typing import NamedTuple, TypeVar
from weakref import WeakKeyDictionary

from meshjoin.store.copies import MOST_LOSSES, Copies
from meshjoin.store.errors import StoreError
from meshjoin.store.file import connect_to_read, damage_explained, is_damage
from meshjoin.store.watch import Stamp, stamps_of

T = TypeVar("T")

_numbers, _next_numbers = WeakKeyDictionary[object, int](), count(1)


class Generation(NamedTuple):
    """Another after each rebuild of the store."""

    number: int  # 0 while no base has it open
    inode: int | None


def vouch(path: Path, seen: Generation, damage: str | None) -> Generation:
    """In the writer's process, on any thread. `damage` is what a reader found in the store that it saw."""
    if not (copies := Copies.of(path)):
        return Generation(0, None)

    def look() -> Generation:
        present = Generation(_numbers.setdefault(copies.generation, next(_next_numbers)), path.stat().st_ino)
        if damage and present == seen:
            raise sqlite3.DatabaseError(damage)
        return present

    return copies.read(look)


class Borrowed:
    """Stands for `Copies` to a `Reader`. `ask` must call `vouch` in the writer's process."""

    def __init__(self, path: Path, ask: Callable[[Generation, str | None], Generation]) -> None:
        self._path, self._ask = path, ask
        self.generation = Generation(0, None)
        self._vouched: tuple[Generation, list[Stamp]] | None = None
        self._is_current(self.generation)

    def connect(self) -> sqlite3.Connection:
        return connect_to_read(self._path, self.generation.inode)

    def read(self, read: Callable[[], T]) -> T:
        """For any thread. What a lost store says is never returned."""
        was_damaged = False
        for _ in range(MOST_LOSSES):
            generation = self.generation
            try:
                with damage_explained(self._path):
                    result = read()
            except Exception as error:
                if self._is_current(generation):
                    if was_damaged or not is_damage(error):  # the log had the same damage
                        raise
                    was_damaged = True
                    self._is_current(generation, str(error.__cause__ or error))
            else:
                if self._vouched == (generation, stamps_of(self._path)) or self._is_current(generation):
                    return result
        raise StoreError(f"{self._path} is lost again as soon as it has been rebuilt")

    def _is_current(self, generation: Generation, damage: str | None = None) -> bool:
        stamps = stamps_of(self._path)
        if (present := self._ask(generation, damage)) != self.generation:
            self.generation = present
        self._vouched = present, stamps
        return present == generation
