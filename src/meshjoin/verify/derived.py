"""Does a query over other queries' reports give what its SQL does over those reports?

Its inputs are judged against the readings like any query, so here their published rows are the truth. An
answer takes time, so a report may rest on its inputs as they stood at any moment shortly before it.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property

import duckdb
import pyarrow as pa
import pyarrow.compute as pc
from sqlglot import exp

from meshjoin.verify import shape
from meshjoin.verify.marks import ever_marked
from meshjoin.verify.outages import Outages
from meshjoin.verify.question import NotAQuestion
from meshjoin.verify.record import Record, Report
from meshjoin.verify.shape import hidden
from meshjoin.verify.submissions import Version
from meshjoin.verify.summaries import rows_by_report
from meshjoin.verify.truth import Meaning, Row, Truth
from meshjoin.verify.values import beyond, shown
from meshjoin.verify.violation import Promise, Violation, listed
from meshjoin.verify.windows import by_window

ANSWERING_MS = 60_000
REVISING_MS = 120_000  # of the base's time, from an input's revision to its reader's
_TIMES = "0::BIGINT AS window_start, 0::BIGINT AS window_end"

Read = Mapping[tuple[str, int], Report | None]
"""By input and start: the report on each window that is read."""


@dataclass(frozen=True, eq=False)
class Text:
    """A version, with the reports of all that have the same text, and the texts that it reads."""

    version: Version
    reports: Sequence[Report]
    inputs: Mapping[str, "Text"]

    @classmethod
    def of(cls, version: Version, versions: Sequence[Version], tables: Collection[str]) -> "Text":
        """`tables` are the names that stand for no query."""
        read = _inputs_of(version, versions, tables)
        others = [each for each in versions if each.question.name != version.question.name]
        alike = [each for each in versions if _text_of(each) == _text_of(version)]
        if read:
            own = _lineage(version, versions, tables)
            alike = [each for each in alike if _lineage(each, versions, tables) == own]
        reports = sorted((report for each in alike for report in each.reports), key=lambda r: r.report)
        return cls(version, reports, {name: cls.of(each, others, tables) for name, each in read.items()})

    @cached_property
    def windows(self) -> dict[int, list[Report]]:
        return by_window(self.reports)

    def starts_ms(self, after_ms: int, until_ms: int) -> Sequence[int]:
        """Of its windows that end in that span, whether or not they were owed."""
        asked = self.version.question
        if asked.ends_ms:
            return [start_ms for start_ms, end_ms in asked.ends_ms.items() if after_ms < end_ms <= until_ms]
        first_ms = after_ms - asked.size_ms + 1
        first_ms += (asked.first_ms - first_ms) % asked.advance_ms
        return range(first_ms, until_ms - asked.size_ms + 1, asked.advance_ms)

    def reach_ms(self, start_ms: int) -> int:
        end_ms = self.version.question.end_of(start_ms)
        firsts = ((each, each.starts_ms(start_ms, end_ms)[:1]) for each in self.inputs.values())
        return min((each.reach_ms(ms) for each, first in firsts for ms in first), default=start_ms)

    def sensors(self, among: Collection[str]) -> set[str]:
        if not self.inputs:
            return {*shape.tables_in(shape.parse(self.version.question.select), among)}
        return {name for each in self.inputs.values() for name in each.sensors(among)}


class DerivedCheck:
    def __init__(self, text: Text, truth: Truth, record: Record, outages: Outages) -> None:
        self._text, self._truth, self._record, self._outages = text, truth, record, outages
        self._unreadable: set[int] = set()  # the inputs' reports whose rows lack a column
        self._rows = {name: self._readable_rows(each) for name, each in text.inputs.items()}
        self._meaning = self._bound(text)
        self._given = {n: rows for file in self._files_of(text) for n, rows in rows_by_report(file).items()}

    def check(self, reports: Sequence[Report]) -> Iterator[Violation]:
        finish_ms = self._truth.deployment.settings.finish_ms
        for start_ms, revisions in by_window(reports).items():
            if start_ms < self._record.removed_before_ms:
                continue
            windows = {
                (name, ms): each.windows.get(ms, [])
                for name, each in self._text.inputs.items()
                for ms in each.starts_ms(start_ms, revisions[0].window_end)
            }
            news = [report for each in windows.values() for report in each]
            for report in revisions:
                lately = (r for r in news if r.report < report.report)
                lately = (r for r in lately if r.reported_at >= report.reported_at - ANSWERING_MS)
                numbers = sorted([report.report, *(each.report for each in lately)], reverse=True)
                if all(self._problem(report, _as_of(windows, number)) for number in numbers):
                    yield from filter(None, [self._problem(report, _as_of(windows, report.report))])
            last, newest = revisions[-1], _as_of(windows, self._record.reports[-1].report + 1)
            last_ms = max((each.reported_at for each in news), default=0)
            is_due = self._outages.base_has_had_ms(last_ms, REVISING_MS) <= finish_ms
            if is_due and last.status != "complete" and (problem := self._problem(last, newest)):
                yield Violation(
                    Promise.NOT_LOST, f"its inputs were revised, and it was not: {problem.detail}"
                )
            if len(revisions) > 1 and last.status == "complete":
                yield from self._check_firm_rows(revisions)

    def _problem(self, report: Report, read: Read) -> Violation | None:
        answered = [r for r in read.values() if r and r.failure is None and r.report not in self._unreadable]
        lacked, is_whole = {node for each in answered for node in each.missing}, len(answered) == len(read)
        rows, named = self._given.get(report.report, []), set(report.missing)
        promise, why = Promise.NEVER_PARTIAL, None
        if lacked - named:
            why = f"does not name {listed(lacked - named)}, as its inputs do"
        elif not (is_whole or named or report.failure):
            why = "is complete, though an input has a window with no answer"
        elif is_whole and named - lacked - ever_marked(self._record) and not (lacked and self._record.tables):
            why = f"names {listed(named - lacked)}, which no input lacks"
        elif not named and any(row[-1] for row in rows):
            why = "is complete, and has provisional rows"
        elif report.failure is None:
            stated, exact, promise = [row[:-1] for row in rows], self._answer(report, read), Promise.EXACT
            if exact is None:
                why = "has an answer, where its SQL fails"
            elif wrong := beyond(stated, exact) or beyond(exact, stated):
                why = f"has {len(wrong)} rows false or lacking, such as {shown(wrong[0])}"
        return Violation(promise, f"{report.title}: {why}") if why else None

    def _check_firm_rows(self, revisions: Sequence[Report]) -> Iterator[Violation]:
        whole = [row[:-1] for row in self._given.get(revisions[-1].report, [])]
        for report in revisions[:-1]:
            if rash := beyond([row[:-1] for row in self._given.get(report.report, []) if not row[-1]], whole):
                detail = f"{report.title}: {shown(rash[0])} is not provisional, and not true"
                yield Violation(Promise.EXACT, detail)

    def _answer(self, report: Report, read: Read) -> list[Row] | None:
        by_input = defaultdict[str, list[Report]](list)
        for (name, _), each in read.items():
            by_input[name] += [each] if each else []
        for name, rows in self._rows.items():
            if rows is not None:
                self._truth.load(hidden(f"reports of {name}"), _as_read(rows, by_input[name]))
                self._truth.define(name, f"FROM {hidden(f'reports of {name}')}")
        times = f"{report.window_start}::BIGINT AS window_start, {report.window_end}::BIGINT AS window_end"
        self._truth.define("this_window", f"SELECT {times}")
        try:
            return self._truth.window_rows(self._meaning, report.window_start)
        except NotAQuestion:
            return None

    def _bound(self, text: Text) -> Meaning:
        """Each input stands for no rows, of its own columns."""
        self._truth.define("this_window", f"SELECT {_TIMES}")
        for name, each in text.inputs.items():
            self._truth.define(
                name, f"SELECT *, {_TIMES} FROM ({self._truth.over_nothing(self._bound(each))}) LIMIT 0"
            )
        return replace(self._truth.meaning_of(text.version.question), is_summary=True)

    def _readable_rows(self, text: Text) -> pa.Table | None:
        """An input's rows, in the columns that it has under the reader's lookup tables.

        Under other tables its text may have had others. A report that lacks one of them is no answer."""
        db, readable = self._truth.db, []
        wanted = _columns(db, pa.table(db.sql(self._truth.over_nothing(self._bound(text)))))
        for file in self._files_of(text):
            own = _columns(db, file.select(range(1, file.num_columns - 1)))
            positions = {column: at for at, column in enumerate(own, 1)}
            if positions.keys() >= set(wanted):
                readable.append(file.select([0, *map(positions.__getitem__, wanted), file.num_columns - 1]))
            else:
                self._unreadable.update(file.column(0).to_pylist())
        return pa.concat_tables(readable, promote_options="permissive") if readable else None

    def _files_of(self, text: Text) -> list[pa.Table]:
        """Its rows, in one table for each list of columns that it has had."""
        numbers = pa.array([report.report for report in text.reports], pa.int64())
        files = self._record.rows(text.version.question.name)
        return [own for file in files if len(own := file.filter(pc.is_in(file.column(0), numbers)))]


def _columns(db: duckdb.DuckDBPyConnection, rows: pa.Table) -> list[tuple[str, str]]:
    """Their names and types, in DuckDB's words: Arrow has several for one."""
    relation = db.from_arrow(rows.slice(0, 0))
    return list(zip(relation.columns, map(str, relation.types), strict=True))


