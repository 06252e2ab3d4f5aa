"""What a wipe took, and the *stand-ins*: reports that are made again for the readers that lack them.

The base is told the number and the window of each lost report, and nothing that the mesh had said. Their
order gives each a *place*. A stand-in's number is its place, counted from just above every lost number, and
so below every later report's. A reader's cursor therefore says by itself which stand-ins it lacks: whether it
is a lost number, a stand-in's or a later one. Nothing need be kept about any one reader, and none sees
another's stand-ins.

Stand-ins lie outside the chain of the store's reports. Like those that they replace, none is followed by any.
"""

import json
import sqlite3
import zlib
from base64 import b64decode, b64encode
from collections.abc import Iterable, Mapping, Sequence
from enum import IntEnum

import numpy as np

from meshjoin.store.tables import QueryRecord, Report, Wipe, state_of, wipe_of

REQUESTS = "requests for stand-ins"  # a key of the state

Key = tuple[int, int]
"""Of a window: the id of its query, and its start."""


def requests(db: sqlite3.Connection) -> dict[int, tuple[int, int]]:
    """By the id of a text: the first place that any of its readers has lacked, and since when."""
    return {query_id: (place, at_ms) for query_id, place, at_ms in state_of(db, REQUESTS) or ()}


class Unasked(IntEnum):
    """Why a stand-in is made though no reader's cursor lacks it."""

    IN_TRANSIT = 0  # it came just before the wipe, so that its alarms may have reached nobody
    AWAITED = 1  # an earlier stand-in lacked a source, and its readers have gone on

    def keys_in(self, wipe: Wipe) -> set[Key]:
        return {(query_id, start_ms) for query_id, start_ms, why in wipe.unasked if why == self}

    def rows(self, keys: Iterable[Key]) -> list[tuple[int, int, int]]:
        return [(*key, self.value) for key in sorted(keys)]


class LostReports:
    def __init__(self, wipe: Wipe) -> None:
        self._numberings, self._reported_ms = wipe.numberings, wipe.reported_ms
        self.numbers, self.query_ids, self._starts_ms = unpacked(wipe.lost).T
        last_words = {self.key_at(place): place for place in range(len(self.numbers))}
        for key in [*keys_of(wipe.unsettled_ms), *filter(self.is_still_owed, last_words)]:
            last_words.pop(key, None)
        self.has_stand_in = np.zeros(len(self.numbers), bool)
        """By place: whether that was the final word on its window. Every reader lacks the others'."""
        self.has_stand_in[list(last_words.values())] = True

    def __len__(self) -> int:
        return len(self.numbers)

    def is_still_owed(self, key: Key) -> bool:
        """Its report came only just before the wipe, and was not its last."""
        return key[1] > self._reported_ms.get(key[0], -1)

    def key_at(self, place: int) -> Key:
        return int(self.query_ids[place]), int(self._starts_ms[place])

    def number_at(self, place: int) -> int:
        """Of the stand-in."""
        return self._numberings[-1][0] + int(place)

    def place_after(self, cursor: int) -> int:
        """The first that a reader lacks."""
        for first, count in self._numberings:
            if first <= cursor < first + count:
                return cursor - first + 1
        return int(self.numbers.searchsorted(cursor, "right"))

    def place_of(self, number: int) -> int | None:
        """If a lost report had that number, or a stand-in may have."""
        place = self.place_after(number) - 1
        is_stand_in = any(first <= number < first + count for first, count in self._numberings)
        return place if is_stand_in or (place >= 0 and self.numbers[place] == number) else None

    def lacked_from(self, place: int, query_ids: Sequence[int]) -> np.ndarray:
        """The places of the stand-ins that a reader of these texts lacks."""
        return place + np.flatnonzero(self.has_stand_in[place:] & np.isin(self.query_ids[place:], query_ids))

    def places_of(self, key: Key) -> list[int]:
        """Of all the reports on that window."""
        return np.flatnonzero((self.query_ids == key[0]) & (self._starts_ms == key[1])).tolist()


def went_with_the_wipe(record: QueryRecord, named: Iterable[QueryRecord], wipe: Wipe) -> bool:
    """Its query was dropped before the wipe's end. `named` are all the submissions under its name.
    One that was only replaced or paused goes on, whatever becomes of it afterwards."""
    if record.dropped_ms is None or record.dropped_ms > wipe.ended_ms:
        return False
    for later in named:
        if later.admitted and later.id > record.id and later.submitted_ms < (record.dropped_ms or 0):
            record = later
    has_ended = record.dropped_ms is not None and record.dropped_ms <= wipe.ended_ms
    return has_ended and record.id not in wipe.outliving


def gone_with(wipe: Wipe, records: Sequence[QueryRecord]) -> set[int]:
    """The ids of all such texts."""
    return {
        each.id
        for each in (records if wipe.ended_ms else ())
        if each.admitted
        and went_with_the_wipe(each, (r for r in records if r.name.lower() == each.name.lower()), wipe)
    }


def keys_of(starts_ms: Mapping[int, Iterable[int]]) -> set[Key]:
    return {(query_id, start_ms) for query_id, each in starts_ms.items() for start_ms in each}


def packed(lost: np.ndarray) -> str:
    """A row for each report: its number, and its window's key. There may be half a million."""
    return b64encode(zlib.compress(np.diff(lost, axis=0, prepend=0).T.astype("<i8").tobytes())).decode()


def unpacked(lost: str) -> np.ndarray:
    steps = np.frombuffer(zlib.decompress(b64decode(lost)) if lost else b"", "<i8")
    return steps.reshape(3, len(steps) // 3).T.cumsum(axis=0)


def is_reported(db: sqlite3.Connection, key: Key) -> bool:
    """Since the wipe, and to every reader."""
    return bool(db.execute("SELECT 1 FROM reports WHERE query_id = ? AND window_start = ?", key).fetchall())


def stand_ins(db: sqlite3.Connection, where: str, *parameters: int) -> list[Report]:
    rows = db.execute(f"SELECT record FROM stand_ins WHERE {where}", parameters).fetchall()
    try:
        return [Report.of_row(json.loads(record)) for (record,) in rows]
    except (ValueError, TypeError):
        raise sqlite3.DatabaseError("a row is not the one that was written") from None


def open_stand_ins(db: sqlite3.Connection) -> list[Report]:
    """Those that may yet be replaced."""
    found = {(each.query_id, each.window_start): each for each in stand_ins(db, "NOT final")}
    return [report for key, report in found.items() if not is_reported(db, key)]


def awaited(db: sqlite3.Connection) -> set[Key]:
    """The windows of which a reader may be owed more, though its cursor has passed them."""
    unfinished = {(each.query_id, each.window_start) for each in stand_ins(db, "NOT final")}
    return unfinished | Unasked.AWAITED.keys_in(wipe_of(db))
