"""A window's answer as a report states it, and as the store keeps it.

A plain listing of pairs can have millions of rows, so only their number is worked out here, and the
archive makes them again from the stored readings. Any other answer is stored with its report, whole. So
it never depends on running the query again, nor on partials, which are not kept.

A stored answer has one more column, which is true for a summary's rows that are provisional, and for
a listing's rows that its report adds.
"""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.boxes import Readings
from meshjoin.query.logical import Partials

PROVISIONAL = "provisional"
ADDED = "report"  # like `provisional`, a name that no select list can have


@dataclass(frozen=True)
class Answer:
    total_rows: int
    stored: bytes | None = None  # None if it has no rows, or they can be made again
    is_changed: bool = False  # since the window's last report, in more than the number of rows
    provisional_rows: int | None = None  # None for a listing
    failure: str | None = None


def summary(
    answerer: Answerer,
    readings: Readings,
    partials: Partials | None,
    excluded: Collection[int],
    before: bytes | None,
) -> Answer:
    """The whole answer without the excluded nodes, which the partials must already leave out.

    Only these nodes put rows in doubt: one that is named for a hole has no more readings to give."""
    if excluded:
        is_kept = ~np.isin(answerer.sandbox.nodes["node"].to_numpy()[readings.station], list(excluded))
        readings = Readings(*(column[is_kept] for column in readings))
    rows = answerer.answer(readings, partials)
    in_doubt = answerer.provisional(rows, excluded)
    rows = rows.append_column(PROVISIONAL, pa.array(in_doubt, pa.bool_()))
    is_changed = bool(before) and Counter(_as_text(unpacked(before))) != Counter(_as_text(rows))
    return Answer(len(rows), _packed(rows), is_changed, sum(in_doubt))


def listing(
    answerer: Answerer, readings: Readings, partials: Partials | None, before: bytes | None
) -> Answer:
    """Rows are a bag. One that was published stays, even if what it was made from is no longer at hand."""
    if answerer.pair_listing:
        return Answer(answerer.pair_listing.count(readings))
    rows = answerer.answer(readings, partials)
    is_added = np.ones(len(rows), bool)
    if before:
        published = unpacked(before).drop_columns(ADDED)
        unmatched: dict[str, list[int]] = {}
        for index, text in enumerate(_as_text(published)):
            unmatched.setdefault(text, []).append(index)
        for index, text in enumerate(_as_text(rows)):
            if unmatched.get(text):
                unmatched[text].pop()
                is_added[index] = False
        kept = np.array([index for indices in unmatched.values() for index in indices], np.int64)
        rows = pa.concat_tables([rows, published.take(kept)])
        is_added = np.append(is_added, np.zeros(len(kept), bool))
    return Answer(len(rows), _packed(rows.append_column(ADDED, pa.array(is_added))))


def failed(reason: str, is_summary: bool, rows_before: int, before: bytes | None) -> Answer:
    """A summary has no answer, so it has no rows. A listing keeps those that were published."""
    if is_summary:
        return Answer(0, provisional_rows=0, failure=reason)
    return Answer(rows_before, before, failure=reason)


def unpacked(stored: bytes | None) -> pa.Table:
    return pa.ipc.open_stream(stored).read_all()


def _packed(rows: pa.Table) -> bytes | None:
    return packed(rows) if len(rows) else None


def packed(rows: pa.Table) -> bytes:
    sink, options = pa.BufferOutputStream(), pa.ipc.IpcWriteOptions(compression="zstd", use_threads=False)
    with pa.ipc.new_stream(sink, rows.schema, options=options) as writer:
        writer.write_table(rows)
    return bytes(sink.getvalue())


def _as_text(rows: pa.Table) -> list[str]:
    """As DISTINCT sees them: NULL equals NULL, NaN equals NaN, and zero has no sign."""
    columns = [
        [v + 0.0 if isinstance(v, float) else v for v in column.to_pylist()] for column in rows.columns
    ]
    return [repr(row) for row in zip(*columns, strict=True)]
