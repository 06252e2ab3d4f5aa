"""A run folder, loaded but not yet believed.

Frames refer to nodes by their position in `Deployment.stations`; everything else keeps node ids.
"""

import operator
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray

from meshjoin.deployment import Deployment, Lookup
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.rows import read_json, read_rows
from meshjoin.verify.violation import seconds

Integers = NDArray[np.int64]
Mask = NDArray[np.bool_]

EVERYONE = -1  # the addressee of a broadcast
FLEET = "nodes"  # the name under which tables.json has changes of the fleet


class Gap(NamedTuple):
    """A summary leaves out this node's readings from `start` until just before `end`."""

    node: int
    start: int
    end: int


class Doubt(NamedTuple):
    """This node's stamps from `start` until just before `end` may be out by so much."""

    node: int
    start: int
    end: int
    bound_ms: int


class Report(NamedTuple):
    report: int
    query: str
    window_start: int
    window_end: int
    reported_at: int
    revision: int
    status: str
    missing: Sequence[int]
    excluded: Sequence[int] = ()
    no_reading: Sequence[int] = ()
    query_id: int | None = None  # the submission that it answers
    failure: str | None = None  # why the base has no answer
    gaps: Sequence[Gap] = ()
    doubtful_time: Sequence[Doubt] = ()

    @property
    def left_out(self) -> list[Gap]:
        """All that a summary leaves out, within its window."""
        whole = (Gap(node, self.window_start, self.window_end) for node in self.excluded)
        parts = (
            Gap(node, max(start, self.window_start), min(end, self.window_end))
            for node, start, end in self.gaps
        )
        return [*whole, *(gap for gap in parts if gap.start < gap.end)]

    @property
    def title(self) -> str:
        return f"{self.query}, window to {seconds(self.window_end)}, revision {self.revision}"


class Epoch(NamedTuple):
    """What every reader was told after a loss of the base's store."""

    number: int
    began_ms: int
    resumes_ms_by_query: Mapping[str, int]


class Admission(NamedTuple):
    query: str
    admitted: bool
    reason: str | None


class Submission(NamedTuple):
    """An entry of queries.json. It was dropped, paused or replaced at `dropped_ms`."""

    id: int | None
    name: str
    sql: str
    admitted: bool
    submitted_ms: int
    dropped_ms: int | None
    overridden: str | None = None  # the objection over which an operator had it admitted
    tables_version: int = 0  # the newest entry of tables.json that it sees
    paused: bool = False
    renews: int | None = 0  # the submission that it continues over a new table. 0 in an earlier release's
    at_once: bool = False  # it begins, and takes over, by the ends of windows and not by their starts
    reason: str | None = None  # why it was refused, or why the base itself stopped it


@dataclass(frozen=True, eq=False)
class Frames:
    """Transmissions in order of their start. Node `heard_by[i]` heard frame `heard_frame[i]`."""

    queued_us: Integers
    start_us: Integers
    end_us: Integers
    src: Integers
    dst: Integers
    payload_bytes: Integers
    ack: Mask
    heard_frame: Integers
    heard_by: Integers


