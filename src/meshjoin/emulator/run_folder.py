"""The folder that a run leaves behind.

The two long records, frames and saved readings, stream out in row groups. `run.json` is written
first and again last, so it marks a folder as ours, and one that says
`"finished": true` is whole. No write is lost for lack of room: the run waits at it, or ends there.
"""

import csv
import json
import re
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass
from functools import partial
from io import BytesIO
from pathlib import Path
from pkgutil import resolve_name
from typing import Any, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from meshjoin import disk
from meshjoin.deployment import Deployment
from meshjoin.emulator.board import Software, Usage
from meshjoin.emulator.energy import Account
from meshjoin.emulator.found import Found
from meshjoin.emulator.migrations import DRAFT_NAME, FOLDER_VERSION, LOG_NAME, READY_NAME, require_known
from meshjoin.emulator.radio_time import SPANS, SPANS_NAME, SUMS_NAME, frames_schema, write_sums
from meshjoin.emulator.stamp_files import DOUBTS_NAME, NOTED, write_stamps
from meshjoin.folder_lock import FolderLock
from meshjoin.query.boxes import Readings
from meshjoin.scenario.kept import KEPT_NAME
from meshjoin.scenario.measurements import gathered, write_measurements
from meshjoin.scenario.model import Fault, Trace
from meshjoin.scenario.write import write_faults
from meshjoin.store.paths import STORE_NAME, remove_log

KEY_NAME = "mesh.key"
NODES_NAME = "nodes"
FAILURES_NAME = "failures.log"
_COPIES = [copy + state for copy in (STORE_NAME, "base.commits") for state in ("", ".new", ".replaced")]
AFTER_A_WIPE = "stand-ins", "afresh"  # of an earlier release, with reports and rows of their own
OUR_FILES = (
    *("run.json", KEY_NAME, LOG_NAME, "resume.synced", FAILURES_NAME, "found.bin", KEPT_NAME),
    *(DRAFT_NAME, f"{DRAFT_NAME}/*", READY_NAME, f"{READY_NAME}/*"),
    *("frames.parquet", "saved.parquet", "memory.csv", "energy.csv", "outages.csv", SPANS_NAME, SUMS_NAME),
    *(DOUBTS_NAME, "readings", "rows", NODES_NAME, f"{NODES_NAME}/*.away", f"{NODES_NAME}/*.disk"),
    *(f"{NODES_NAME}/#.{part}" for part in ("flash", "undo", "undo/#", "pid")),
    *(db + part for db in (*_COPIES, "base.backups/draft") for part in ("", "-wal", "-shm", "-journal")),
    *(f"{STORE_NAME}.lock", "writer.id"),
    *("base.backups", "base.backups/#.copy", "base.backups/#.log"),
    *("queries.json", "tables.json", "admission.json", "reports.parquet", "report.html"),
    *(f"{folder}{part}" for folder in AFTER_A_WIPE for part in ("", "/reports.parquet", "/rows")),
    *("api.json", "audit.jsonl", "service.jsonl", "service.jsonl.#", "mqtt.cursor", "clients.cursor"),
)
"""What a run, its service and `meshjoin report` leave in the folder. `#` is a number, and `*` any name.
With drafts, and the files of its own queries and tables, that is all that may go."""
_OURS = re.compile("|".join(OUR_FILES).replace(".", r"\.").replace("#", "-?[0-9]+").replace("*", "[^/]+"))
ROW_GROUP_ROWS = 50_000
SAVED = pa.schema({"node": pa.int32(), "ts": pa.int64()})
FRAMES = pa.schema(
    {
        "queued_us": pa.int64(),
        "start_us": pa.int64(),
        "src": pa.int32(),
        "dst": pa.int32(),
        "data": pa.binary(),
        "ack": pa.bool_(),
        "heard": pa.list_(pa.int32()),
        "counter": pa.uint32(),
        "tag": pa.binary(),
    }
)

T = TypeVar("T")


