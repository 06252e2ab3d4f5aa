"""A window's answer as a report states it, and as the store keeps it.

A plain listing of pairs can have millions of rows, so only their number is worked out here, and the
archive makes them again from the stored readings. Any other answer is stored with its report, whole. So
it never depends on running the query again, nor on partials, which are not kept.

A stored answer has one more column, which is true for a summary's rows that are provisional, and for
a listing's rows that its report adds.

Another release may plan a version differently. So what a window has published, and not the present plan, says
how it is read and how it goes on.
"""

import zlib
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass
from hashlib import blake2b

import numpy as np
import pyarrow as pa

from meshjoin.base.results.overruns import PASSED_OVER
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.boxes import Readings
from meshjoin.query.logical import Partials
from meshjoin.query.model import QueryError
from meshjoin.query.sandbox.process import CRASHED, QueryFailed
from meshjoin.query.sandbox.session import LONGEST_PROBLEM

PROVISIONAL = "provisional"
CHECKSUM_BYTES = 4
ADDED = "report"  # like `provisional`, a name that no select list can have
VALUES_AT_ONCE = 100_000  # as Python's objects, which take many times Arrow's memory
DIGEST_BYTES = 16
UNFORESEEN = "the base could not work it out"

Rows = Callable[[], pa.Table]
"""Gives all that a window has."""


@dataclass(frozen=True)
class Answer:
    total_rows: int
    stored: bytes | None = None  # None if it has no rows, or they can be made again
    is_changed: bool = False  # since the window's last report, in more than the number of rows
    provisional_rows: int | None = None  # None for a listing
    failure: str | None = None
    unconfirmed_rows: int = 0  # that a listing has published, and that its readings do not give now

    @property
    def is_summary(self) -> bool:
        return self.provisional_rows is not None


def summary(
    answerer: Answerer,
    readings: Readings,
    partials: Partials | None,
    left_out: Collection[int],
    before: bytes | None,
) -> Answer:
    """The whole answer over what is given, which lacks some or all of the readings of the nodes `left_out`.

    Only these nodes put rows in doubt: one that is named for a pause has no more readings to give."""
    return stated(answerer, answerer.answer(readings, partials), left_out, before)


def stated(answerer: Answerer, rows: pa.Table, left_out: Collection[int], before: bytes | None) -> Answer:
    """As `summary`, from its rows."""
    in_doubt = [flag for part in _parts(rows) for flag in answerer.provisional(part, left_out)]
    rows = rows.append_column(PROVISIONAL, pa.array(in_doubt, pa.bool_()))
    is_changed = bool(before) and not np.array_equal(
        np.sort(_digests(unpacked(before))), np.sort(_digests(rows))
    )
    return Answer(len(rows), _packed(rows), is_changed, sum(in_doubt))


def listing(
    answerer: Answerer, readings: Readings, partials: Partials | None, before: bytes | None
) -> Answer:
    """Rows are a bag. One that was published stays, even if what it was made from is no longer at hand."""
    if answerer.pair_listing and not before:
        return Answer(answerer.pair_listing.count(readings))
    rows = answerer.answer(readings, partials)
    if not before:
        return Answer(len(rows), _packed(rows.append_column(ADDED, pa.array(np.ones(len(rows), bool)))))
    answer = _extended(published := unpacked(before).drop_columns(ADDED), rows)
    if answer.unconfirmed_rows and partials is None and answerer.deployment.settings.start_unix_ms:
        # The readings of those rows are all at hand. Releases up to 26dd028 counted their dates from 1970.
        undated = _extended(published, answerer.answer(readings, is_dated=False))
        return answer if undated.unconfirmed_rows else undated
    return answer


def _extended(published: pa.Table, rows: pa.Table) -> Answer:
    rows = with_schema(rows, published.schema)
    old, new = _digests(published), _digests(rows)
    is_added, kept = _is_beyond(new, old), np.flatnonzero(_is_beyond(old, new))
    rows = pa.concat_tables([rows, published.take(kept)])
    rows = rows.append_column(ADDED, pa.array(np.append(is_added, np.zeros(len(kept), bool))))
    return Answer(len(rows), _packed(rows), unconfirmed_rows=len(kept))