def _inputs_of(version: Version, versions: Sequence[Version], tables: Collection[str]) -> dict[str, Version]:
    tree = shape.parse(version.question.select)
    named = {each.name.lower() for each in tree.find_all(exp.Table)} - {version.question.name.lower()}
    named -= {*map(str.lower, tables), *(each.alias.lower() for each in tree.find_all(exp.CTE))}
    earlier = (each for each in versions if each.submitted_ms <= version.submitted_ms)
    return {name: each for each in earlier if (name := each.question.name.lower()) in named}


def _lineage(version: Version, versions: Sequence[Version], tables: Collection[str]) -> list[object]:
    """Its text, and those that it rests on."""
    others = [each for each in versions if each.question.name != version.question.name]
    read = _inputs_of(version, versions, tables).values()
    return [_text_of(version), *(_lineage(each, others, tables) for each in read)]


def _text_of(version: Version) -> tuple[object, ...]:
    asked = version.question
    return asked.name.lower(), asked.select, asked.size_ms, asked.advance_ms


def _as_of(windows: Mapping[tuple[str, int], Sequence[Report]], number: int) -> Read:
    """Just before the report with that number."""
    return {
        key: next((r for r in reversed(each) if r.report < number), None) for key, each in windows.items()
    }


def _as_read(rows: pa.Table, reports: Sequence[Report]) -> pa.Table:
    """The rows as a derived query reads them: with the window, and without the report's number and
    `provisional`."""
    at = pc.index_in(rows.column(0), pa.array([each.report for each in reports], pa.int64()))
    rows = rows.select(range(1, rows.num_columns - 1))
    for name in "window_start", "window_end":
        rows = rows.append_column(name, pa.array([getattr(r, name) for r in reports], pa.int64()).take(at))
    return rows.filter(at.is_valid()).sort_by("window_start")
