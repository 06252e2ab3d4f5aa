"""What nodes have said of their stamps: the spans in which those may be over a second out.

A doubt changes no row and names no node as missing, so it is kept beside the reports. Each is stored with the
number of the next report, and a report lists those that came before it. So none ever changes.
"""

import sqlite3
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from meshjoin.store.file import require_whole
from meshjoin.store.store import Store, StoreError

NODE, START, END, BOUND, FROM_REPORT = range(5)


class Doubt(NamedTuple):
    """The node's stamps, from its start until just before its end, may be out by so much."""

    node: int
    start_ms: int
    end_ms: int
    bound_ms: int


def _rows(db: sqlite3.Connection) -> list[tuple[int, ...]]:
    require_whole(db, "doubts")
    return db.execute("SELECT * FROM doubts ORDER BY rowid").fetchall()


class DoubtKeeper:
    """A node repeats its doubts with every answer. Only what is new is committed."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._stored: dict[int, list[Doubt]] | None = None  # by node, once one has come
        self._unsaved: list[Doubt] = []

    def take(self, doubts: Iterable[Doubt]) -> None:
        """Of any that arrive together. Those that the store cannot take wait for the next arrival."""
        self._unsaved += (doubt for doubt in doubts if doubt not in self._unsaved)
        if self._unsaved:
            with suppress(StoreError):
                self._save()

    def _save(self) -> None:
        store = self._store
        if self._stored is None:
            self._stored = {}
            for row in store.read(_rows):
                self._stored.setdefault(row[NODE], []).append(Doubt(*row[:FROM_REPORT]))
        stored = self._stored
        if new := [d for d in self._unsaved if not any(_covers(each, d) for each in stored.get(d.node, ()))]:
            with store.transaction():
                for doubt in new:
                    store.write("INSERT INTO doubts VALUES (?, ?, ?, ?, ?)", [*doubt, store.next_report])
        for doubt in new:
            stored.setdefault(doubt.node, []).append(doubt)
        self._unsaved = []


class DoubtReader:
    """It reads the table again whenever its checksum has changed."""

    def __init__(self, read: Callable[[Callable[[sqlite3.Connection], list]], list]) -> None:
        self._read = read
        self._known: tuple[object, np.ndarray] = None, np.empty((0, 5), np.int64)

    def all(self) -> np.ndarray:
        """A row for each."""

        def refresh(db: sqlite3.Connection) -> list[np.ndarray]:
            total = db.execute("SELECT total FROM checksums WHERE part = 'doubts'").fetchall()
            if total != (known := self._known)[0]:
                self._known = known = total, np.array(_rows(db), np.int64).reshape(-1, 5)
            return [known[1]]

        return next(iter(self._read(refresh)), self._known[1][:0])

    def before(self, report: int, start_ms: int, end_ms: int, sources: Collection[int]) -> list[Doubt]:
        """That report's: those with a reading that may have been taken in its window, or stamped into it."""
        rows = self.all()
        bears = (rows[:, START] - rows[:, BOUND] < end_ms) & (start_ms < rows[:, END] + rows[:, BOUND])
        found = rows[bears & (rows[:, FROM_REPORT] <= report), :FROM_REPORT].tolist()
        widest: list[Doubt] = []
        for each in sorted(map(Doubt._make, found), key=lambda d: (d.node, d.start_ms, -d.end_ms)):
            if each.node in sources and not (
                widest and widest[-1].node == each.node and _covers(widest[-1], each)
            ):
                widest.append(each)
        return widest

    def bounds_ms(self, nodes: np.ndarray, stamps_ms: np.ndarray) -> np.ndarray:
        """For each of these readings, or 0 if it is in no doubt."""
        rows, bounds_ms = self.all(), np.zeros(len(nodes), np.int64)
        if len(rows) and len(nodes):
            rows = rows[(rows[:, START] <= stamps_ms.max()) & (rows[:, END] > stamps_ms.min())]
            order = np.argsort(nodes, kind="stable")
            edges = nodes[order].searchsorted([rows[:, NODE], rows[:, NODE] + 1]).T
            for row, (first, last) in zip(rows, edges, strict=True):
                own = order[first:last]
                inside = own[(row[START] <= stamps_ms[own]) & (stamps_ms[own] < row[END])]
                bounds_ms[inside] = np.maximum(bounds_ms[inside], row[BOUND])
        return bounds_ms


def _covers(one: Doubt, other: Doubt) -> bool:
    return one.start_ms <= other.start_ms and other.end_ms <= one.end_ms and other.bound_ms <= one.bound_ms
