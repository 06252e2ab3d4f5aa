"""What the committed reports say of one window of a derived query: the rows to read, and what they lack.

Only the store is believed. An input's window that has no report, or no answer, lacks all its sources. So
whatever has gone wrong with an input, its reader is incomplete, and never wrong.
"""

import sqlite3
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from functools import lru_cache, partial
from hashlib import sha256
from typing import NamedTuple

import pyarrow as pa

from meshjoin.base.catalog import Catalog, Entry
from meshjoin.base.catalog.edits import is_same_text
from meshjoin.base.derived.restating import Restated, conformed, restated
from meshjoin.base.results.answers import PROVISIONAL, unpacked
from meshjoin.deployment import Deployment
from meshjoin.memo import kept_with_first
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.derived import (
    DerivedAnswerer,
    Input,
    InputRows,
    inputs_of,
    nodes_behind,
    windows_read,
)
from meshjoin.query.answers.reading import names_read
from meshjoin.query.marks import MARKED, PREFIX, differing, marks_of
from meshjoin.query.model import fold_case
from meshjoin.store.store import QueryRecord, Report, Store
from meshjoin.store.tables import Gap

KEPT_BYTES = 128 << 20  # of inputs' rows
REPORT_BYTES = 2_000  # that one takes beside its rows
LOADED_AT_ONCE = 200
KEPT_VERSIONS = 8
HOLE, LATE = "hole", "late"


@dataclass
class Basis:
    rows: dict[str, list[InputRows]] = field(default_factory=dict)  # by input
    missing: dict[int, str] = field(default_factory=dict)  # each node's latest cause
    left_out: list[Gap] = field(default_factory=list)
    doubted: set[int] = field(default_factory=set)  # those of which it has more than its own window
    no_reading: set[int] = field(default_factory=set)  # in any of the windows that it reads of some input
    final: bool = True
    failure: str | None = None  # if it lacks a window, and there is no source to name for that

    def lack(self, nodes: Iterable[int], cause: str, start_ms: int, end_ms: int) -> None:
        for node in nodes:
            self.missing[node] = cause
            self.left_out.append(Gap(node, start_ms, end_ms))

    def excluded_and_gaps(self, start_ms: int, end_ms: int) -> tuple[tuple[int, ...], tuple[Gap, ...]]:
        """As a report has them, whose readings lie in that span."""
        gaps = list[Gap]()
        for gap in sorted(self.left_out):
            if gaps and gaps[-1].node == gap.node and gap.start_ms <= gaps[-1].end_ms:
                gaps[-1] = gaps[-1]._replace(end_ms=max(gaps[-1].end_ms, gap.end_ms))
            else:
                gaps.append(gap)
        whole = {gap.node for gap in gaps if gap.start_ms <= start_ms and end_ms <= gap.end_ms}
        return tuple(sorted(whole)), tuple(gap for gap in gaps if gap.node not in whole)


class Stored(NamedTuple):
    report: Report
    rows: pa.Table | None


class _Kept(NamedTuple):
    report: Report
    restated: Restated
    was_marked: bool  # since it was published

    @property
    def size_bytes(self) -> int:
        return REPORT_BYTES + (self.restated.rows.nbytes if self.restated.rows else 0)


