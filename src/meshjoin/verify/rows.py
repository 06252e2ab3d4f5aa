"""Were the right rows delivered: none false, none twice, and none held back without saying so?

Results are bags. Without DISTINCT a row is owed once for each pair of readings that gives it; with
DISTINCT it is owed once if any pair does. So every check compares two counts for each distinct row.
In the SQL, {row} stands for the select list's columns and {owed} for how often a row is owed.
"""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np
import pyarrow as pa

from meshjoin.deployment import Deployment
from meshjoin.verify.naming import CATCH_UP_MS
from meshjoin.verify.outages import Outages
from meshjoin.verify.question import Question
from meshjoin.verify.record import Report
from meshjoin.verify.truth import Truth
from meshjoin.verify.violation import Promise, Violation
from meshjoin.verify.windows import with_expiry
from meshjoin.verify.word import Word

_SO_FAR = """
    SELECT later.report, {row}, count(*) AS delivered
    FROM given JOIN reports own USING (report)
    JOIN reports later ON later.window_start = own.window_start AND later.report >= own.report
    GROUP BY ALL"""

_SURPLUS = """
    SELECT report, {row}, delivered - coalesce(owed, 0) AS wrong
    FROM (
        SELECT window_start, {row}, count(*) AS delivered, max(report) AS report
        FROM given JOIN reports USING (report) GROUP BY ALL
    ) LEFT JOIN (
        SELECT window_start, {row}, {owed} AS owed FROM truth GROUP BY window_start, {row}
    ) USING (window_start, {row})"""

_LACKING = """
    SELECT report, {row}, owed - coalesce(delivered, 0) AS wrong
    FROM (
        SELECT reports.report, {row}, {owed} AS owed
        FROM truth JOIN reports USING (window_start)
        ANTI JOIN named n1 ON n1.report = reports.report AND n1.node = one
        ANTI JOIN named n2 ON n2.report = reports.report AND n2.node = other
        GROUP BY reports.report, {row}
    ) LEFT JOIN so_far USING (report, {row})"""

# When the report was last current, both nodes had long been reachable and both readings still existed.
_ABANDONED = """
    SELECT report, {row}, owed - coalesce(delivered, 0) AS wrong
    FROM (
        SELECT overdue.report, {row}, {owed} AS owed
        FROM truth JOIN overdue USING (window_start)
        SEMI JOIN steady s1 ON s1.at_ms = until_ms AND s1.node = one
        SEMI JOIN steady s2 ON s2.at_ms = until_ms AND s2.node = other
        ANTI JOIN losses l1 ON l1.node = one AND one_ts BETWEEN l1.from_ms AND l1.to_ms
            AND l1.at_ms <= until_ms
        ANTI JOIN losses l2 ON l2.node = other AND other_ts BETWEEN l2.from_ms AND l2.to_ms
            AND l2.at_ms <= until_ms
        GROUP BY overdue.report, {row}
    ) LEFT JOIN so_far USING (report, {row})"""

# True, but delivered before word of both readings could have reached the base.
_DIVINED = """
    SELECT report, {row}, least(delivered, pairs) - knowable AS wrong
    FROM (
        SELECT reports.report, {row}, count(*) AS pairs,
            count(*) FILTER (NOT coalesce(one_ts > u1.word_ms OR other_ts > u2.word_ms, false)) AS knowable
        FROM truth JOIN reports USING (window_start)
        LEFT JOIN unheard u1 ON u1.report = reports.report AND u1.node = one
        LEFT JOIN unheard u2 ON u2.report = reports.report AND u2.node = other
        GROUP BY reports.report, {row} HAVING knowable < pairs
    ) JOIN so_far USING (report, {row})"""

_CHECKS = (
    (Promise.EXACT, _SURPLUS, "false or repeated"),
    (Promise.NEVER_PARTIAL, _LACKING, "lacking, of nodes that are not named"),
    (Promise.NOT_LOST, _ABANDONED, "never caught up, of nodes that returned"),
    (Promise.OVER_THE_AIR, _DIVINED, "from readings that the base cannot have heard of"),
)