def with_schema(rows: pa.Table, schema: pa.Schema) -> pa.Table:
    """Two releases may give a version's columns other names or types, but never other places."""
    return rows if rows.schema == schema else rows.rename_columns(schema.names).cast(schema)


def rows_of(answer: Answer, answerer: Answerer, readings: Readings) -> pa.Table:
    """All that the window has, from the same readings. One that has failed shows none."""
    if answer.failure or not answer.total_rows:
        return answerer.schema.empty_table()
    if (pairs := answerer.pair_listing) and not answer.stored:
        return pairs.to_arrow(pairs.rows(readings))
    return unpacked(answer.stored) if answer.stored else answerer.answer(readings)


def reason_for(error: Exception) -> str:
    """One line that the store can hold, whatever went wrong with an answer."""
    is_foreseen = isinstance(error, QueryFailed | QueryError)
    reason = str(error) if is_foreseen and str(error) else f"{UNFORESEEN}: {error!r}"
    return " ".join(reason.split())[:LONGEST_PROBLEM].encode(errors="replace").decode()


def may_pass(failure: str | None) -> bool:
    """Whether the same readings might yet give an answer. A limit, or an error of the SQL, would recur."""
    return (failure or "").startswith((CRASHED, PASSED_OVER, UNFORESEEN))


def failed(reason: str, is_summary: bool, rows_before: int, before: bytes | None) -> Answer:
    """A summary has no answer, so it has no rows. A listing keeps those that were published."""
    if is_summary:
        return Answer(0, provisional_rows=0, failure=reason)
    return Answer(rows_before, before, failure=reason)


def unpacked(stored: bytes | None) -> pa.Table:
    """Arrow trusts what it reads, so damage that nobody had noticed could crash the process."""
    if stored is None or _checksum(stream := stored[:-CHECKSUM_BYTES]) != stored[-CHECKSUM_BYTES:]:
        raise zlib.error("a stored answer fails its checksum")
    return pa.ipc.open_stream(stream).read_all()


def _packed(rows: pa.Table) -> bytes | None:
    return packed(rows) if len(rows) else None


def packed(rows: pa.Table) -> bytes:
    sink, options = pa.BufferOutputStream(), pa.ipc.IpcWriteOptions(compression="zstd", use_threads=False)
    with pa.ipc.new_stream(sink, rows.schema, options=options) as writer:
        writer.write_table(rows)
    return (stream := bytes(sink.getvalue())) + _checksum(stream)


def _checksum(stream: bytes) -> bytes:
    return zlib.crc32(stream).to_bytes(CHECKSUM_BYTES)


def _parts(rows: pa.Table) -> Iterator[pa.Table]:
    step = max(VALUES_AT_ONCE // rows.num_columns, 1)
    return (rows.slice(first, step) for first in range(0, len(rows), step))


def _is_beyond(digests: np.ndarray, others: np.ndarray) -> np.ndarray:
    """A mask of those that are left once each of `others` has cancelled the first that is like it."""
    order, others = digests.argsort(kind="stable"), np.sort(others)
    ranked, is_left = digests[order], np.empty(len(digests), bool)
    alike_before = np.arange(len(ranked)) - ranked.searchsorted(ranked)
    is_left[order] = alike_before >= others.searchsorted(ranked, "right") - others.searchsorted(ranked)
    return is_left


def _digests(rows: pa.Table) -> np.ndarray:
    """Of the rows as DISTINCT sees them: NULL equals NULL, NaN equals NaN, and zero has no sign."""
    digests = bytearray()
    for part in _parts(rows):
        columns = [[_unsigned(v) for v in column.to_pylist()] for column in part.columns]
        for row in zip(*columns, strict=True):
            digests += blake2b(repr(row).encode(), digest_size=DIGEST_BYTES).digest()
    return np.frombuffer(digests, f"S{DIGEST_BYTES}")


def _unsigned(value: object) -> object:
    if isinstance(value, list | dict):
        return [_unsigned(part) for part in (value.values() if isinstance(value, dict) else value)]
    return value + 0.0 if isinstance(value, float) else value
