"""What marks make of the truth, worked out in decimals and apart from the engine's own arithmetic."""

from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import replace
from decimal import ROUND_HALF_UP, Decimal
from typing import Any

import numpy as np

from meshjoin.deployment import Column, Lookup, Table, value_range
from meshjoin.scenario.model import Scenario, Trace
from meshjoin.verify.record import Record, Report
from meshjoin.verify.submissions import Version
from meshjoin.verify.violation import Promise, Violation, listed

MARKS = "marks of node "  # how the names begin under which tables.json has them


def changed_tables(record: Record) -> dict[int, set[str]]:
    """By version: the sensor table whose readings it marks."""
    own = (entry for entry in record.tables if entry["name"].startswith(MARKS))
    return {e["version"]: {row["table"] for row in _rows(Lookup.of_json(e["lookup"]))} for e in own}


def applied(scenario: Scenario, lookups: Mapping[str, Lookup]) -> tuple[dict[str, Table], dict[int, Trace]]:
    """The sensor tables with the types that a query sees, and each node's readings in those types."""
    marks, measured, readings = (
        _in_force(lookups),
        scenario.deployment.settings.tables,
        dict(scenario.readings),
    )
    tables = {
        name: replace(table, columns=tuple(_typed(each, name, marks) for each in table.columns))
        for name, table in measured.items()
    }
    for station in (each for each in scenario.deployment.stations if each.node in readings):
        own, trace = [each for each in marks if each["node"] == station.node], readings[station.node]
        if not own and tables.get(station.kind) == measured.get(station.kind):
            continue
        values, is_kept = trace.values.astype(np.int64), np.ones(len(trace.ts), bool)
        both = zip(measured[station.kind].columns, tables[station.kind].columns, strict=True)
        for at, (column, typed) in enumerate(both):
            raw = trace.values[:, at]
            values[:, at] *= 10 ** (typed.scale - column.scale)
            for mark in own:
                is_under = (mark["start_ms"] <= trace.ts) & (trace.ts < mark["end_ms"])
                is_kept &= ~is_under | bool(mark["column"])
                if mark["column"] == column.name:
                    exact = (_corrected(each, mark, column) for each in raw[is_under].tolist())
                    values[is_under, at] = [int(each.scaleb(typed.scale)) for each in exact]
            values[column.nullable & (raw == column.null), at] = typed.null
        readings[station.node] = replace(trace, ts=trace.ts[is_kept], values=values[is_kept])  # type: ignore[arg-type]
    return tables, readings


def effects(lookups: Mapping[str, Lookup], start_ms: int, end_ms: int) -> set[tuple[Any, ...]]:
    """What the marks do to the readings of that span."""
    spans = ((m, max(m["start_ms"], start_ms), min(m["end_ms"], end_ms)) for m in _in_force(lookups))
    return {
        (m["node"], m["column"], m["gain"], m["offset"], *span) for m, *span in spans if span[0] < span[1]
    }


class BadSpans:
    def __init__(self, lookups: Mapping[str, Lookup]) -> None:
        self._marks = [each for each in _in_force(lookups) if not each["column"]]

    def nodes_in(self, report: Report) -> set[int]:
        start_ms, end_ms = report.window_start, report.window_end
        return {m["node"] for m in self._marks if m["start_ms"] < end_ms and start_ms < m["end_ms"]}

    def otherwise_named(self, version: Version) -> Version:
        """Its reports, without the nodes that need no other excuse."""

        def without(report: Report, nodes: set[int]) -> Report:
            return report._replace(
                missing=[node for node in report.missing if node not in nodes],
                excluded=[node for node in report.excluded if node not in nodes],
                gaps=[gap for gap in report.gaps if gap.node not in nodes],
            )

        reports = [without(each, self.nodes_in(each)) for each in version.reports]
        return replace(version, reports=reports) if self._marks else version

    def check_named(
        self, reports: Sequence[Report], sources: Collection[int], is_needed: Callable[[int, Report], bool]
    ) -> Iterator[Violation]:
        for report in reports:
            unnamed = self.nodes_in(report).intersection(sources).difference(report.missing)
            if unnamed := {node for node in unnamed if is_needed(node, report)}:
                detail = f"{report.title}: does not name {listed(unnamed)}, marked as bad"
                yield Violation(Promise.NEVER_PARTIAL, detail)


def _rows(lookup: Lookup) -> list[dict[str, Any]]:
    return [dict(zip(lookup.columns, row, strict=True)) for row in lookup.rows]


def _in_force(lookups: Mapping[str, Lookup]) -> list[dict[str, Any]]:
    marks = (row for name, lookup in lookups.items() if name.startswith(MARKS) for row in _rows(lookup))
    return [each for each in marks if each["undone_ms"] is None]


def _typed(column: Column, table: str, marks: Sequence[Mapping[str, Any]]) -> Column:
    """docs/marks.md, "A corrected column"."""
    own = [m for m in marks if (m["table"], m["column"]) == (table, column.name) and not _is_rounded(m)]
    if not own:
        return column
    scale = column.scale
    for mark in own:
        gain, offset = (len(mark[name].partition(".")[2].rstrip("0")) for name in ("gain", "offset"))
        scale = max(scale, column.scale + gain, offset)
    ends = [Decimal(each).scaleb(-column.scale) for each in column.limits]
    ends += [_corrected(each, mark, column) for each in column.limits for mark in own]
    most = int(max(map(abs, ends)).scaleb(scale))
    digits = max(len(str(most)), column.precision - column.scale + scale, 19)
    return Column(column.name, digits, scale, column.nullable, most.bit_length() + 1)


def _is_rounded(mark: Mapping[str, Any]) -> bool:
    """Releases up to 9ef89c69 squeezed a corrected value into its raw column."""
    return bool(mark.get("is_rounded", True))


def _corrected(raw: int, mark: Mapping[str, Any], column: Column) -> Decimal:
    exact = raw * Decimal(mark["gain"]) + Decimal(mark["offset"]) * 10**column.scale
    if _is_rounded(mark):
        least, most = value_range(column)
        exact = Decimal(min(max(int(exact.to_integral_value(ROUND_HALF_UP)), least), most))
    return exact.scaleb(-column.scale)
