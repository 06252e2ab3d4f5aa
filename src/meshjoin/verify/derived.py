"""Does a query over other queries' reports give what its SQL does over those reports?

Its inputs are judged against the readings like any query, so here their published rows are the truth. An
answer takes time, so a report may rest on its inputs as they stood at any moment shortly before it. An
input's report from before a mark is no truth: the readings are, and what cannot follow them must be in doubt.
"""

import re
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cache, cached_property

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from sqlglot import exp

from meshjoin.deployment import FOR_EVER_MS
from meshjoin.verify import shape
from meshjoin.verify.marks import MARKS, effects
from meshjoin.verify.outages import Outages
from meshjoin.verify.question import NotAQuestion
from meshjoin.verify.record import Gap, Record, Report
from meshjoin.verify.shape import hidden
from meshjoin.verify.submissions import Version
from meshjoin.verify.summaries import rows_by_report
from meshjoin.verify.truth import Meaning, Row, Truth, Variant
from meshjoin.verify.values import beyond, shown
from meshjoin.verify.violation import Promise, Violation, listed
from meshjoin.verify.windows import by_window

ANSWERING_MS = 60_000
REVISING_MS = 120_000  # of the base's time, from an input's revision to its reader's
_EXACT = re.compile("DECIMAL|[A-Z]*INT(EGER)?$")
_TIMES = "0::BIGINT AS window_start, 0::BIGINT AS window_end"

Read = Mapping[tuple[str, int], Report | None]
"""By input and start: the report on each window that is read."""


