"""Does a report say that its window has no answer only when that is so?

Without this, an engine could keep every other promise by failing every window. A failure is believed if the
SQL fails here too. Any other must be one of the base's memory or time, which only a query that might
have been refused is allowed.
"""

import re
from bisect import bisect_left
from collections.abc import Iterator, Mapping, Sequence

import numpy as np
import pyarrow as pa

from meshjoin.verify.question import NotAQuestion
from meshjoin.verify.record import Integers, Report
from meshjoin.verify.submissions import Version
from meshjoin.verify.truth import Meaning, Row, Truth, Variant
from meshjoin.verify.values import beyond, shown
from meshjoin.verify.violation import Promise, Violation

A_LIMIT = re.compile(r"it (took too|needs more|has more|joins more|was not tried)|larger than|out of memory")


def as_counted(truth: Truth, report: Report) -> Variant:
    """The readings that a summary says that it is over."""
    return Variant(_without(truth, report, report.excluded), gaps=report.gaps)


def rows_if_any(
    truth: Truth, meaning: Meaning, start_ms: int, variant: Variant | None = None
) -> list[Row] | None:
    """None if the SQL fails."""
    try:
        return truth.window_rows(meaning, start_ms, variant)
    except NotAQuestion:
        return None


def check_failures(
    truth: Truth, meaning: Meaning, version: Version, rows: pa.Table | None
) -> Iterator[Violation]:
    with_rows = set(rows.column(0).unique().to_pylist()) if rows else set()
    for report in (report for report in version.reports if report.failure is not None):
        if not report.failure:
            yield Violation(Promise.WITHIN_BUDGET, f"{report.title}: failed with no reason given")
        if report.report in with_rows:
            yield Violation(Promise.EXACT, f"{report.title}: failed, and has rows")
        counted = as_counted(truth, report)
        is_excused = not version.must_fit and A_LIMIT.search(report.failure or "")
        if not is_excused and rows_if_any(truth, meaning, report.window_start, counted) is not None:
            yield Violation(
                Promise.WITHIN_BUDGET, f"{report.title}: has an answer, but failed: {report.failure}"
            )


def check_listing_window(
    truth: Truth, meaning: Meaning, revisions: Sequence[Report], given: Mapping[int, list[Row]]
) -> Iterator[Violation]:
    """For a window whose SQL fails. A report can have rows while the readings that fail it are missing."""
    delivered: list[Row] = []
    for report in (report for report in revisions if not report.failure):
        delivered += given.get(report.report, [])
        until_ms = _without(truth, report, report.missing)
        if lacking := beyond(truth.window_rows(meaning, report.window_start, Variant(until_ms)), delivered):
            yield Violation(Promise.NEVER_PARTIAL, f"{report.title}: lacks rows, such as {shown(lacking[0])}")
        for station in np.flatnonzero(until_ms < 0).tolist():
            until_ms[station] = _last_sound_ms(truth, meaning, report, until_ms, station)
        if false := beyond(delivered, truth.window_rows(meaning, report.window_start, Variant(until_ms))):
            yield Violation(
                Promise.EXACT, f"{report.title}: has false or repeated rows, such as {shown(false[0])}"
            )


def _without(truth: Truth, report: Report, nodes: Sequence[int]) -> Integers:
    return np.where(np.isin(truth.ids, nodes), -1, report.window_end)


def _last_sound_ms(truth: Truth, meaning: Meaning, report: Report, until_ms: Integers, station: int) -> int:
    """Until when this station's readings can be added to the others before the SQL fails."""

    def fails(at_ms: int) -> bool:
        tried_ms = np.where(np.arange(len(until_ms)) == station, at_ms, until_ms)
        return rows_if_any(truth, meaning, report.window_start, Variant(tried_ms)) is None

    if not fails(report.window_end):
        return report.window_end
    return (
        report.window_start + bisect_left(range(report.window_start, report.window_end), True, key=fails) - 1
    )
