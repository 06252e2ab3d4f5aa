"""The values that go into the store and come out of it."""

import re
import zlib
from collections.abc import Callable, Mapping, Sequence
from datetime import datetime
from typing import Any, NamedTuple

import numpy as np

from meshjoin.deployment import Lookup

ZLIB_LEVEL = 1  # the quickest already leaves only a quarter


class QueryRecord(NamedTuple):
    """One submission. A name may be used again once its query has been dropped."""

    id: int
    name: str
    sql: str
    admitted: bool
    reason: str | None  # for a refusal
    warning: str | None
    submitted_ms: int
    dropped_ms: int | None = None
    paused: bool = False  # dropped, but meant to be resumed
    suspended: str | None = None  # why the base itself stopped it. It then reports nothing more
    overridden: str | None = None  # the objection over which an operator had it admitted
    tables_version: int = 0  # the newest `TableVersion` that it sees

    @property
    def state(self) -> str:
        if not self.admitted:
            return "refused"
        if self.dropped_ms is None:
            return "running"
        if not self.paused:
            return "dropped"
        return "suspended" if self.suspended else "paused"


class Report(NamedTuple):
    report: int
    query_id: int
    query: str
    window_start: int
    window_end: int
    reported_at: int
    revision: int
    missing: list[int]
    causes: list[str]  # for each missing node: unreachable, hole or late
    rows: int  # that this revision adds to a listing, or all of a summary's
    total_rows: int
    after_chunk: int
    upto_chunk: int
    final: bool  # no revision will follow: it is complete, or lacks only what no log holds
    excluded: tuple[int, ...] = ()  # the missing nodes whose readings a summary leaves out
    no_reading: tuple[int, ...] = ()  # the sources that are known to have taken none in the window
    follows: int = 0  # the number of the report before it in the store, of any query
    provisional_rows: int | None = None  # of a summary's rows, those that the excluded could change

    @property
    def status(self) -> str:
        return "incomplete" if self.missing else "complete"

    @property
    def is_summary(self) -> bool:
        return self.provisional_rows is not None

    @classmethod
    def of_row(cls, row: Sequence[Any]) -> "Report":
        report = cls._make(row)
        return report._replace(excluded=tuple(report.excluded), no_reading=tuple(report.no_reading))


class Total(NamedTuple):
    """Of all the reports of one kind."""

    query: str
    status: str
    revised: bool
    reports: int
    rows: int


class TableVersion(NamedTuple):
    """A lookup table as an operator loaded it. Versions rise across all tables."""

    version: int
    name: str
    loaded_ms: int
    lookup: Lookup


class Edit(NamedTuple):
    """One thing that was done in the field. What it leaves as None stays as it was."""

    action: str  # add, move, retire, replace or battery
    node: int
    kind: str | None = None  # of a node that is added
    by: int | None = None  # the node that replaces it
    x: int | None = None
    y: int | None = None
    static: Mapping[str, str | float | None] | None = None
    battery_j: float | None = None

    def as_json(self) -> dict[str, Any]:
        return {name: value for name, value in self._asdict().items() if value is not None}


class FleetChange(NamedTuple):
    version: int
    recorded_ms: int
    from_ms: int  # windows that start at or after this have the new fleet
    first_query_id: int  # and so have the queries with this id or a higher one
    edits: tuple[Edit, ...]


class Notice(NamedTuple):
    """Tells the operator what the store has lost, or may have.

    The base has no calendar, so the text gives its times by `mesh_time`.
    """

    at_ms: int
    text: str

    def dated(self, time_of: Callable[[int], datetime]) -> "Notice":
        """With real times in its text."""

        def real(found: re.Match[str]) -> str:
            return time_of(int(found[0][:-2].replace(",", "")) * 1000).isoformat(" ", "seconds")

        return self._replace(text=_MESH_TIME.sub(real, self.text))


_MESH_TIME = re.compile(r"(?:(?<= at )|(?<= after ))[\d,]+ s\b")


def mesh_time(time_ms: int) -> str:
    """To follow "at" or "after"."""
    return f"{time_ms // 1000:,} s"


def pack_readings(rows: np.ndarray) -> bytes:
    return zlib.compress(rows.tobytes(), ZLIB_LEVEL)


def unpack_readings(data: bytes, width: int) -> np.ndarray:
    """A row for each reading: station index, ts, values."""
    return np.frombuffer(zlib.decompress(data), np.int64).reshape(-1, 2 + width)