@dataclass(frozen=True, eq=False)
class Record:
    folder: Path
    strategy: str
    speed: float | None
    ended_ms: int | None  # None if the run does not say
    finish_ms: int  # later than the scenario's if the base had to catch up. 0 if the run does not say
    removed_before_ms: int  # by retention: reports that came before this
    restored_ms: list[int]  # when the base's store was found to have gone back, with no fault to cause it
    shortened_ms: Mapping[int, int]  # by its start, how far a rollback went whose backups had been deleted
    resumed_ms: list[int]  # where the run had been stopped, each time that it was resumed
    unwritable_ms: list[tuple[int, int]]  # the spans in which the base said that it could not commit
    program_failures: int  # exceptions, each of which outages.csv lists as a crash
    admissions: list[Admission]
    history: list[Submission] | None  # oldest first; None if the run folder has none
    reports: list[Report]  # in order of publication
    has_gaps: bool  # otherwise it is of a release that could only leave out whole nodes
    saved: pa.Table
    peaks_bytes: Mapping[int, tuple[int, int]]  # RAM, then flash
    owed_again_ms: Mapping[int | None, list[int]]  # by query id: those that early releases repeated
    outlived_wipe: frozenset[int | None]  # the ids of the queries that owe their windows, even if dropped
    epochs: Sequence[Epoch] | None = None  # None if the run does not say
    first_fleet: list[int] | None = None  # the nodes that the base knew at first, if not all
    base_alone_ms: Sequence[int] = ()  # the starts of the outages of node 0 in which its gateway went on
    unwired_ms: list[tuple[int, int]] | None = None  # of a deployment: when no gateway had a session
    undone_ms: Sequence[tuple[int, int]] = ()  # of a deployment: from each backup until it was restored
    given_queries: Sequence[str] | None = None  # of a deployment: the names in its queries.sql
    dates_from_1970: bool = False  # all its reports are of a release whose SQL knew no calendar

    @cached_property
    def tables(self) -> list[dict[str, Any]]:
        """The entries of tables.json: each table that an operator loaded, oldest first."""
        return read_json(path) if (path := self.folder / "tables.json").exists() else []

    def lookups(self, version: int) -> dict[str, Lookup]:
        """The tables that operators had loaded by then, by their names in lower case."""
        loaded = (entry for entry in self.tables if entry["version"] <= version and entry["name"] != FLEET)
        return {entry["name"].lower(): Lookup.of_json(entry["lookup"]) for entry in loaded}

    def rows(self, query: str) -> list[pa.Table]:
        """A replacement with another select list has a file of its own, such as q.2.parquet."""
        return [_read_parquet(path, ["report"]) for path in self._row_files(query)]

    def reports_with_rows(self, query: str) -> set[int]:
        columns = (_read_parquet(path, ["report"], only=True)[0] for path in self._row_files(query))
        return {report for column in columns for report in column.unique().to_pylist()}

    def queries_with_rows(self) -> list[str]:
        return sorted({path.name.split(".")[0] for path in self._all_row_files})

    def sampled(self, from_ms: int, to_ms: int) -> set[int]:
        """The nodes that saved a reading from `from_ms` until just before `to_ms`."""
        nodes, times_ms = self._saved_by_time
        return set(nodes[slice(*np.searchsorted(times_ms, [from_ms, to_ms]))].tolist())

    def saved_in(self, gap: Gap) -> Integers:
        """The times of the node's readings."""
        nodes, times_ms = self._saved_by_time
        inside = slice(*np.searchsorted(times_ms, [gap.start, gap.end]))
        return times_ms[inside][nodes[inside] == gap.node]

    @cached_property
    def _saved_by_time(self) -> tuple[Integers, Integers]:
        saved = self.saved.sort_by("ts")
        return integers(saved["node"]), integers(saved["ts"])

    def _row_files(self, query: str) -> list[Path]:
        return [path for path in self._all_row_files if path.name.split(".")[0] == query]

    @property
    def _all_row_files(self) -> list[Path]:
        return sorted(self.folder.glob("rows/*.parquet"))


def read_record(folder: Path) -> Record:
    if not folder.is_dir():
        raise ScenarioError.at(folder, None, "there is no such run folder")
    try:
        run = read_json(folder / "run.json")
        strategy, speed = run["strategy"], run["speed"]
        admissions = [
            Admission(entry["query"], entry["admitted"], entry.get("reason"))
            for entry in read_json(folder / "admission.json")
        ]
        history = _read_history(folder / "queries.json")
        owed_again_ms = {} if "reported_at_wipe" in run else dict(run.get("owed_again", ()))
        epochs = [Epoch(**each) for each in run["epochs"]] if "epochs" in run else None
        outlived_wipe = frozenset(run.get("outlived_wipe", ()))
    except (KeyError, TypeError) as error:
        raise ScenarioError.at(folder, None, f"one of its JSON files is malformed: {error}") from None
    memory = read_rows(folder / "memory.csv", ["node", "peak_ram_bytes", "peak_flash_bytes"])
    return Record(
        folder=folder,
        strategy=strategy,
        speed=speed,
        ended_ms=run.get("ended_ms"),
        finish_ms=run.get("finish_ms", 0),
        removed_before_ms=run.get("removed_before_ms", 0),
        restored_ms=run.get("restored_ms", []),
        shortened_ms=dict(run.get("shortened_ms", [])),
        resumed_ms=run.get("resumed_ms", []),
        unwritable_ms=run.get("unwritable_ms", []),
        program_failures=run.get("program_failures", 0),
        admissions=admissions,
        history=history,
        reports=_read_reports(folder / "reports.parquet"),
        has_gaps="gaps" in pq.read_schema(folder / "reports.parquet").names,
        saved=_read_parquet(folder / "saved.parquet", ["node", "ts"]),
        peaks_bytes={
            row.integer("node"): (row.integer("peak_ram_bytes"), row.integer("peak_flash_bytes"))
            for row in memory
        },
        owed_again_ms=owed_again_ms,
        outlived_wipe=outlived_wipe,
        epochs=epochs,
        given_queries=run.get("given_queries"),
        dates_from_1970=run.get("dates_from_1970", False),
        first_fleet=run.get("first_fleet"),
        base_alone_ms=run.get("base_alone_ms", ()),
        unwired_ms=run.get("unwired_ms"),
        undone_ms=run.get("undone_ms", ()),
    )


