"""What the writers of files need of an export, and the columns that all exports share."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple, Protocol

import pyarrow as pa
import pyarrow.compute as pc

from meshjoin.deployment import Station
from meshjoin.serve.results import Results

TIME = pa.timestamp("ms", "UTC")


class CannotExport(Exception):
    """In that format. It is raised before any of the file is sent."""


class Layout(NamedTuple):
    """What the columns of one text are."""

    place: Sequence[str]
    nodes: Sequence[str]  # those that are a node's id
    accumulated: Sequence[str] = ()  # those that add up over time
    fleet: int = 0  # the version that the text is bound to
    numbers: Mapping[str, pa.DataType] = {}  # their own types, which the export's may be wider than


class Series(NamedTuple):
    """Which columns make time series of an export."""

    time: str
    values: Sequence[str]
    layouts: Mapping[int, Layout] = {}  # of results, by the id of the text
    corrected: str | None = None  # a column that is NULL or false unless a mark has corrected the row
    doubted: Sequence[str] = ()  # those that are true if the row is in doubt
    mistimed: str | None = None  # one that is above 0 if its stamps may be over a second out


class Export(Protocol):
    name: str
    schema: pa.Schema
    node_columns: Sequence[str]
    positions: Sequence[tuple[str, str]]
    """For each of those, the columns that say how far east and north it is."""

    def tables(self) -> Iterator[pa.Table]:
        """The same rows whenever it is called, as a file may be made twice. Raises Removed."""

    def series(self, place: Sequence[str]) -> Series:
        """`place` is the user's choice of columns, if any. Raises CannotExport."""


def free_name(name: str, taken: Iterable[str]) -> str:
    """An export's own columns keep their names, and a user's gives way."""
    taken, free, number = {each.lower() for each in taken}, name, 0
    while free.lower() in taken:
        free = f"{name}_{(number := number + 1)}"
    return free


def real_times(results: Results, times_ms: pa.Array) -> pa.Array:
    if (start := results.time_of(0)) is None:
        return pa.nulls(len(times_ms), TIME)
    return pc.add(times_ms, round(start.timestamp() * 1000)).cast(TIME)


def described(results: Results, stations: Sequence[Station]) -> pa.Table:
    """The id, the name, and how far east and north, of each."""
    east, north = zip(*(results.position_at(each.x, each.y) for each in stations), strict=True)
    columns = [
        pa.array([each.node for each in stations], pa.int64()),
        pa.array([each.name for each in stations], pa.string()),
        pa.array(east, pa.float64()),
        pa.array(north, pa.float64()),
    ]
    return pa.table(columns, ["node", "name", *(("longitude", "latitude") if results.origin else "xy")])
