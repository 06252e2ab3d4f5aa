"""Reads readings and spans from the store, from any thread or process, and condenses the evidence.

The base lets evidence go once no window needs it, but leaves a copy of each record in `uncondensed`. Here
those become spans, away from the base's loop. A record is removed in the transaction that adds its spans, so
nothing is lost at whatever moment the base is killed.

Spans must be read before the readings that they speak of. Evidence and its readings are committed together,
so a span that says "measured" then never lacks any.
"""

from collections.abc import Collection, Iterator, Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from sqlalchemy import Column, select

from meshjoin.base.errors import Expired
from meshjoin.base.evidence.dossier import unpack_evidence
from meshjoin.base.evidence.ledger import Ledger, Span
from meshjoin.base.history import spans
from meshjoin.base.history.bands import Bands
from meshjoin.base.history.spans import END, START, STATION
from meshjoin.base.results.archive import Archive
from meshjoin.base.store import Database, unpack_readings
from meshjoin.base.store.schema.core import readings, recalled
from meshjoin.base.store.schema.history import history, uncondensed
from meshjoin.deployment import MAX_NODE_ID, Deployment
from meshjoin.query.boxes import Readings

CONDENSED_AT_ONCE = 20  # records: about ten minutes, which until then each reader has to work through
CHUNKS_AT_ONCE = 50
TS = 1  # the column of a chunk of readings


class Cursor(NamedTuple):
    """The last chunks that a follower has had, of readings that came for windows and for questions."""

    live: int = 0
    recalled: int = 0


