"""One rule's windows around one of them, in order, read from the store as far as they are needed."""

from collections.abc import Iterator
from functools import cached_property
from itertools import count
from typing import Any

from meshjoin.alarms import records
from meshjoin.alarms.model import MOST_WINDOWS, Rule
from meshjoin.alarms.verdicts import Key, Window
from meshjoin.deployment import DAY_MS
from meshjoin.store.store import LATEST_MS, Store

KEPT_MS = 30 * DAY_MS  # of windows, beyond those that a rule may count


class Timeline:
    """Windows are counted from the one with that key, which is 0."""

    def __init__(self, store: Store, name: str, rule: Rule, key: Key) -> None:
        self.name, self.rule, self.store, self._key = name, rule, store, key
        self._windows: dict[int, Window] = dict(enumerate(self._read("=", key, 1)))
        self._reach, self._exhausted = {-1: 0, 1: 0}, set[int]()  # by direction
        self._changed, self._firsts = set[int](), dict[int, Window | None]()

    @classmethod
    def at_newest(cls, store: Store, name: str, rule: Rule) -> "Timeline | None":
        newest = store.read(lambda db: records.windows(db, name, rule, "<", (LATEST_MS, 0), 1))
        return cls(store, name, rule, newest[0].key) if newest else None

    def get(self, at: int) -> Window | None:
        step = 1 if at > 0 else -1
        while abs(at) > (reach := self._reach[step]) and step not in self._exhausted:
            key = self._windows[step * reach].key if reach else self._key
            page = self._read(">" if step > 0 else "<", key, reach + 1)
            self._windows |= {step * (reach + n): each for n, each in enumerate(page, 1)}
            self._reach[step] += len(page)
            if len(page) <= reach:
                self._exhausted.add(step)
        return self._windows.get(at)

    def __getitem__(self, at: int) -> Window:
        return self._windows[at]

    def walk(self, start: int, step: int) -> Iterator[int]:
        for at in count(start, step):
            if not self.get(at):
                return
            yield at

    def first_from(self, end_ms: int) -> Window | None:
        """The first that is kept of those that end then or later."""
        if end_ms not in self._firsts:
            self._firsts[end_ms] = next(iter(self._read(">=", (end_ms, 0), 1)), None)
        return self._firsts[end_ms]

    def at(self, end_ms: int) -> int:
        """The nearest that ends then or beyond, or else the farthest."""
        step, at = 1 if end_ms > self[0].end_ms else -1, 0
        while step * self[at].end_ms < step * end_ms and self.get(at + step):
            at += step
        return at

    @cached_property
    def newest(self) -> Key:
        return self._read("<", (LATEST_MS, 0), 1)[0].key if self.get(1) else self._key

    def put(self, window: Window) -> None:
        self._windows[0] = window
        self._changed.add(0)

    def edit(self, at: int, **fields: Any) -> None:
        self._windows[at] = self._windows[at]._replace(**fields)
        self._changed.add(at)

    def save(self) -> None:
        for window in map(self._windows.__getitem__, sorted(self._changed)):
            row = [self.name, *window.key, window.packed(self.rule)]
            self.store.write("REPLACE INTO alarm_windows VALUES (?, ?, ?, ?)", row)
        if 0 in self._changed:
            floor_ms = self[0].end_ms - KEPT_MS - 2 * MOST_WINDOWS * (self[0].end_ms - self[0].follows_ms)
            self.store.write("DELETE FROM alarm_windows WHERE rule = ? AND end_ms < ?", [self.name, floor_ms])
        self._changed.clear()
        self._firsts.clear()

    def _read(self, side: str, key: Key, limit: int) -> list[Window]:
        return self.store.read(lambda db: records.windows(db, self.name, self.rule, side, key, limit))