def _read_history(path: Path) -> list[Submission] | None:
    if not path.exists():
        return None
    entries = read_json(path)
    return [
        Submission(**{key: entry[key] for key in Submission._fields if key in entry}) for entry in entries
    ]


def _read_reports(path: Path) -> list[Report]:
    table = _read_parquet(path, [name for name in Report._fields if name not in Report._field_defaults])
    rows = table.select([name for name in Report._fields if name in table.column_names]).sort_by("report")
    given = [{key: value for key, value in row.items() if value is not None} for row in rows.to_pylist()]
    try:
        for row in given:
            row["doubtful_time"] = [Doubt(**each) for each in row.get("doubtful_time", ())]
        return [Report(**row)._replace(gaps=list(map(_gap, row.get("gaps", ())))) for row in given]
    except (KeyError, TypeError):
        raise ScenarioError.at(path, None, "each of its gaps needs a whole node, start and end") from None


def _gap(fields: Mapping[str, int]) -> Gap:
    return Gap._make(operator.index(fields[name]) for name in Gap._fields)


def read_frames(folder: Path, deployment: Deployment) -> Frames:
    path = folder / "frames.parquet"
    table = _read_parquet(path, ["queued_us", "start_us", "src", "dst", "data", "ack", "heard"])
    table = table.sort_by("start_us").combine_chunks()
    ids = np.array([station.node for station in deployment.stations])

    def indexes(nodes: Integers) -> Integers:
        if len(strangers := np.setdiff1d(nodes, ids)):
            raise ScenarioError.at(path, None, f"node {strangers[0]} is not in this scenario")
        return np.searchsorted(ids, nodes)

    start_us, dst = integers(table["start_us"]), integers(table["dst"])
    payload_bytes, radio = integers(pc.binary_length(table["data"])), deployment.settings.radio
    dst[dst != EVERYONE] = indexes(dst[dst != EVERYONE])
    return Frames(
        queued_us=integers(table["queued_us"]),
        start_us=start_us,
        end_us=start_us + (radio.overhead_bytes + payload_bytes) * 8_000_000 // radio.bitrate,
        src=indexes(integers(table["src"])),
        dst=dst,
        payload_bytes=payload_bytes,
        ack=table["ack"].to_numpy().astype(bool),
        heard_frame=np.repeat(np.arange(len(table)), integers(pc.list_value_length(table["heard"]))),
        heard_by=indexes(integers(pc.list_flatten(table["heard"]))),
    )


def integers(column: pa.ChunkedArray) -> Integers:
    return column.to_numpy().astype(np.int64)


def _read_parquet(path: Path, required: Sequence[str], only: bool = False) -> pa.Table:
    try:
        with pq.ParquetFile(path) as file:
            table = file.read(list(required) if only else None)
    except (OSError, pa.ArrowException):
        problem = "is not a readable Parquet file" if path.exists() else "is missing"
        raise ScenarioError.at(path, None, problem) from None
    for name in required:
        if name not in table.column_names or table.column(table.column_names.index(name)).null_count:
            raise ScenarioError.at(path, None, f"needs a value for {name} in every row")
    return table
