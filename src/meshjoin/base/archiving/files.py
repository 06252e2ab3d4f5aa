"""The archive's files: one for each table and day, in UTC, which says in its footer what it covers.

A file is replaced whole, so its rows and its coverage never part. The files are the only record of what is
home. So no restart, lost store or lost file can make the base skip a reading, and a row that is fetched again
replaces itself. All of this runs beside the loop.
"""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import date, timedelta
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from meshjoin import disk
from meshjoin.base.archiving.coverage import Coverage
from meshjoin.base.archiving.schedule import Schedule, floor_ms
from meshjoin.deployment import DAY_MS, Deployment, Settings
from meshjoin.query.boxes import Readings
from meshjoin.query.sandbox.tables import decimal_column

FOLDER_NAME = "archive"
COVERAGE = b"meshjoin.coverage"  # a key of a file's metadata
DAYS = "[0-9][0-9][0-9][0-9]-[0-9][0-9]-[0-9][0-9].parquet"
DRAFT = f".day{disk.DRAFT_SUFFIX}"  # readers of the folder pass over it for the dot, and backups for the end
_DAMAGE = pa.ArrowException, OSError, ValueError, KeyError, TypeError

Stamps = dict[Path, tuple[int, int]]
"""Each file's size and time, as the base left it."""


def file_name(settings: Settings, time_ms: int) -> str:
    return f"{date(1970, 1, 1) + timedelta(((settings.start_unix_ms or 0) + time_ms) // DAY_MS)}.parquet"


def stamps_in(folder: Path, names: str = DAYS) -> Stamps:
    """Raises OSError."""
    return {path: ((stat := path.stat()).st_size, stat.st_mtime_ns) for path in sorted(folder.glob(names))}


def survey(folder: Path, left: Stamps) -> Coverage:
    """Raises OSError. A file that is damaged covers nothing. One that is not as it was left is read whole."""
    with _locked(folder):
        parts = [_read(path, left.get(path, stamp) != stamp)[1] for path, stamp in stamps_in(folder).items()]
        left.clear()
        left |= stamps_in(folder)
        return Coverage().joined(*parts)


def coverage_of(path: Path) -> Coverage:
    """For a reader, which changes nothing. A file that cannot be read covers nothing."""
    try:
        return Coverage.of_json(pq.read_schema(path).metadata[COVERAGE])
    except _DAMAGE:
        return Coverage()


def add(path: Path, rows: pa.Table, coverage: Coverage, left: Stamps) -> bool:
    """Returns whether the day had a sound file already. Raises OSError, and that is then as it was."""
    with _locked(path.parent):
        old, covered = _read(path, has_rows=True) if path.exists() else (None, Coverage())
        rows = pa.concat_tables([rows, old.cast(rows.schema)]) if old else rows
        keys = rows["node"].to_numpy() * 2**42 + rows["ts"].to_numpy()
        rows, sink = rows.take(np.unique(keys, return_index=True)[1]), pa.BufferOutputStream()
        pq.write_table(
            rows.replace_schema_metadata({COVERAGE: covered.joined(coverage).as_json()}),
            sink,
            compression="zstd",
            use_dictionary=["node", *rows.column_names[3:]],
            column_encoding=dict.fromkeys(rows.column_names[1:3], "DELTA_BINARY_PACKED"),
            write_page_checksum=True,
        )
        disk.put(draft := path.with_name(DRAFT), sink.getvalue().to_pybytes())
        draft.replace(path)
        disk.sync(path.parent)
        left |= stamps_in(path.parent, path.name)
    return old is not None


def as_rows(schedule: Schedule, deployment: Deployment, readings: Readings, coverage: Coverage) -> pa.Table:
    """The readings must hold the whole of each step that they touch."""
    settings, table = deployment.settings, deployment.settings.tables[schedule.table]
    nodes, ts = np.array(deployment.registry.nodes, np.int64)[readings.indexes], readings.ts
    own = {each.name: decimal_column(readings.values[:, at], each) for at, each in enumerate(table.columns)}
    if step_ms := schedule.step_ms:
        nodes, ts, own = _totals(nodes, floor_ms(settings, ts, step_ms), own)  # type: ignore[arg-type]
        steps = zip(nodes.tolist(), ts.tolist(), strict=True)
        is_holed = [any(a < ms + step_ms and ms < b for a, b in coverage.lost.get(n, ())) for n, ms in steps]
        own[_free("complete", own)] = pc.invert(pa.array(is_holed, pa.bool_()))
    is_undated = np.full(len(ts), settings.start_unix_ms is None)
    time = pa.array(ts + (settings.start_unix_ms or 0), pa.timestamp("ms", "UTC"), mask=is_undated)
    return pa.table({"node": nodes, "ts": ts, _free("time", own): time, **own})


def _totals(
    nodes: np.ndarray, steps_ms: np.ndarray, own: dict[str, pa.Array]
) -> tuple[np.ndarray, np.ndarray, dict[str, pa.Array]]:
    """A sum keeps its column's name."""
    folds = [(name, fold) for name in own for fold in ("sum", "min", "max", "count")]
    rows = pa.table({"node": nodes, "ts": steps_ms, **{f"of {name}": each for name, each in own.items()}})
    rows = rows.group_by(["node", "ts"], use_threads=False).aggregate(
        [(f"of {n}", fold) for n, fold in folds]
    )
    totals = dict[str, pa.Array]()
    for name, fold in folds:
        totals[name if fold == "sum" else _free(f"{name}_{fold}", own | totals)] = rows[f"of {name}_{fold}"]
    return rows["node"].to_numpy(), rows["ts"].to_numpy(), totals


def _free(name: str, taken: dict[str, pa.Array]) -> str:
    return _free(f"{name}_", taken) if name.lower() in map(str.lower, taken) else name


def _read(path: Path, has_rows: bool) -> tuple[pa.Table | None, Coverage]:
    """One that is damaged is set aside, and its day is fetched again as far as that can be done."""
    with path.open("rb") as source:
        try:
            file = pq.ParquetFile(source, page_checksum_verification=True)
            coverage = Coverage.of_json(file.schema_arrow.metadata[COVERAGE])
            return file.read(use_threads=False).replace_schema_metadata() if has_rows else None, coverage
        except _DAMAGE as error:
            if getattr(error, "errno", None) or isinstance(error, MemoryError):
                raise
    path.rename(path.with_name(f".{path.name}.{os.urandom(4).hex()}.damaged"))
    return None, Coverage()


@contextmanager
def _locked(folder: Path) -> Iterator[None]:
    """A base that is being rebuilt may still be writing."""
    folder.mkdir(parents=True, exist_ok=True)
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)