@dataclass(frozen=True)
class Summary:
    """`days` until the first battery, that of `hottest_node`, is empty. `radio_j` is after warm-up."""

    ended_ms: int
    frames: int
    saved_readings: int
    rejected_frames: int
    outages: int
    peak_ram_bytes: int
    radio_j: float
    days: float
    hottest_node: int
    joined_in_mesh: float | None


def clear(path: Path) -> None:
    """Empty the folder of a run that is over, and refuse to remove anything else."""
    if _is_vacant(path):
        return
    if not is_a_run(facts_of(path)):
        raise FileExistsError(f"{path} does not look like a run folder, so it is left alone")
    with closing(FolderLock(path)):
        entries = sorted(path.rglob("*"))
        named = _row_files(path) | {_readings_file(path, name) for name in facts_of(path).get("tables", ())}
        for entry in entries:
            name = entry.relative_to(path).as_posix().removesuffix(disk.DRAFT_SUFFIX)
            if not (entry in named or _OURS.fullmatch(name)):
                raise FileExistsError(f"no run wrote {entry}, so its folder is left alone: move it out first")
        remove_log(path / STORE_NAME)  # which may be on another disk
        for entry in sorted(reversed(entries), key=lambda entry: entry.name == "run.json"):  # that goes last
            if entry.is_dir() and not entry.is_symlink():
                entry.rmdir()
            else:
                entry.unlink(missing_ok=True)


def _row_files(path: Path) -> set[Path]:
    """At most one for each admitted text. queries.json is written before them, and goes after them."""
    texts = Counter[str]()
    with suppress(FileNotFoundError, ValueError):
        records = json.loads((path / "queries.json").read_text())
        texts.update(record["name"] for record in records if record["admitted"])
    stems = (f"{name}.{n + 1}" if n else name for name, count in texts.items() for n in range(count))
    return {path / folder / "rows" / f"{stem}.parquet" for stem in stems for folder in (".", *AFTER_A_WIPE)}


def _readings_file(path: Path, table: str) -> Path:
    return path / "readings" / f"{table}.parquet"


def _claim_vacant(path: Path) -> FolderLock:
    path.mkdir(parents=True, exist_ok=True)
    lock = FolderLock(path)
    if _is_vacant(path):
        return lock
    lock.close()
    if (path / LOG_NAME).exists():
        raise FileExistsError(
            f"{path} holds a run that has not finished: carry on with `meshjoin run --resume`, "
            "choose another folder, or delete its reports and every node's log with --force"
        )
    raise FileExistsError(f"{path} already exists: choose another folder, or replace it with --force")


def stopped_run(path: Path) -> dict[str, Any]:
    """What run.json says of a run that can be resumed."""
    require_known(path, facts := facts_of(path))
    if facts.get("finished"):
        raise FileExistsError(f"the run in {path} has finished, so there is nothing to resume")
    if not (facts and (path / LOG_NAME).exists()):
        raise FileNotFoundError(f"{path} holds no run of `meshjoin run` to resume")
    return facts


def is_a_run(facts: Mapping[str, Any]) -> bool:
    return {"strategy", "seed", "speed", "finished"} <= facts.keys()


def is_finished(path: Path) -> bool:
    return bool(facts_of(path).get("finished"))


def facts_of(path: Path) -> dict[str, Any]:
    """Empty unless the folder has a run.json that can be read."""
    with suppress(FileNotFoundError, NotADirectoryError, ValueError):
        if isinstance(facts := json.loads((path / "run.json").read_text()), dict):
            return facts
    return {}


def key_of(folder: Path) -> bytes:
    """Empty if there is none yet."""
    return bytes.fromhex(path.read_text()) if (path := folder / KEY_NAME).exists() else b""


def _is_vacant(path: Path) -> bool:
    return not path.exists() or (path.is_dir() and not any(path.iterdir()))


def _give_up(error: Exception) -> None:
    raise error


