"""Which of the scenario's nodes a query was about, where operators have changed the fleet.

The scenario says where the radios really are, and what they measure. What a node is *called* is the
operators' word: whether it is enrolled, and its place and static columns as a query sees them.
"""

import math
from bisect import bisect_left
from collections.abc import Collection, Iterator, Mapping
from dataclasses import replace
from typing import Any

from sqlglot import exp

from meshjoin.deployment import Deployment, Lookup, Station
from meshjoin.verify import shape
from meshjoin.verify.naming import check_left_out, check_naming
from meshjoin.verify.outages import Outages
from meshjoin.verify.record import FLEET, Record, Report
from meshjoin.verify.submissions import Version
from meshjoin.verify.truth import Row
from meshjoin.verify.violation import Promise, Violation, listed

WITHOUT_ITS_READINGS = 1  # in "is retired", as earlier releases wrote it


def stations_at(
    deployment: Deployment, record: Record, version: int, leavers: Collection[int] = ()
) -> tuple[Station, ...]:
    """In the scenario's order. One that was not in the fleet then has no kind, unless it is a leaver."""
    enrolled = deployment.index_of if record.first_fleet is None else set(record.first_fleet)
    fleet = {each.node: each for each in deployment.stations if each.node in enrolled}
    for _, cells in _changes(record, version):
        static = {name: cells.get(name) for name in deployment.stations[0].static}
        kind = "" if cells["is retired"] and cells["node"] not in leavers else cells["kind"]
        fleet[cells["node"]] = Station(cells["node"], kind, cells["x"], cells["y"], static)
    return tuple(fleet.get(each.node) or replace(each, kind="") for each in deployment.stations)


def changed_tables(deployment: Deployment, record: Record) -> dict[int, set[str]]:
    """By version: those whose rows it has changed."""
    changed = {entry["version"]: {entry["name"]} for entry in record.tables}
    for version in [version for version, names in changed.items() if names == {FLEET}]:
        pairs = zip(*(stations_at(deployment, record, each) for each in (version - 1, version)), strict=True)
        changed[version] = {
            name for old, new in pairs if old != new for name in (FLEET, old.kind or new.kind)
        }
    return changed


class Retirements:
    """A window that began before a node of its tables was retired has that leaver's readings until then.

    It may name a leaver, and leave out its readings, only as it may any other source's. Only a query that
    cannot count a leaver may be answered as if there were none, and must then name it."""

    def __init__(self, record: Record, version: Version, tables: Collection[str]) -> None:
        self._record, self._version, self._at_ms = record, version, dict[int, int]()
        self._uncounted: set[int] = set()
        for entry, cells in _changes(record, version.tables_version):
            if cells["is retired"] and cells["kind"] in tables:
                self._at_ms[cells["node"]] = entry["loaded_ms"]
                if cells["is retired"] == WITHOUT_ITS_READINGS:
                    self._uncounted.add(cells["node"])

    def may_leave_out(self, leavers: Collection[int], query: exp.Expr) -> bool:
        """Only through `nodes` can a leaver's mere presence change what other sources contribute."""
        return bool(leavers and (shape.tables_in(query, [FLEET]) or self._uncounted.intersection(leavers)))

    def by_leavers(self) -> Iterator[tuple[dict[int, int], Version]]:
        """Each run of windows that have the same ones, with when those left."""
        starts_ms, from_ms = self._version.allowed_starts_ms, -math.inf
        for until_ms in *sorted(set(self._at_ms.values())), math.inf:
            own = starts_ms[bisect_left(starts_ms, from_ms) : bisect_left(starts_ms, until_ms)]
            if reports := [each for each in self._version.reports if from_ms <= each.window_start < until_ms]:
                left_ms = {node: at_ms for node, at_ms in self._at_ms.items() if at_ms >= until_ms}
                yield left_ms, replace(self._version, allowed_starts_ms=own, reports=reports)
            from_ms = until_ms

    def check_fetched(self, deployment: Deployment, outages: Outages) -> Iterator[Violation]:
        reports = [_naming_only(each, self._lacked_by(each)) for each in self._version.reports]
        version = replace(self._version, reports=reports)
        yield from check_naming(version, self._at_ms, deployment, outages)
        yield from check_left_out(version, self._record, deployment, outages)

    def check_named(self, is_summary: bool) -> Iterator[Violation]:
        for report in self._version.reports:
            named = set(report.missing).intersection(report.excluded if is_summary else report.missing)
            if unnamed := self._lacked_by(report) - named:
                detail = f"does not say that it lacks {listed(unnamed)}, retired since it began"
                yield Violation(Promise.NEVER_PARTIAL, f"{report.title}: {detail}")

    def check_provisional(self, given: Mapping[int, list[Row]]) -> Iterator[Violation]:
        for report in filter(self._lacked_by, self._version.reports):
            if not all(row[-1] for row in given.get(report.report, [])):
                yield Violation(Promise.EXACT, f"{report.title}: lacks a retired node, and has firm rows")

    def otherwise_named(self) -> Version:
        """With only those names in its reports that need another excuse."""
        return replace(self._version, reports=list(map(self._without_them, self._version.reports)))

    def _without_them(self, report: Report) -> Report:
        if not (retired := self._lacked_by(report)):
            return report
        named = {*report.missing, *report.excluded, *(gap.node for gap in report.gaps)}
        return _naming_only(report, named - retired)

    def _lacked_by(self, report: Report) -> set[int]:
        return {node for node, at_ms in self._at_ms.items() if report.window_start < at_ms}


def _naming_only(report: Report, nodes: Collection[int]) -> Report:
    return report._replace(
        missing=[node for node in report.missing if node in nodes],
        excluded=[node for node in report.excluded if node in nodes],
        gaps=[gap for gap in report.gaps if gap.node in nodes],
    )


def _changes(record: Record, version: int) -> Iterator[tuple[dict[str, Any], dict[str, Any]]]:
    """Up to that version: each one's entry in tables.json, and its cells."""
    for entry in record.tables:
        if entry["name"] == FLEET and entry["version"] <= version:
            change = Lookup.of_json(entry["lookup"])
            yield from ((entry, dict(zip(change.columns, row, strict=True))) for row in change.rows)
