"""Were a listing's rows delivered: none false, none twice, and none held back without saying so?

Results are bags. Without DISTINCT a row is owed once for each combination of readings that gives it;
with DISTINCT it is owed once if any does. So every check compares two counts for each distinct row.
In the SQL, {row} stands for the select list's columns and {owed} for how often a row is owed. A line
with {k} in it is repeated for each side: see `Truth.list_rows`.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from meshjoin.verify.naming import CATCH_UP_MS
from meshjoin.verify.outages import Outages
from meshjoin.verify.record import Report
from meshjoin.verify.submissions import Version
from meshjoin.verify.truth import Meaning, Truth
from meshjoin.verify.values import DIGITS, is_float
from meshjoin.verify.violation import Promise, Violation
from meshjoin.verify.windows import with_expiry
from meshjoin.verify.word import Word


class _Comparison(NamedTuple):
    """`wrong` is worked out for each row of `left`, beside the same row of `right` if there is one."""

    promise: Promise
    complaint: str
    left: str
    right: str
    key: str
    wrong: str


_SO_FAR = """
    SELECT later.report, {row}, count(*) AS delivered
    FROM given JOIN reports own USING (report)
    JOIN reports later ON later.window_start = own.window_start AND later.report >= own.report
    GROUP BY ALL"""

_DELIVERED = """
    SELECT window_start, {row}, count(*) AS delivered, max(report) AS report
    FROM given JOIN reports USING (report) GROUP BY ALL"""

_TRUE = "SELECT window_start, {row}, {owed} AS owed FROM truth GROUP BY window_start, {row}"

_OF_UNNAMED_NODES = """
    SELECT reports.report, {row}, {owed} AS owed
    FROM truth JOIN reports USING (window_start)
    ANTI JOIN named n{k} ON n{k}.report = reports.report AND n{k}.node = node{k}
    GROUP BY reports.report, {row}"""

# When the report was last current, each node had long been reachable and each reading still existed.
_OF_RETURNED_NODES = """
    SELECT overdue.report, {row}, {owed} AS owed
    FROM truth JOIN overdue USING (window_start)
    SEMI JOIN steady s{k} ON s{k}.at_ms = until_ms AND s{k}.node = node{k}
    ANTI JOIN losses l{k} ON lost_by = node{k} AND ts{k} BETWEEN from_ms AND to_ms AND lost_ms <= until_ms
    GROUP BY overdue.report, {row}"""

# True, but with a reading of which no word could have reached the base.
_UNHEARD_OF = """
    SELECT reports.report, {row}, count(*) AS combinations, count(*) FILTER (true
        AND coalesce(ts{k} <= u{k}.word_ms, true)
    ) AS knowable
    FROM truth JOIN reports USING (window_start)
    LEFT JOIN unheard u{k} ON u{k}.report = reports.report AND u{k}.node = node{k}
    GROUP BY reports.report, {row} HAVING knowable < combinations"""

_SURPLUS, _SHORTFALL = "delivered - coalesce(owed, 0)", "owed - coalesce(delivered, 0)"
_COMPARISONS = (
    _Comparison(Promise.EXACT, "false or repeated", _DELIVERED, _TRUE, "window_start", _SURPLUS),
    _Comparison(
        Promise.NEVER_PARTIAL, "lacking, of nodes that are not named",
        _OF_UNNAMED_NODES, "FROM so_far", "report", _SHORTFALL,
    ),
    _Comparison(
        Promise.NOT_LOST, "never caught up, of nodes that returned",
        _OF_RETURNED_NODES, "FROM so_far", "report", _SHORTFALL,
    ),
    _Comparison(
        Promise.OVER_THE_AIR, "from readings that the base cannot have heard of",
        _UNHEARD_OF, "FROM so_far", "report", "least(coalesce(delivered, 0), combinations) - knowable",
    ),
)  # fmt: skip


class RowCheck:
    """Compares a listing's delivered rows with the table `truth`, which must already hold its answer."""

    def __init__(self, truth: Truth, outages: Outages, word: Word) -> None:
        self._truth, self._outages, self._word = truth, outages, word
        self._load("losses", "lost_by from_ms to_ms lost_ms", outages.log_losses())

    def check(self, meaning: Meaning, version: Version, rows: pa.Table | None) -> Iterator[Violation]:
        columns = [f"c{number}" for number in range(len(meaning.types))]
        row, sides = ", ".join(columns), len(meaning.sides)
        if rows:
            self._truth.load("given", rows.rename_columns(["report", *columns]))
        else:
            self._fetch(f"CREATE OR REPLACE TABLE given AS SELECT 0 AS report, {row} FROM truth LIMIT 0")
        distinct_rows = self._round_floats(columns, meaning.types)
        blanks = {"row": row, "owed": distinct_rows if meaning.distinct else "count(*)"}
        self._load_reports(version, sides)
        self._fetch(f"CREATE OR REPLACE TABLE so_far AS {_SO_FAR}".format(**blanks))
        titles = {report.report: report.title for report in version.reports}
        same_row = " AND ".join(f"a.{column} IS NOT DISTINCT FROM b.{column}" for column in columns)
        for promise, complaint, left, right, key, wrong in _COMPARISONS:
            sql = f"""
                SELECT a.report, sum({wrong}), min(row({", ".join(f"a.{column}" for column in columns)}))
                FROM ({_filled(left, sides, blanks)}) a
                LEFT JOIN ({_filled(right, sides, blanks)}) b ON a.{key} = b.{key} AND {same_row}
                WHERE {wrong} > 0 GROUP BY 1 ORDER BY 1"""
            for report, count, example in self._fetch(sql):
                shown = ", ".join(map(str, example))
                yield Violation(promise, f"{titles[report]}: {count} rows {complaint}, such as ({shown})")

    def _round_floats(self, columns: Sequence[str], types: Sequence[str]) -> str:
        """Returns SQL for how many distinct rows a group has, since rounding can make two look alike."""
        floats = [column for column, kind in zip(columns, types, strict=True) if is_float(kind)]
        if not floats:
            return "1"
        rounded = ", ".join(f"printf('%.{DIGITS}g', {column} + 0.0) AS {column}" for column in floats)
        for table in ("truth", "given"):
            select = f"SELECT * REPLACE ({rounded}), [{', '.join(floats)}] AS unrounded FROM {table}"
            self._fetch(f"CREATE OR REPLACE TABLE {table} AS {select}")
        return "count(DISTINCT unrounded)"

    def _fetch(self, sql: str) -> list[tuple]:
        return self._truth.db.execute(sql).fetchall()

    def _load_reports(self, version: Version, sides: int) -> None:
        reports = [report for report in version.reports if not report.failure]
        overdue = [
            (report.report, report.window_start, until_ms)
            for report, until_ms in with_expiry(version.reports, version.revised_until_ms)
            if report.missing and not report.failure and until_ms > report.window_end + CATCH_UP_MS
        ]
        self._load("reports", "report window_start", ((r.report, r.window_start) for r in reports))
        self._load("named", "report node", ((r.report, node) for r in reports for node in r.missing))
        self._load("overdue", "report window_start until_ms", overdue)
        self._load("steady", "at_ms node", self._steady({until_ms for _, _, until_ms in overdue}))
        self._load("unheard", "report node word_ms", self._unheard(reports, sides))

    def _steady(self, moments_ms: Iterable[int]) -> Iterator[tuple[int, int]]:
        for at_ms in moments_ms:
            shaky = self._outages.maybe_cut_off(at_ms - CATCH_UP_MS - 1, at_ms)
            yield from ((at_ms, node) for node in self._truth.ids[~shaky].tolist())

    def _unheard(self, reports: Sequence[Report], sides: int) -> Iterator[tuple[int, int, int]]:
        """Nodes with true rows, of which the base had no word as recent as the window's end."""
        matching = self._fetch(" UNION ".join(f"SELECT DISTINCT node{k} FROM truth" for k in range(sides)))
        indexes = np.searchsorted(self._truth.ids, [node for (node,) in matching])
        for report in reports:
            word_ms = self._word[report.reported_at]
            for index in indexes[word_ms[indexes] < report.window_end].tolist():
                yield report.report, self._truth.ids[index], word_ms[index]

    def _load(self, table: str, columns: str, rows: Iterable[tuple[int, ...]]) -> None:
        names = columns.split()
        values = np.array(list(rows), dtype=np.int64).reshape(-1, len(names))
        self._truth.load(table, pa.table(list(values.T), names=names))


def _filled(template: str, sides: int, blanks: dict[str, str]) -> str:
    return "\n".join(
        line.format(k=k, **blanks)
        for line in template.splitlines()
        for k in range(sides if "{k}" in line else 1)
    )
