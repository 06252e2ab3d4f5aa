"""The archive's files: one for each table and day, in UTC, which says in its footer what it covers.

A file is the sum of the parts that the store has for it. Its *seal* names those parts, and has a checksum of
all its bytes. So a file shows by itself whether it is as it was written, and the store whether it is current.
"""

import json
import zlib
from collections.abc import Sequence
from datetime import date, timedelta
from hashlib import blake2b
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from meshjoin.base.archiving.coverage import Coverage
from meshjoin.deployment import DAY_MS, Settings
from meshjoin.store.archived import Part

FOLDER_NAME = "archive"
COVERAGE, SEAL = b"meshjoin.coverage", b"meshjoin.seal"  # keys of a file's metadata
DAYS = "[0-9][0-9][0-9][0-9]-[0-9][0-9]-[0-9][0-9].parquet"
DAMAGE = pa.ArrowException, OSError, ValueError, KeyError, TypeError, OverflowError
_BLANK = b"?" * 32  # stands for the checksum while that is worked out

Listed = Sequence[tuple[int, bytes]]
"""One file's parts, as the store lists them."""


class Content(NamedTuple):
    rows: pa.Table
    coverage: Coverage

    @classmethod
    def of_part(cls, part: Part) -> "Content":
        return cls(_rows_in(part.rows), coverage_in(part))

    @classmethod
    def of_file(cls, data: bytes) -> "Content":
        """Raises one of `DAMAGE`."""
        covered = pq.read_schema(pa.BufferReader(data)).metadata[COVERAGE]
        return cls(_rows_in(data), Coverage.of_json(covered))

    @classmethod
    def merged(cls, contents: Sequence["Content"]) -> "Content":
        """By node and time. A later row replaces an earlier."""
        rows = pa.concat_tables(each.rows.cast(contents[-1].rows.schema) for each in contents[::-1])
        rows = rows.take(np.unique(_keys(rows), return_index=True)[1])
        return cls(rows, Coverage().joined(*(each.coverage for each in contents)).settled())

    def beyond(self, held: Coverage) -> "Content":
        """Without the rows that are home by that."""
        own = Content.merged([self])
        keys, is_kept = _keys(own.rows), np.ones(len(own.rows), bool)
        for node, spans in held.home.items():
            for first, stop in keys.searchsorted(_key(node, np.array(spans))):
                is_kept[first:stop] = False
        return Content(own.rows.filter(is_kept), own.coverage)

    def as_part(self, name: str) -> Part:
        return Part(name, zlib.compress(self.coverage.as_json().encode()), _encoded(self.rows, {}))

    def as_file(self, listed: Listed) -> bytes:
        rows = self.rows.replace_schema_metadata({COVERAGE: self.coverage.as_json()})
        data = _encoded(rows, {SEAL: json.dumps([len(listed), _mark(listed), _BLANK.decode()])})
        before, _, after = data.rpartition(_BLANK)
        return b"".join([before, _checksum(data), after])


def file_name(settings: Settings, time_ms: int) -> str:
    return f"{date(1970, 1, 1) + timedelta(((settings.start_unix_ms or 0) + time_ms) // DAY_MS)}.parquet"


def parts_held(data: bytes, listed: Listed) -> int:
    """How many of the first of them the file is the sum of. Raises one of `DAMAGE` if it has been changed.

    It is 0 for a file of another store, or of an earlier release, which had no seals."""
    if not (seal := pq.read_metadata(pa.BufferReader(data)).metadata.get(SEAL)):
        return 0
    count, mark, checksum = json.loads(seal)
    before, _, after = data.rpartition(str(checksum).encode())
    if _checksum(before, _BLANK, after).decode() != checksum:
        raise ValueError("it is not as it was written")
    return count if mark == _mark(listed[:count]) else 0


def coverage_in(part: Part) -> Coverage:
    return Coverage.of_json(zlib.decompress(part.coverage))


def coverage_of(path: Path) -> Coverage:
    """For a reader, which changes nothing. A file that cannot be read covers nothing."""
    try:
        return Coverage.of_json(pq.read_schema(path).metadata[COVERAGE])
    except DAMAGE:
        return Coverage()


def _encoded(rows: pa.Table, metadata: dict[bytes, str]) -> bytes:
    with pq.ParquetWriter(
        sink := pa.BufferOutputStream(),
        rows.schema,
        compression="zstd",
        use_dictionary=["node", *rows.column_names[3:]],
        column_encoding=dict.fromkeys(rows.column_names[1:3], "DELTA_BINARY_PACKED"),
        write_page_checksum=True,
    ) as writer:
        writer.write_table(rows)
        writer.add_key_value_metadata(metadata)
    return sink.getvalue().to_pybytes()


def _rows_in(data: bytes) -> pa.Table:
    file = pq.ParquetFile(pa.BufferReader(data), page_checksum_verification=True)
    return file.read(use_threads=False).replace_schema_metadata()


def _keys(rows: pa.Table) -> np.ndarray:
    return _key(rows["node"].to_numpy(), rows["ts"].to_numpy())


def _key(node: np.ndarray | int, ts: np.ndarray) -> np.ndarray:
    return node * 2**42 + ts


def _mark(listed: Listed) -> str:
    return _checksum(*(digest for _, digest in listed)).decode()


def _checksum(*pieces: bytes) -> bytes:
    return blake2b(b"".join(pieces), digest_size=len(_BLANK) // 2).hexdigest().encode()