class ParquetStream:
    """Parquet's writer cannot go on after a write has failed, so it writes to memory, for `spool`."""

    def __init__(self, path: Path, schema: pa.Schema) -> None:
        self.rows: list[Any] = []
        self._written = 0
        self._schema = schema
        path.write_bytes(b"")
        self.spool, self._encoded = disk.Spool(path), BytesIO()
        self._writer = pq.ParquetWriter(self._encoded, schema, compression="zstd")

    def __len__(self) -> int:
        return self._written + len(self.rows)

    def after(self, count: int) -> list[Any]:
        """The rows that follow the first `count`. None of them may have been flushed."""
        return self.rows[count - self._written :]

    def flush(self) -> None:
        if self.rows:
            columns = pa.array(self.rows, pa.struct(self._schema)).flatten()
            self._writer.write_table(pa.table(columns, schema=self._schema))
            self._written += len(self.rows)
            self.rows.clear()
            self._spool_encoded()

    def close(self) -> None:
        self.flush()
        self._writer.close()
        self._spool_encoded()

    def _spool_encoded(self) -> None:
        self.spool.add(self._encoded.getvalue())
        self._encoded.seek(0)
        self._encoded.truncate()


class RunFolder:
    def __init__(
        self,
        path: Path,
        deployment: Deployment,
        software: Software,
        resumed: FolderLock | None = None,
        **facts: object,
    ) -> None:
        """To resume a run, give its lock. The long records begin empty, to be filled again from the log."""
        for stale in _row_files(path) if resumed else ():
            stale.unlink(missing_ok=True)
        self.lock = resumed or _claim_vacant(path)
        self.path = path
        self.store_path = path / STORE_NAME
        self._deployment, self._software = deployment, software
        self._facts = {"version": FOLDER_VERSION} | facts | {"tables": list(deployment.settings.tables)}
        self.write_log: Callable[[], None] = lambda: None
        """Brings the write-ahead log up to date, if the run keeps one."""
        self.await_room: Callable[[Exception], None] = _give_up
        """Called again and again while the disk is full."""
        self._failures = disk.Spool(path / FAILURES_NAME)
        self._write_facts({"finished": False})
        radio, self._drifts = deployment.settings.radio, deployment.settings.drift_ppm > 0
        self.frames = ParquetStream(path / "frames.parquet", frames_schema(FRAMES, radio))
        self.saved = ParquetStream(path / "saved.parquet", NOTED if self._drifts else SAVED)
        self.spans = ParquetStream(path / SPANS_NAME, SPANS) if radio.is_sampled else None
        self._streams = [each for each in (self.frames, self.saved, self.spans) if each is not None]
        self.found = Found(path / "found.bin")

    @property
    def can_be_resumed(self) -> bool:
        return (self.path / LOG_NAME).exists()

    def insist(self, write: Callable[..., T], *args: object) -> T:
        """`write` must be safe to repeat."""
        return disk.once_there_is_room(partial(write, *args), self.await_room)

    def write_ahead(self) -> None:
        """Call it before anything is done that a resumed run would have to know of."""
        self.insist(self.write_log)

    def keep_key(self, key: bytes) -> None:
        """For the run's owner alone. With it, the frame log can be read."""
        disk.put(self.path / KEY_NAME, f"{key.hex()}\n".encode(), mode=0o600)

    def kept_key(self) -> bytes:
        return key_of(self.path)

    def archive(self) -> Any:
        """A reader of the base's store as it is now."""
        return resolve_name(self._software.archive)(self.store_path, self._deployment)

    def log_failure(self, node: int, now_ms: int, traceback: str) -> Path:
        self._failures.add(f"Node {node} at {now_ms / 1000} s:\n{traceback}\n".encode())
        disk.if_there_is_room(self._failures.flush)
        return self._failures.path

    def spill(self) -> None:
        self.write_ahead()
        for stream in self._streams:
            if len(stream.rows) >= ROW_GROUP_ROWS:
                stream.flush()
        self.insist(self._flush)

    def _flush(self) -> None:
        self.found.save()
        for spool in (*(stream.spool for stream in self._streams), self._failures):
            spool.flush()

    def write_readings(self, traces: Mapping[int, Trace]) -> None:
        """What the sensors really measured, where that is not what the scenario says."""
        for name, table in self._deployment.settings.tables.items():
            own = [(s.node, traces[s.node]) for s in self._deployment.stations if s.kind == name]
            write_measurements(_readings_file(self.path, name), table, gathered(table, own))

    def finish(
        self,
        now_ms: int,
        usage: Mapping[int, Usage],
        accounts: Sequence[Account],
        outages: Sequence[Fault],
        traces: Mapping[int, Trace],
        facts: Mapping[str, object],
    ) -> Summary:
        for stream in self._streams:
            stream.close()
        self._flush()
        if self.spans is not None:
            write_sums(self.path, self._deployment)
        saved = len(self.saved)
        if self._drifts:
            saved = write_stamps(self.path, pq.read_table(self.path / "saved.parquet"))
        memory = ((account.node, *usage[account.node]) for account in accounts)
        self._write_csv("memory.csv", ("node", *Usage._fields), memory)
        self._write_csv("energy.csv", Account._fields, ([round(v, 4) for v in row] for row in accounts))
        write_faults(self.path / "outages.csv", outages)
        archive = self.archive()
        archive.export(self.path)
        hottest = min(accounts, key=lambda account: account.days)
        summary = Summary(
            ended_ms=now_ms,
            frames=len(self.frames),
            saved_readings=saved,
            rejected_frames=sum(used.rejected_frames for used in usage.values()),
            outages=len(outages),
            peak_ram_bytes=max(used.peak_ram_bytes for used in usage.values()),
            radio_j=round(sum(account.radio_j for account in accounts), 2),
            days=round(hottest.days, 1),
            hottest_node=hottest.node,
            joined_in_mesh=archive.joined_in_mesh(self._saved_readings(traces), self.found.read()),
        )
        finished = now_ms >= self._deployment.settings.finish_ms  # unless `facts` say otherwise
        self._sync_records()
        self._write_facts({"finished": finished, **facts, **vars(summary)})
        return summary

    def _saved_readings(self, traces: Mapping[int, Trace]) -> Readings:
        """What the sensors measured, of the readings that reached a node's flash."""
        saved, width = pq.read_table(self.path / "saved.parquet").sort_by("node"), self._deployment.width
        saved = saved.drop_null()  # a reading that has no stamp is in no window
        nodes, times_ms = saved["node"].to_numpy(), saved["ts"].to_numpy()
        parts = [np.zeros((0, 2 + width), np.int64)]
        for node, trace in sorted(traces.items()):
            kept = np.isin(trace.ts, times_ms[slice(*nodes.searchsorted([node, node + 1]))])
            parts.append(part := np.zeros((kept.sum(), 2 + width), np.int64))
            part[:, 0], part[:, 1] = self._deployment.index_of[node], trace.ts[kept]
            if self._drifts:
                part[:, 1] = saved["stamp"].to_numpy()[slice(*nodes.searchsorted([node, node + 1]))]
            part[:, 2 : 2 + trace.values.shape[1]] = trace.values[kept]
        rows = np.concatenate(parts)
        return Readings(rows[:, 0], rows[:, 1], rows[:, 2:])

    def _sync_records(self) -> None:
        """Syncs the run's files, but not the store. That syncs itself, and closing a handle on it would drop
        this process's locks."""
        patterns = "*.parquet", "*.csv", "*.json", "found.bin", "rows", "rows/*", "readings", "readings/*"
        remade = tuple(f"{folder}{part}" for folder in AFTER_A_WIPE for part in ("", "/**/*"))
        disk.sync(*(path for pattern in patterns + remade for path in self.path.glob(pattern)), self.path)

    def _write_facts(self, more: Mapping[str, object]) -> None:
        disk.put(self.path / "run.json", f"{json.dumps({**self._facts, **more}, indent=2)}\n".encode())

    def _write_csv(self, name: str, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
        with (self.path / name).open("w", newline="") as file:
            csv.writer(file, lineterminator="\n").writerows([header, *rows])
