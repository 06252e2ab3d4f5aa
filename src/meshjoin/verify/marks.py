"""What marks make of the truth, worked out in decimals and apart from the engine's own arithmetic."""

from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import replace
from decimal import ROUND_HALF_UP, Decimal
from typing import Any

import numpy as np

from meshjoin.deployment import Column, Lookup, value_range
from meshjoin.scenario.model import Scenario, Trace
from meshjoin.verify.record import Record, Report
from meshjoin.verify.submissions import Version
from meshjoin.verify.violation import Promise, Violation, listed

MARKS = "marks of node "  # how the names begin under which tables.json has them


def changed_tables(record: Record) -> dict[int, set[str]]:
    """By version: the sensor table whose readings it marks."""
    own = (entry for entry in record.tables if entry["name"].startswith(MARKS))
    return {e["version"]: {row["table"] for row in _rows(Lookup.of_json(e["lookup"]))} for e in own}


def ever_marked(record: Record) -> set[int]:
    return {int(e["name"].removeprefix(MARKS)) for e in record.tables if e["name"].startswith(MARKS)}


def applied(scenario: Scenario, lookups: Mapping[str, Lookup]) -> dict[int, Trace]:
    """By node."""
    readings = dict(scenario.readings)
    for mark in (each for each in _in_force(lookups) if each["node"] in readings):
        trace = readings[mark["node"]]
        is_under, values = (mark["start_ms"] <= trace.ts) & (trace.ts < mark["end_ms"]), trace.values.copy()
        for at, column in enumerate(scenario.deployment.settings.tables[mark["table"]].columns):
            if column.name == mark["column"]:
                values[is_under, at] = [
                    _corrected(raw, mark, column) for raw in values[is_under, at].tolist()
                ]
        is_kept = np.ones(len(is_under), bool) if mark["column"] else ~is_under
        readings[mark["node"]] = replace(trace, ts=trace.ts[is_kept], values=values[is_kept])
    return readings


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


def _corrected(raw: int, mark: Mapping[str, Any], column: Column) -> int:
    if column.nullable and raw == column.null:
        return raw
    exact = raw * Decimal(mark["gain"]) + Decimal(mark["offset"]) * 10**column.scale
    least, most = value_range(column)
    return min(max(int(exact.to_integral_value(ROUND_HALF_UP)), least), most)
