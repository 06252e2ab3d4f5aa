"""Does each report of a summary state the window's whole answer, and say how far it can be trusted?

More readings can change or remove a summary's rows, so no row can be traced to its readings. Each
report is instead compared with the query's own text, run again without the readings that it leaves out.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

import pyarrow as pa

from meshjoin.verify.failures import as_counted, rows_if_any
from meshjoin.verify.record import Report
from meshjoin.verify.truth import Meaning, Row, Truth
from meshjoin.verify.values import beyond, shown
from meshjoin.verify.violation import Promise, Violation, listed
from meshjoin.verify.word import Word, another_world


def rows_by_report(rows: pa.Table | None) -> dict[int, list[Row]]:
    found = defaultdict(list)
    for report, *row in zip(*(column.to_pylist() for column in rows.columns), strict=True) if rows else ():
        found[report].append(tuple(row))
    return dict(found)


def check_window(
    truth: Truth,
    meaning: Meaning,
    given: Mapping[int, list[Row]],
    word: Word,
    revisions: Sequence[Report],
    left_ms: Mapping[int, int] = {},
) -> Iterator[Violation]:
    """Each row of `given` ends with whether it is provisional."""
    start_ms = revisions[0].window_start
    whole = rows_if_any(truth, meaning, start_ms)
    for report in (report for report in revisions if not report.failure):
        rows, title, exact = given.get(report.report, []), report.title, whole
        counted = as_counted(truth, report)
        if report.left_out or exact is None:
            exact = truth.window_rows(meaning, start_ms, counted)
        stated, firm = [row[:-1] for row in rows], [row[:-1] for row in rows if not row[-1]]
        if false := beyond(stated, exact):
            yield Violation(Promise.EXACT, f"{title}: {_some(false, 'false or repeated')}")
        elif lacking := beyond(exact, stated):
            yield Violation(Promise.NEVER_PARTIAL, f"{title}: {_some(lacking, 'lacking')}")
        elif whole is not None and (rash := beyond(firm, whole)):
            yield Violation(Promise.EXACT, f"{title}: {_some(rash, 'not provisional, and not true')}")
        if len(firm) < len(stated) and not report.missing:
            yield Violation(Promise.NEVER_PARTIAL, f"{title}: is complete, and has provisional rows")
        if unnamed := set(report.excluded) - set(report.missing):
            yield Violation(Promise.NEVER_PARTIAL, f"{title}: excludes {listed(unnamed)} without naming them")
        if unnamed := {gap.node for gap in report.gaps} - set(report.missing):
            yield Violation(
                Promise.NEVER_PARTIAL, f"{title}: has gaps of {listed(unnamed)} without naming them"
            )
        if not (other := another_world(truth, meaning, report, report.excluded, word, left_ms)):
            continue
        if beyond(other.rows, exact) or beyond(exact, other.rows):
            detail = f"vouches for an answer that changes if {other.description}"
            yield Violation(Promise.OVER_THE_AIR, f"{title}: {detail}")


def _some(rows: Sequence[Row], complaint: str) -> str:
    return f"{len(rows)} rows {complaint}, such as {shown(rows[0])}"