class Bases:
    def __init__(self, store: Store, catalog: Catalog) -> None:
        self._store, self._catalog = store, catalog
        self._kept: dict[tuple[int, bytes], _Kept] = {}  # by report and `_view`, the least lately used first
        self._kept_bytes = 0
        self._entry = lru_cache(KEPT_VERSIONS)(catalog.entry)
        self._deployment_of = lru_cache(64)(catalog.deployment_of)

    def is_awaited(self, version: Entry, end_ms: int) -> bool:
        """Whether an input has yet to report a window that this one reads."""
        return any(
            each.query.windows.end_of(each.next_start_ms) <= end_ms
            for answerer in version.answerer.inputs.values()
            for each in self._owing(answerer)
        )

    def loading(self, version: Entry, start_ms: int, end_ms: int) -> Iterator[bool]:
        """Reads ahead of `of`, a piece at a time: after a start, a season would hold the loop for seconds."""
        for each in version.answerer.inputs.values():
            first_ms = each.query.windows.first_ending_from(start_ms + 1)
            numbers, view = self._last_reports(each, first_ms, end_ms).values(), _view(each)
            for count, number in enumerate([n for n in numbers if (n, view) not in self._kept], 1):
                if self._stored(number, each).was_marked or not count % LOADED_AT_ONCE:
                    yield True

    def of(self, version: Entry, start_ms: int, end_ms: int) -> Basis:
        """Raises StoreError."""
        basis, reader = Basis(), version.answerer
        assert isinstance(reader, DerivedAnswerer)
        for name, each in reader.inputs.items():
            spans = [*windows_read(each.query, start_ms, end_ms)]
            basis.rows[name] = [*self._read(basis, each, spans, reader.columns_read[name])]
            # Only an earlier release has admitted such a text.
            if name in reader.uneven and not (spans and (spans[0][0], spans[-1][1]) == (start_ms, end_ms)):
                basis.doubted |= nodes_behind(each)
        basis.missing = dict.fromkeys(basis.doubted, HOLE) | basis.missing
        basis.no_reading -= basis.missing.keys()
        return basis

    def _read(
        self, basis: Basis, version: Answerer, spans: Sequence[tuple[int, int]], columns: set[str]
    ) -> Iterator[InputRows]:
        numbers = self._last_reports(version, spans[0][0], spans[-1][0]) if spans else {}
        sources, owing, silent = nodes_behind(version), self._owing(version), None
        lacked = defaultdict[str, list[Gap]](list)  # by cause: the spans that lack all the sources
        for start_ms, end_ms in spans:
            kept = self._stored(numbers[start_ms], version) if start_ms in numbers else None
            report, (rows, blank, marked) = kept[:2] if kept else (None, Restated(None))
            if report and report.is_summary and not report.failure and columns.isdisjoint(blank):
                basis.missing |= zip(report.missing, report.causes, strict=True)
                basis.left_out += [
                    *report.gaps,
                    *(Gap(n, version.reach_ms(start_ms), end_ms) for n in report.excluded),
                ]
                if marked:
                    basis.lack(marked, MARKED, version.reach_ms(start_ms), end_ms)
                silent = set(report.no_reading) if silent is None else silent.intersection(report.no_reading)
                yield from [InputRows(start_ms, end_ms, rows)] if rows else ()
                is_open, is_whole = not report.final, self._can_be_traced(report, version)
            else:
                is_owed = (self._catalog.owes(e, start_ms) and e.next_start_ms <= start_ms for e in owing)
                is_open, is_whole = not report.final if report else any(is_owed), False
            basis.final &= not is_open
            if not is_whole:
                gaps, from_ms = lacked[LATE if is_open else HOLE], version.reach_ms(start_ms)
                from_ms = gaps.pop().start_ms if gaps and from_ms <= gaps[-1].end_ms else from_ms
                gaps.append(Gap(0, from_ms, end_ms))
        if lacked and not sources:
            basis.failure = f"{version.query.name} has no answer for one of the windows that it reads"
        for cause in HOLE, LATE:
            for gap in lacked[cause]:
                basis.lack(sources, cause, gap.start_ms, gap.end_ms)
        basis.no_reading |= silent or set()

    def _marked_since(self, report: Report, version: Answerer) -> set[int]:
        """The nodes whose marks its rows do not honour."""
        if not any(name.startswith(PREFIX) for name in version.deployment.lookups):
            return set()
        then, now = marks_of(self._deployment_of(report.query_id)), marks_of(version.deployment)
        return differing(then, now, version.reach_ms(report.window_start), report.window_end)

    def _last_reports(self, version: Answerer, from_ms: int, to_ms: int) -> dict[int, int]:
        records = self._catalog.named(version.query.name)
        ids = [each.id for each in records if self._is_of(each, version)]
        return self._store.read(partial(last_reports, ids, from_ms, to_ms))

    def _is_of(self, record: QueryRecord, version: Answerer) -> bool:
        """The same words over other inputs are another version."""
        is_alike = record.admitted and is_same_text(record.sql, version.query.sql)
        return is_alike and _are_same(self._catalog.inputs.of(record), inputs_of(version.query))

    def _can_be_traced(self, report: Report, version: Answerer) -> bool:
        """Whether the nodes that it names lay behind the same rows then as they do now."""
        then, now = self._deployment_of(report.query_id) if report.missing else None, version.deployment
        if not then or then is now:
            return True
        is_join = _sensor_tables_read(version) > 1  # in which their partners count too
        nodes = (
            [each.node for each in then.fleet.enrolled if not each.is_absent] if is_join else report.missing
        )
        return _bearings(then, version, nodes) == _bearings(now, version, nodes)

    def _owing(self, version: Answerer) -> list[Entry]:
        catalog, name = self._catalog, version.query.name
        named = (each for each in catalog.all_owing if each.record.name == name)
        return [e for e in named if self._is_of(e.record, version) and catalog.owes(e, e.next_start_ms)]

    def _stored(self, number: int, version: Answerer) -> _Kept:
        if not (kept := self._kept.pop(key := (number, _view(version)), None)):
            kept = self._restated(*self._store.read(partial(stored_report, number)), version)
            self._kept_bytes += kept.size_bytes
            while self._kept and self._kept_bytes > KEPT_BYTES:
                self._kept_bytes -= self._kept.pop(next(iter(self._kept))).size_bytes
        self._kept[key] = kept
        return kept

    def _restated(self, report: Report, rows: pa.Table | None, version: Answerer) -> _Kept:
        if nodes := self._marked_since(report, version):
            then = self._entry(report.query_id).with_leavers(report.window_start).answerer
            if nodes := nodes & nodes_behind(then):
                span = then.reach_ms(report.window_start), report.window_end
                return _Kept(report, restated(rows, span, nodes, then, version), True)
        return _Kept(report, conformed(rows, version.schema), False)