class History:
    """Stations are named by their index in the deployment."""

    def __init__(self, archive: Archive) -> None:
        self._archive, self._database = archive, archive.database
        self._width = self._deployment.width
        self._bands = lru_cache(1)(self._make_bands)
        self._spans_in = lru_cache(2 * CONDENSED_AT_ONCE)(self._find_spans)

    def has_enough_to_condense(self) -> bool:
        return bool(self._database.rows(select(uncondensed.c.id).offset(CONDENSED_AT_ONCE - 1).limit(1)))

    def condense(self, writer: Database) -> None:
        """The oldest records. `writer` is the base's own, which is fenced. Raises StoreError."""
        records = self._database.rows(select(uncondensed).order_by(uncondensed.c.id).limit(CONDENSED_AT_ONCE))
        ledger = self._overlaid([self._spans_in(data) for _, data in records])
        stations = range(len(ledger.columns))
        rows = spans.as_array(((s, span) for s in stations for span in ledger.spans_of(s)), self._width)
        with writer.write() as db:
            if len(rows):
                span = {"first_ms": int(rows[:, START].min()), "last_ms": int(rows[:, END].max())}
                db.execute(history.insert(), span | {"data": spans.packed(rows)})
            db.execute(uncondensed.delete().where(uncondensed.c.id.in_([number for number, _ in records])))

    def spans(self, stations: Sequence[int], start_ms: int, end_ms: int) -> dict[int, list[Span]]:
        """For each station, spans that cover [start_ms, end_ms) exactly."""
        ledger = self._overlaid(list(self.claims(stations, start_ms, end_ms)))
        return {s: spans.tiled(ledger.spans_of(s), ledger.columns[s], start_ms, end_ms) for s in stations}

    def claims(self, stations: Collection[int], start_ms: int, end_ms: int) -> Iterator[np.ndarray]:
        """Arrays of spans within [start_ms, end_ms). Each is true, but they overlap and have no order."""
        # A record that is condensed meanwhile is then read twice. In the other order it would be missed.
        records = [data for (data,) in self._database.rows(select(uncondensed.c.data))]
        records += filter(None, self._blobs(recalled.c.evidence, start_ms, end_ms))
        condensed = filter(None, self._blobs(history.c.data, start_ms, end_ms))
        is_wanted, start_ms = self._mask(stations), max(start_ms, self._archive.kept_from_ms())
        for arrays in (
            map(self._spans_in, records),
            (spans.unpacked(data, self._width) for data in condensed),
        ):
            for rows in arrays:
                rows = rows[
                    is_wanted[rows[:, STATION]] & (rows[:, START] < end_ms) & (rows[:, END] > start_ms)
                ]
                rows[:, [START, END]] = rows[:, [START, END]].clip(start_ms, end_ms)
                yield rows

    def readings(self, stations: Collection[int], start_ms: int, end_ms: int) -> Iterator[Readings]:
        """Each reading once, in order of time and then of station, a part at a time. Raises Expired."""
        chunks = sorted(
            (first_ms, kind, number)
            for kind, column in enumerate(_READINGS)
            for number, first_ms in self._overlapping(column, start_ms, end_ms)
        )
        is_wanted, held = self._mask(stations), np.empty((0, 2 + self._width), np.int64)
        for at in range(0, len(chunks), CHUNKS_AT_ONCE):
            page, following = chunks[at : at + CHUNKS_AT_ONCE], chunks[at + CHUNKS_AT_ONCE :][:1]
            parts = [held]
            for kind, column in enumerate(_READINGS):
                for data in self._load(column, [number for _, of, number in page if of == kind]):
                    if data is None:
                        raise Expired("retention has just removed some of these readings: start later")
                    rows = unpack_readings(data, self._width)
                    parts.append(
                        rows[is_wanted[rows[:, 0]] & (start_ms <= rows[:, TS]) & (rows[:, TS] < end_ms)]
                    )
            rows = _in_order(np.concatenate(parts))
            # No later chunk has a reading from before its own first.
            ready = int(rows[:, TS].searchsorted(following[0][0])) if following else len(rows)
            rows, held = rows[:ready], rows[ready:]
            if len(rows):
                yield Readings(rows[:, 0], rows[:, TS], rows[:, 2:])

    def readings_after(self, cursor: Cursor, most_chunks: int) -> tuple[Readings, Cursor]:
        """In the order in which they reached the base, however old they were. A reading may come twice."""
        parts, numbers = [np.empty((0, 2 + self._width), np.int64)], []
        for column, after in zip(_READINGS, cursor, strict=True):
            key = _key(column)
            found = self._database.rows(
                select(key, column).where(key > after).order_by(key).limit(most_chunks)
            )
            parts += [unpack_readings(data, self._width) for _, data in found]
            numbers.append(found[-1][0] if found else after)
        rows = _in_order(np.concatenate(parts))
        return Readings(rows[:, 0], rows[:, TS], rows[:, 2:]), Cursor(*numbers)

    @property
    def _deployment(self) -> Deployment:
        """Look at it after reading from the store, so that it has every station that was read of."""
        return self._archive.fleet().deployment

    def _make_bands(self, _stations: int) -> Bands:
        return Bands(self._deployment, lambda key: self._archive.answerer(key[0]).joins[key[1]])

    def _find_spans(self, record: bytes) -> np.ndarray:
        said, batches = unpack_evidence(record)
        bands = self._bands(len(self._deployment.stations))
        proved = [each for batch in batches for each in bands.proved_by(batch)]
        return spans.as_array([*said, *proved], self._width)

    def _overlaid(self, arrays: list[np.ndarray]) -> Ledger:
        """The ledger is quickest when it is told of times in their order."""
        ledger, rows = Ledger(self._deployment, 0), np.concatenate([spans.as_array((), self._width), *arrays])
        for station, span in spans.of_array(rows[rows[:, START].argsort(kind="stable")]):
            ledger.narrow(station, span)
        return ledger

    def _mask(self, stations: Collection[int]) -> np.ndarray:
        """With room for any that are added while it is in use."""
        return np.isin(np.arange(MAX_NODE_ID + 1), list(stations))

    def _overlapping(self, column: Column[bytes], start_ms: int, end_ms: int) -> Sequence[Sequence[int]]:
        """The number of each chunk, and its first moment."""
        row = column.table.c
        chunks = select(_key(column), row.first_ms).where(row.last_ms >= start_ms, row.first_ms < end_ms)
        return self._database.rows(chunks)

    def _blobs(self, column: Column[bytes], start_ms: int, end_ms: int) -> Iterator[bytes | None]:
        numbers = [number for number, _ in self._overlapping(column, start_ms, end_ms)]
        for at in range(0, len(numbers), CHUNKS_AT_ONCE):
            yield from self._load(column, numbers[at : at + CHUNKS_AT_ONCE])

    def _load(self, column: Column[bytes], numbers: list[int]) -> list[bytes | None]:
        """None for a chunk that retention has removed."""
        rows = self._database.rows(select(_key(column), column).where(_key(column).in_(numbers)))
        return list(map({number: data for number, data in rows}.get, numbers))


_READINGS = (readings.c.data, recalled.c.readings)


def _key(column: Column[bytes]) -> Column[int]:
    [key] = column.table.primary_key
    return key


def _in_order(rows: np.ndarray) -> np.ndarray:
    """Readings by time and then by station, with each only once."""
    rows = rows[np.lexsort((rows[:, 0], rows[:, TS]))]
    return rows[np.diff(rows[:, :2], axis=0, prepend=-1).any(axis=1)]
