"""Were the right rows delivered: none false, none twice, and none held back without saying so?

Results are bags. Without DISTINCT a row is owed once for each pair of readings that gives it; with
DISTINCT it is owed once if any pair does. So every check compares two counts for each distinct row.
"""

from collections.abc import Iterator, Sequence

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

_NOT_NAMED = """
    ANTI JOIN named n1 ON n1.report = reports.report AND n1.node = one
    ANTI JOIN named n2 ON n2.report = reports.report AND n2.node = other"""

# Both nodes had long been reachable when the report was last current, and both readings still existed.
_RECOVERABLE = """
    SEMI JOIN (SELECT DISTINCT report FROM named) USING (report)
    SEMI JOIN steady s1 ON s1.until_ms = reports.until_ms AND s1.node = one
    SEMI JOIN steady s2 ON s2.until_ms = reports.until_ms AND s2.node = other
    ANTI JOIN losses l1 ON l1.node = one AND one_ts BETWEEN l1.from_ms AND l1.to_ms
        AND l1.at_ms <= reports.until_ms
    ANTI JOIN losses l2 ON l2.node = other AND other_ts BETWEEN l2.from_ms AND l2.to_ms
        AND l2.at_ms <= reports.until_ms
    WHERE reports.catch_up_ms < reports.until_ms"""


class RowCheck:
    """Compares one query's delivered rows with the `truth` table, which must already hold its answer."""

    def __init__(self, truth: Truth, question: Question, deployment: Deployment, outages: Outages) -> None:
        self._truth, self._question, self._deployment, self._outages = truth, question, deployment, outages
        self._names = [f"c{number}" for number in range(len(question.select))]
        self._columns = ", ".join(self._names)
        self._owed = "1" if question.distinct else "count(*)"

    def check(self, reports: Sequence[Report], rows: pa.Table | None) -> Iterator[Violation]:
        if rows and (problem := self._shape_problem(rows)):
            yield Violation(Promise.EXACT, f"{self._question.name}: {problem}")
            return
        self._load(reports, rows)
        titles = {report.report: report.title for report in reports}
        for (report,) in self._fetch("SELECT DISTINCT report FROM given ANTI JOIN reports USING (report)"):
            yield Violation(
                Promise.EXACT, f"{self._question.name}: has rows under report {report}, not its own"
            )
        for promise, sql, complaint in (
            (Promise.EXACT, self._surplus_sql(), "false or repeated"),
            (Promise.NEVER_PARTIAL, self._lacking_sql(_NOT_NAMED), "lacking, of nodes that are not named"),
            (Promise.NOT_LOST, self._lacking_sql(_RECOVERABLE), "never caught up, of nodes that returned"),
        ):
            summary = (
                f"SELECT report, sum(wrong), min(row({self._columns})) FROM ({sql}) GROUP BY 1 ORDER BY 1"
            )
            for report, count, example in self._fetch(summary):
                row = ", ".join(map(str, example))
                yield Violation(promise, f"{titles[report]}: {count} rows {complaint}, such as ({row})")

    def _fetch(self, sql: str) -> list[tuple]:
        return self._truth.db.execute(sql).fetchall()

    def _shape_problem(self, rows: pa.Table) -> str | None:
        if rows.num_columns != 1 + len(self._names):
            return f"its rows have {rows.num_columns - 1} columns, for a select list of {len(self._names)}"
        true_types = self._truth.db.table("truth").select(self._columns).types
        for field, true_type in zip(list(rows.schema)[1:], true_types, strict=True):
            is_text = pa.types.is_string(field.type) or pa.types.is_large_string(field.type)
            if pa.types.is_floating(field.type) or is_text != (str(true_type) == "VARCHAR"):
                return f"column {field.name} is {field.type}, where the truth is {true_type}"
        return None

    def _load(self, reports: Sequence[Report], rows: pa.Table | None) -> None:
        outages, slack_ms = self._outages, self._outages.slack_ms
        current = list(with_expiry(reports, self._deployment.settings.finish_ms))
        ids = np.array([station.node for station in self._deployment.stations])
        moments_ms = {until_ms for report, until_ms in current if report.missing}
        self._load_integers(
            "reports",
            "report window_start catch_up_ms until_ms",
            [(r.report, r.window_start, r.window_end + CATCH_UP_MS, until_ms) for r, until_ms in current],
        )
        self._load_integers("named", "report node", [(r.report, node) for r in reports for node in r.missing])
        self._load_integers(
            "steady",
            "until_ms node",
            [
                (at, node)
                for at in moments_ms
                for node in ids[~outages.maybe_cut_off(at - CATCH_UP_MS - 1, at)]
            ],
        )
        self._load_integers(
            "losses",
            "node from_ms to_ms at_ms",
            [(node, from_ms, at + slack_ms, at - slack_ms) for node, from_ms, at in outages.log_losses()],
        )
        if rows:
            self._truth.load("given", rows.rename_columns(["report", *self._names]))
        else:
            self._fetch(
                f"CREATE OR REPLACE TABLE given AS SELECT 0 AS report, {self._columns} FROM truth LIMIT 0"
            )

    def _load_integers(self, table: str, columns: str, rows: Sequence[tuple[int, ...]]) -> None:
        names = columns.split()
        values = np.array(rows, dtype=np.int64).reshape(len(rows), len(names))
        self._truth.load(table, pa.table(list(values.T), names=names))

    def _surplus_sql(self) -> str:
        return f"""
            SELECT report, {self._columns}, delivered - coalesce(owed, 0) AS wrong
            FROM (
                SELECT window_start, {self._columns}, count(*) AS delivered, max(report) AS report
                FROM given JOIN reports USING (report) GROUP BY ALL
            ) LEFT JOIN (
                SELECT window_start, {self._columns}, {self._owed} AS owed
                FROM truth GROUP BY window_start, {self._columns}
            ) USING (window_start, {self._columns})
            WHERE wrong > 0"""

    def _lacking_sql(self, due: str) -> str:
        """For each report, the rows that were `due` by then and had not come with it or before it."""
        return f"""
            SELECT report, {self._columns}, owed - coalesce(delivered, 0) AS wrong
            FROM (
                SELECT reports.report, {self._columns}, {self._owed} AS owed
                FROM truth JOIN reports USING (window_start) {due}
                GROUP BY reports.report, {self._columns}
            ) LEFT JOIN (
                SELECT later.report, {self._columns}, count(*) AS delivered
                FROM given JOIN reports own USING (report)
                JOIN reports later ON later.window_start = own.window_start AND later.report >= own.report
                GROUP BY ALL
            ) USING (report, {self._columns})
            WHERE wrong > 0"""