@kept_with_first()
def _view(version: Answerer) -> bytes:
    """All that its reports' rows are restated by."""
    marks = [replace(each, as_of_ms=0) for each in marks_of(version.deployment)]
    marks = [each for each in marks if each.table.lower() in version.tables]
    return sha256(version.schema.serialize().to_pybytes() + repr(marks).encode()).digest()


def last_reports(ids: Sequence[int], from_ms: int, to_ms: int, db: sqlite3.Connection) -> dict[int, int]:
    """By its start, the number of the last on each of these versions' windows that start within those
    bounds."""
    sql = "SELECT window_start, report FROM reports WHERE query_id = ? AND window_start BETWEEN ? AND ?"
    return dict(sorted(row for id_ in ids for row in db.execute(sql, [id_, from_ms, to_ms]).fetchall()))


def stored_report(number: int, db: sqlite3.Connection) -> Stored:
    if not (row := db.execute("SELECT * FROM reports WHERE report = ?", [number]).fetchone()):
        raise sqlite3.DatabaseError("a report cannot be found")
    if not ((report := Report.of_row(row)).is_summary and report.total_rows):
        return Stored(report, None)
    [data] = db.execute("SELECT data FROM answers WHERE report = ?", [number]).fetchone() or [None]
    return Stored(report, unpacked(data).drop_columns(PROVISIONAL))


def _are_same(ones: Sequence[Input], others: Sequence[Input]) -> bool:
    return len(ones) == len(others) and all(
        is_same_text(one.sql, other.sql) and _are_same(one.inputs, other.inputs)
        for one, other in zip(ones, others, strict=True)
    )


def _sensor_tables_read(version: Answerer) -> int:
    """Counting repeats. The block of a total's marked stations reads nothing further."""
    if version.inputs:
        return sum(map(_sensor_tables_read, version.inputs.values()))
    return 1 if version.marked_join else sum(len(join.block.tables) for join in version.joins)


def _bearings(deployment: Deployment, version: Answerer, nodes: Iterable[int]) -> list[object]:
    """All that decides which of its rows these nodes lie behind."""
    index_of, columns = deployment.index_of, _statics_read(version)
    own = [deployment.stations[index_of[node]] for node in nodes if node in index_of]
    has_position = not columns.isdisjoint(("x", "y", "pos"))
    tables = (each for name, each in sorted(deployment.lookups.items()) if fold_case(name) in version.tables)
    return [*tables, *((s.node, has_position and (s.x, s.y), *map(s.cell, sorted(columns))) for s in own)]


@kept_with_first()
def _statics_read(version: Answerer) -> set[str]:
    own = names_read(version.tree, [*map(fold_case, version.sandbox.nodes.column_names)])
    return own.union(*map(_statics_read, version.inputs.values()))