@dataclass(frozen=True, eq=False)
class Text:
    """A version, with the reports of all that have the same text, and the texts that it reads."""

    version: Version
    reports: Sequence[Report]
    inputs: Mapping[str, "Text"]
    tables_versions: Mapping[int, int]  # by report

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
        inputs = {name: cls.of(each, others, tables) for name, each in read.items()}
        return cls(version, reports, inputs, {r.report: e.tables_version for e in alike for r in e.reports})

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
        self._unreadable: set[int] = set()  # the inputs' reports whose rows lack a column that is read
        self._reshaped: set[int] = set()  # or have other columns in any way, which may be taken for that
        self._true_rows, self._plain_groups = cache(self._rows_now), cache(self._groups_of)
        self._lookups, self._outdated = cache(record.lookups), cache(self._marked_since)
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
        problem = self._problem_without(self._unreadable, report, read)
        is_excused = problem and self._reshaped and not self._problem_without(self._reshaped, report, read)
        return None if is_excused else problem

    def _problem_without(self, unreadable: set[int], report: Report, read: Read) -> Violation | None:
        answered = {k: r for k, r in read.items() if r and r.failure is None and r.report not in unreadable}
        lacked = {node for each in answered.values() for node in each.missing}
        outdated = [key for key, each in answered.items() if self._outdated(*key, each.report)]
        rows, named = self._given.get(report.report, []), set(report.missing)
        is_whole, promise, why = len(answered) == len(read), Promise.NEVER_PARTIAL, None
        may_name_more = (lacked and self._record.tables) or self._is_straddled(report, read)
        spared = {node for key in outdated for node in self._may_be_left_out(*key, answered[key], named)}
        if lacked - named:
            why = f"does not name {listed(lacked - named)}, as its inputs do"
        elif not (is_whole or named or report.failure):
            why = "is complete, though an input has a window with no answer"
        elif is_whole and named - lacked - spared and not may_name_more:
            why = f"names {listed(named - lacked - spared)}, which no input lacks"
        elif not named and any(row[-1] for row in rows):
            why = "is complete, and has provisional rows"
        elif report.failure is None and all(self._can_answer(key[0], answered[key]) for key in outdated):
            # Rows that share no source can be left out just as their readings can.
            is_told = len(self._text.inputs) == 1 and all(
                self._plain_groups(key[0]) and not answered[key].missing for key in outdated
            )
            is_bounded, promise = bool(outdated and named and not is_told), Promise.EXACT
            stated = [row[:-1] for row in rows if not (is_bounded and row[-1])]
            if (exact := self._answer(report, answered, outdated, is_told)) is None:
                why = None if is_bounded else "has an answer, where its SQL fails"
            elif wrong := beyond(stated, exact) or ([] if is_bounded else beyond(exact, stated)):
                why = f"has {len(wrong)} rows false or lacking, such as {shown(wrong[0])}"
        return Violation(promise, f"{report.title}: {why}") if why else None

    def _marked_since(self, name: str, start_ms: int, number: int) -> set[int]:
        """The nodes whose marks on its readings are not its reader's."""
        text = self._text.inputs[name]
        span = text.reach_ms(start_ms), text.version.question.end_of(start_ms)
        then, now = text.tables_versions[number], self._text.version.tables_version
        if then == now:
            return set()
        return {node for node, *_ in effects(self._lookups(then), *span) ^ effects(self._lookups(now), *span)}

    def _may_be_left_out(self, name: str, start_ms: int, report: Report, named: set[int]) -> set[int]:
        """Those that are marked, and any that may share a row with one."""
        is_by_node = "node" in self._plain_groups(name) and self._can_answer(name, report)
        return self._outdated(name, start_ms, report.report) if is_by_node else named

    def _groups_of(self, name: str) -> set[str]:
        """The columns that an input shows and groups one table by, if it tumbles and does no more."""
        text = self._text.inputs[name]
        asked, tree = text.version.question, shape.parse(text.version.question.select)
        clauses = {clause for clause, part in tree.args.items() if part}
        if text.inputs or asked.size_ms != asked.advance_ms or "group" not in clauses:
            return set()
        group, shown_bare = tree.args["group"], [e for e in tree.expressions if isinstance(e, exp.Column)]
        keys = shown_bare if group.args.get("all") else [*group.iter_expressions()]
        is_plain = (
            clauses <= {"expressions", "from_", "where", "group"}
            and [*tree.find_all(exp.Query, exp.Window)] == [tree]
            and all(key in shown_bare for key in keys)
        )
        return {key.name.lower() for key in keys} if is_plain else set()

    def _can_answer(self, name: str, report: Report) -> bool:
        """Whether that window of an input follows from the readings under the reader's fleet and tables."""
        text, changes = self._text.inputs[name], self._record.tables
        then, now = text.tables_versions[report.report], self._text.version.tables_version
        since = (
            each for each in changes if each["version"] > then or each["loaded_ms"] > report.window_start
        )
        return not text.inputs and all(
            each["name"].startswith(MARKS) for each in since if each["version"] <= now
        )

    def _is_straddled(self, report: Report, read: Read) -> bool:
        """Whether some input's tumbling windows do not make up this one."""
        for name, each in self._text.inputs.items():
            asked, starts_ms = each.version.question, [ms for own, ms in read if own == name]
            span = starts_ms and (min(starts_ms), asked.end_of(max(starts_ms)))
            if asked.size_ms == asked.advance_ms and span != (report.window_start, report.window_end):
                return True
        return False

    def _check_firm_rows(self, revisions: Sequence[Report]) -> Iterator[Violation]:
        whole = [row[:-1] for row in self._given.get(revisions[-1].report, [])]
        for report in revisions[:-1]:
            if rash := beyond([row[:-1] for row in self._given.get(report.report, []) if not row[-1]], whole):
                detail = f"{report.title}: {shown(rash[0])} is not provisional, and not true"
                yield Violation(Promise.EXACT, detail)

    def _answer(
        self,
        report: Report,
        read: Mapping[tuple[str, int], Report],
        outdated: Collection[tuple[str, int]],
        heeds_gaps: bool,
    ) -> list[Row] | None:
        gaps = [*report.gaps, *(Gap(node, 0, report.window_end) for node in report.excluded)] * heeds_gaps

        def true_rows(name: str, each: Report) -> pa.Table:
            own = tuple(gap for gap in gaps if gap.start < each.window_end and each.window_start < gap.end)
            return self._true_rows(name, each.report, each.window_start, own)

        for name in self._text.inputs:
            own = [each for key, each in read.items() if key[0] == name]
            again = [read[key] for key in outdated if key[0] == name]
            rows = self._rows[name]
            rows = rows.filter(
                pc.invert(pc.is_in(rows.column(0), pa.array([r.report for r in again], pa.int64())))
            )
            rows = pa.concat_tables([rows, *(true_rows(name, each) for each in again)])
            self._truth.load(hidden(f"reports of {name}"), _as_read(rows, own))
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

    def _readable_rows(self, text: Text) -> pa.Table:
        """An input's rows, in the columns that it has under the reader's tables and marks.

        Under others its text may have had other columns, or other types of exact number. A report that
        lacks one which the reader mentions is no answer."""
        db, tree = self._truth.db, shape.parse(self._text.version.question.select)
        nothing = pa.table(db.sql(self._truth.over_nothing(self._bound(text)))).slice(0, 0)
        wanted, mentioned = (
            _columns(db, nothing),
            {each.name.lower() for each in tree.find_all(exp.Identifier)},
        )
        has_star = any(not isinstance(each.parent, exp.Count) for each in tree.find_all(exp.Star))
        readable = [nothing.add_column(0, "report", pa.array([], pa.int64()))]
        for file in self._files_of(text):
            own, items = dict(_columns(db, file.select(range(1, file.num_columns - 1)))), ["#1::BIGINT"]
            for name, kind in wanted:
                is_usable = own.get(name) == kind or all(map(_EXACT.match, (own.get(name, ""), kind)))
                items.append(f"TRY_CAST({f'#{[*own].index(name) + 2}' if is_usable else 'NULL'} AS {kind})")
                if own.get(name) != kind:
                    self._reshaped.update(file.column(0).to_pylist())
                if not is_usable and (has_star or name.lower() in mentioned):
                    self._unreadable.update(file.column(0).to_pylist())
            rows = pa.table(
                db.from_arrow(file).query("published", f"SELECT {', '.join(items)} FROM published")
            )
            readable.append(rows.rename_columns(readable[0].column_names))
        return pa.concat_tables(readable, promote_options="permissive")

    def _rows_now(self, name: str, number: int, start_ms: int, gaps: Sequence[Gap]) -> pa.Table:
        meaning = self._truth.meaning_of(self._text.inputs[name].version.question)
        variant = Variant(np.full(len(self._truth.ids), FOR_EVER_MS), gaps=gaps) if gaps else None
        rows = self._truth.window_rows(meaning, start_ms, variant)
        schema = self._rows[name].schema
        return pa.Table.from_pylist(
            [dict(zip(schema.names, (number, *row), strict=True)) for row in rows], schema
        )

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
    """The rows as a derived query reads them: with the window, and without the report's number."""
    at = pc.index_in(rows.column(0), pa.array([each.report for each in reports], pa.int64()))
    rows = rows.select(range(1, rows.num_columns))
    for name in "window_start", "window_end":
        rows = rows.append_column(name, pa.array([getattr(r, name) for r in reports], pa.int64()).take(at))
    return rows.filter(at.is_valid()).sort_by("window_start")