class RowCheck:
    """Compares a query's delivered rows with the `truth` table, which must already hold its answer."""

    def __init__(self, truth: Truth, deployment: Deployment, outages: Outages, word: Word) -> None:
        self._truth, self._outages, self._word = truth, outages, word
        self._finish_ms = deployment.settings.finish_ms
        self._ids = np.array([station.node for station in deployment.stations])
        slack_ms = outages.slack_ms
        losses = ((node, from_ms, at + slack_ms, at - slack_ms) for node, from_ms, at in outages.log_losses())
        self._load("losses", "node from_ms to_ms at_ms", losses)

    def check(
        self, question: Question, reports: Sequence[Report], rows: pa.Table | None
    ) -> Iterator[Violation]:
        columns = [f"c{number}" for number in range(len(question.select))]
        blank = self._truth.db.sql(f"SELECT 0 AS report, {', '.join(columns)} FROM truth LIMIT 0")
        if rows and (problem := _shape_problem(rows.schema, blank.to_arrow_table().schema)):
            yield Violation(Promise.EXACT, f"{question.name}: {problem}")
            return
        self._truth.load(
            "given", rows.rename_columns(["report", *columns]) if rows else blank.to_arrow_table()
        )
        self._load_reports(reports)
        blanks = {"row": ", ".join(columns), "owed": "1" if question.distinct else "count(*)"}
        self._fetch(f"CREATE OR REPLACE TABLE so_far AS {_SO_FAR}".format(**blanks))
        for (stray,) in self._fetch("SELECT DISTINCT report FROM given ANTI JOIN reports USING (report)"):
            yield Violation(Promise.EXACT, f"{question.name}: has rows under report {stray}, not its own")
        titles = {report.report: report.title for report in reports}
        for promise, sql, complaint in _CHECKS:
            summary = f"SELECT report, sum(wrong), min(row({{row}})) FROM ({sql}) WHERE wrong > 0 GROUP BY 1"
            for report, count, example in sorted(self._fetch(summary.format(**blanks))):
                row = ", ".join(map(str, example))
                yield Violation(promise, f"{titles[report]}: {count} rows {complaint}, such as ({row})")

    def _fetch(self, sql: str) -> list[tuple]:
        return self._truth.db.execute(sql).fetchall()

    def _load_reports(self, reports: Sequence[Report]) -> None:
        overdue = [
            (report.report, report.window_start, until_ms)
            for report, until_ms in with_expiry(reports, self._finish_ms)
            if report.missing and until_ms > report.window_end + CATCH_UP_MS
        ]
        self._load("reports", "report window_start", ((r.report, r.window_start) for r in reports))
        self._load("named", "report node", ((r.report, node) for r in reports for node in r.missing))
        self._load("overdue", "report window_start until_ms", overdue)
        self._load("steady", "at_ms node", self._steady({until_ms for _, _, until_ms in overdue}))
        self._load("unheard", "report node word_ms", self._unheard(reports))

    def _steady(self, moments_ms: Iterable[int]) -> Iterator[tuple[int, int]]:
        for at_ms in moments_ms:
            shaky = self._outages.maybe_cut_off(at_ms - CATCH_UP_MS - 1, at_ms)
            yield from ((at_ms, node) for node in self._ids[~shaky].tolist())

    def _unheard(self, reports: Sequence[Report]) -> Iterator[tuple[int, int, int]]:
        """Nodes with true rows, of which the base had no word as recent as the window's end."""
        matching = [node for (node,) in self._fetch("SELECT one FROM truth UNION SELECT other FROM truth")]
        indices = np.searchsorted(self._ids, matching)
        for report in reports:
            word_ms = self._word[report.reported_at]
            for index in indices[word_ms[indices] < report.window_end].tolist():
                yield report.report, self._ids[index], word_ms[index]

    def _load(self, table: str, columns: str, rows: Iterable[tuple[int, ...]]) -> None:
        names = columns.split()
        values = np.array(list(rows), dtype=np.int64).reshape(-1, len(names))
        self._truth.load(table, pa.table(list(values.T), names=names))


def _shape_problem(given: pa.Schema, true: pa.Schema) -> str | None:
    if len(given) != len(true):
        return f"its rows have {len(given) - 1} columns, for a select list of {len(true) - 1}"
    for field, true_type in zip(given, true.types, strict=True):
        if pa.types.is_floating(field.type) or _is_text(field.type) != _is_text(true_type):
            return f"column {field.name} is {field.type}, where the truth is {true_type}"
    return None


def _is_text(kind: pa.DataType) -> bool:
    return pa.types.is_string(kind) or pa.types.is_large_string(kind)
