"""A window's truth: its SQL, run by DuckDB over the saved readings, under the changes that clients made."""

import math
import re
from collections import Counter
from functools import cache

import duckdb
import pyarrow

INSTALL_MS = 120_000  # a change applies to the windows that end this long after it
CORRECTION = (
    " WHEN node = {node} AND ts BETWEEN {start_ms} AND {end_ms} - 1 THEN round({} * {gain} + {offset}, 1)"
)


def bag(rows):
    def plain(value):
        return (
            value
            if value is None or isinstance(value, str | int)
            else float(f"{float(value) * (1 + 1e-13):.9g}")
        )

    return Counter(tuple(map(plain, row)) for row in rows)


def rows_of_csv(text):
    return [tuple(map(float, line.split(","))) for line in text.splitlines()[1:]]


class Truth:
    def __init__(self, field, queries, tables, fleet, marks):
        """`tables` has each one's texts, and `fleet` each changed station, with their times."""
        self._queries, self._tables, self._fleet, self._marks = queries, tables, fleet, marks
        self.columns = {
            name: next(iter(table["columns"])) for name, table in field.settings["tables"].items()
        }
        self.db = db = duckdb.connect(config={"threads": 2})
        db.execute("CREATE MACRO ST_DWithin(a, b, d) AS (a.x - b.x) ** 2 + (a.y - b.y) ** 2 <= d * d")
        saved = [{"node": node, "taken": ts, "ts": stamp} for (node, ts), (stamp, _) in field.saved.items()]
        db.from_arrow(pyarrow.Table.from_pylist(saved)).create("saved")
        db.execute(f"CREATE TABLE first_nodes AS FROM read_csv('{field.scenario}/nodes.csv')")
        for table, column in self.columns.items():
            path = field.scenario / "readings" / f"{table}.parquet"
            db.execute(
                f"CREATE TABLE taken_{table} AS SELECT node, ts + {field.on_ms} AS taken, {column}"
                f" FROM '{path}'"
            )
            db.execute(
                f"CREATE TABLE all_{table} AS FROM taken_{table} JOIN saved USING (node, taken)"
                " WHERE ts >= 0 ORDER BY ts"
            )
        self.whole = cache(self.rows)

    def marks(self, start, end, at):
        """Those on the span that stood at that moment."""
        touching = (each for each in self._marks if each["start_ms"] < end and start < each["end_ms"])
        return [each for each in touching if each["made_ms"] <= at < (each["undone_ms"] or math.inf)]

    def retired(self, end=math.inf):
        return {each["node"]: at for at, each in self._fleet if each["retired"] and at + INSTALL_MS <= end}

    def input_of(self, select):
        return next((name for name in self._queries if re.search(rf"FROM {name}\b", select)), None)

    def rows(self, select, start, end, marked_at=None, without=(), gaps=()):
        with self.db.cursor() as cursor:
            return bag(cursor.execute(self._sql(select, start, end, marked_at, without, gaps)).fetchall())

    def readings(self, table, start, end, marked_at, gaps=()):
        """As SQL: corrected, and without the bad ones."""
        column, marks = self.columns[table], self.marks(start, end, marked_at)
        spans = [
            (each["node"], each["start_ms"], each["end_ms"])
            for each in (*gaps, *(m for m in marks if m["bad"]))
        ]
        corrections = "".join(CORRECTION.format(column, **each) for each in marks if not each["bad"])
        return (
            f"SELECT node, ts, (CASE {corrections} WHEN true THEN {column} END)::DECIMAL(5,1) AS {column}"
            f" FROM all_{table} ANTI JOIN (VALUES {', '.join(map(str, [(-1, 0, 0), *spans]))}) gaps(n, a, b)"
            f" ON node = n AND ts >= a AND ts < b WHERE ts >= {start} AND ts < {end}"
        )

    def _sql(self, select, start, end, marked_at=None, without=(), gaps=()):
        if name := self.input_of(select):
            inner = self._queries[name]
            ends = range(start + inner["advance"], end + 1, inner["advance"])
            windows = (f"({self._sql(inner['select'], ms - inner['size'], ms)})" for ms in ends)
            return f"WITH {name} AS ({' UNION ALL '.join(windows)}) {select}"
        left_from = self.retired(end) | dict.fromkeys(without, 0)
        gaps = [*gaps, *({"node": node, "start_ms": ms, "end_ms": end} for node, ms in left_from.items())]
        moves = "".join(
            " WHEN node = {node} THEN {{'x': {x}, 'y': {y}}}".format(**station)
            for at, station in self._fleet[::-1]
            if at + INSTALL_MS <= end
        )
        parts = [
            f"nodes AS (SELECT *, CASE {moves} WHEN true THEN {{'x': x, 'y': y}} END AS pos FROM first_nodes)"
        ]
        for table in self.columns:
            readings = self.readings(table, start, end, marked_at or end - INSTALL_MS, gaps)
            parts.append(f"{table} AS (FROM ({readings}) JOIN nodes USING (node))")
        for name in (name for name in self._tables if name in select):
            header, *lines = [text for at, text in self._tables[name] if at + INSTALL_MS <= end][
                -1
            ].splitlines()
            parts.append(f"{name}({header}) AS (VALUES {', '.join(f'({line})' for line in lines)})")
        return f"WITH {', '.join(parts)} {select}"

    def faults_in(self, select, start, end, steps, marked_at=None):
        """Yields a promise, a report and what is wrong. `steps` are a window's reports, with their rows."""
        window, delivered = (select, start, end, marked_at), Counter()
        whole = self.whole(*window)
        for report, page in steps:
            missing, gapped = (
                [each["node"] for each in report["missing"]],
                {gap["node"] for gap in report["gaps"]},
            )
            if not gapped | set(report["excluded"]) <= set(missing) or gapped & set(report["excluded"]):
                yield "P9", report, "its gaps and excluded nodes do not fit its missing ones"
            if (report.get("status") or report["state"]) == "complete" and missing:
                yield "P8", report, "is complete, and names nodes"
            if report["failure"]:
                yield "P126", report, report["failure"]
            elif not page or (rows := page["rows"]) is None:
                return
            elif page["columns"][-1] == "provisional":
                for wrong in self._faults_in_summary(window, report, rows):
                    yield "P182" if self.input_of(select) else "P9", report, wrong
            elif extra := (delivered := delivered + bag(rows)) - whole:
                yield (
                    "P7" if all(row in whole for row in extra) else "P6",
                    report,
                    f"has too many: {list(extra)[:3]}",
                )
                return
            elif delivered != whole and (lacking := self.rows(*window, missing) - delivered):
                yield (
                    "P8",
                    report,
                    f"lacks {lacking.total()} rows of nodes that it does not name: {list(lacking)[:3]}",
                )

    def _faults_in_summary(self, window, report, rows):
        got, expected = bag(row[:-1] for row in rows), self.whole(*window)
        if false := bag(row[:-1] for row in rows if not row[-1]) - expected:
            yield f"has rows that are neither provisional nor true: {list(false)[:3]}"
        if not report["missing"] and any(row[-1] for row in rows):
            yield "is complete, with provisional rows"
        if report["missing"] and self.input_of(window[0]):  # each of its rows is one node's
            named = {each["node"] for each in report["missing"]}
            got, expected = (
                bag(row for row in each.elements() if row[0] not in named) for each in (got, expected)
            )
        elif report["missing"]:
            expected = self.rows(*window, report["excluded"], report["gaps"])
        if got != expected:
            yield f"lacks {list(expected - got)[:3]}, and has {list(got - expected)[:3]}"
