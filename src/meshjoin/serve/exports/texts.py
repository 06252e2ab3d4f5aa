"""How the texts of a query make one export: whose windows are due when, and one type for a column."""

import sys
from collections import defaultdict
from collections.abc import Mapping, Sequence
from decimal import Decimal

import pyarrow as pa
import pyarrow.compute as pc

from meshjoin.base.catalog.queries import INSTALL_MS, first_start_ms
from meshjoin.deployment import Settings
from meshjoin.query.windowing import Windowing
from meshjoin.serve.columns import as_json
from meshjoin.store.tables import QueryRecord

MOST_DIGITS, INTEGER_DIGITS = 38, 20  # of a decimal, and of any integer of 64 bits
SUM_DIGITS = 30  # before the point. DuckDB declares 38 in all for any sum, which no window comes near


def terms_of(
    records: Sequence[QueryRecord], windows: Mapping[int, Windowing], settings: Settings, until_ms: int
) -> dict[int, tuple[int, int]]:
    """By id: a text accounts for its windows that end after the one moment, and by the other.

    Those are the windows that it owed, and those that a pause or a drop cost it before a later text began.
    The first text also accounts for the time before it."""
    terms, texts = {}, defaultdict(list)  # each text with its renewals, for a new table or fleet
    for record in records:
        texts[record.renews or record.id].append(record)
    later: list[tuple[int, int | None]] = []  # the first window of each: its end only if it began at once
    for text, *renewals in reversed(texts.values()):
        own = windows[text.id]
        first_ms = first_start_ms(settings, own, text.submitted_ms, text.at_once)
        last_ms = min([until_ms, *(_last_end_ms(own, *each) for each in later)])
        for record in reversed([text, *renewals]):
            from_ms = own.end_of(max(first_ms, own.first_ending_from(record.submitted_ms + INSTALL_MS)))
            after_ms = 0 if record is records[0] else from_ms - 1
            terms[record.id] = after_ms, min(max(last_ms, record.dropped_ms or 0), until_ms)
            last_ms = min(last_ms, after_ms)
        later.append((first_ms, own.end_of(first_ms) if text.at_once else None))
    return terms


def _last_end_ms(own: Windowing, start_ms: int, end_ms: int | None) -> int:
    """Before a later text's first window. If that takes over by its end, none may be left out before it."""
    if end_ms is None:
        return own.end_of(own.last_before(start_ms))
    return max(end_ms - 1, own.end_of(min(own.first_ending_from(start_ms), own.last_before(start_ms))))


def is_number(kind: pa.DataType) -> bool:
    return pa.types.is_integer(kind) or pa.types.is_floating(kind) or pa.types.is_decimal(kind)


def common_type(one: pa.DataType, other: pa.DataType) -> pa.DataType:
    """That holds the values of both, but see `fits_a_double`. Arrow's own promotions lose digits."""
    both = one, other
    if one == other:
        return one
    if not all(map(is_number, both)):
        return pa.string()
    if all(map(pa.types.is_signed_integer, both)):
        return pa.int64()
    if any(map(pa.types.is_floating, both)):
        return pa.float64()
    scale = max(getattr(kind, "scale", 0) for kind in both)
    whole = max(kind.precision - kind.scale if pa.types.is_decimal(kind) else INTEGER_DIGITS for kind in both)
    if min(whole, SUM_DIGITS) + scale > MOST_DIGITS:
        return pa.float64()
    return pa.decimal128(min(whole + scale, MOST_DIGITS), scale)


def fits_a_double(exact: pa.ChunkedArray) -> bool:
    """Whether each of these integers or decimals would print as the same number."""
    texts = exact.unique().cast(pa.string())
    long = texts.filter(pc.greater(pc.utf8_length(texts), sys.float_info.dig)).to_pylist()
    return all(Decimal(repr(float(text))) == Decimal(text) for text in long)


def as_type(column: pa.ChunkedArray, kind: pa.DataType) -> pa.ChunkedArray:
    """By way of its digits, which gives a decimal the nearest float."""
    if column.type == kind:
        return column
    if pa.types.is_nested(column.type):
        return pc.if_else(column.is_valid(), as_json(column), None)
    return column.cast(pa.string()).cast(kind)
