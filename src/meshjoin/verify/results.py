"""Holds every version of every query against the promises about its reports and rows."""

from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from meshjoin.deployment import DAY_MS, FOR_EVER_MS
from meshjoin.scenario.model import Scenario
from meshjoin.verify import epochs, failures, marks, naming, shape, summaries, tables, windows
from meshjoin.verify.derived import DerivedCheck, Text
from meshjoin.verify.fleet import Retirements, changed_tables, stations_at
from meshjoin.verify.outages import Outages
from meshjoin.verify.question import NotAQuestion, from_first
from meshjoin.verify.record import Frames, Record, Report
from meshjoin.verify.rows import RowCheck
from meshjoin.verify.submissions import History, Version
from meshjoin.verify.truth import HIGHEST, LOWEST, Meaning, Truth, Variant
from meshjoin.verify.values import beyond, shape_problem
from meshjoin.verify.violation import Promise, Violation
from meshjoin.verify.word import check_listing_word, word_at_base


class ResultCheck:
    def __init__(
        self, scenario: Scenario, record: Record, frames: Frames, outages: Outages, threads: int
    ) -> None:
        self._record, self._outages, self._threads = record, outages, threads
        self._scenario, self._deployment = scenario, scenario.deployment
        self._tables_version = 0 if record.first_fleet is None else -1
        self._truth = Truth(scenario, record.saved, threads)
        moments_ms = {report.reported_at for report in record.reports}
        size, gateways = len(self._deployment.stations), self._deployment.gateways
        self._left_ms: Mapping[int, int] = {}
        word = word_at_base(frames, size, moments_ms, gateways, outages.wires_surely_cut)
        for newest_ms in word.values():  # as a clock that is fast would stamp it
            newest_ms += outages.skew_ms * (newest_ms >= 0)
        self._word = self._true_word = word
        self._rows = RowCheck(self._truth, outages, self._word)

    def check(self, history: History) -> Iterator[Violation]:
        record, settings = self._record, self._deployment.settings
        judged = [report for version in history.versions for report in version.reports]
        changed = changed_tables(self._deployment, record) | marks.changed_tables(record)
        yield from history.violations
        yield from windows.check_publication(record, judged, settings.finish_ms, self._outages)
        yield from epochs.check_epochs(record, history.versions, settings, self._outages)
        for name in record.queries_with_rows():
            own = {report.report for report in judged if report.query == name}
            if stray := record.reports_with_rows(name) - own:
                yield Violation(Promise.EXACT, f"{name}: has rows under report {min(stray)}, not its own")
        for version in (_kept(each, record.removed_before_ms) for each in history.versions):
            yield from windows.check_order(version)
            yield from windows.check_revisions(version.reports)
            yield from windows.check_deadlines(version, settings, self._outages)
            self._use_tables(version.tables_version)
            try:
                yield from tables.check_tables(version, record, changed)
                text = Text.of(
                    version, history.versions, [*settings.tables, *self._truth.deployment.lookups, "nodes"]
                )
                yield from self._check_derived(text) if text.inputs else self._check_text(version)
            except NotAQuestion as error:
                detail = f"{version.question.name} was admitted, but has no true answer: {error}"
                yield Violation(Promise.EXACT, detail)

    def _check_derived(self, text: Text) -> Iterator[Violation]:
        reports = {report.report: report for report in text.version.reports}
        reached = [each._replace(window_start=text.reach_ms(each.window_start)) for each in reports.values()]
        version, sensors = replace(text.version, reports=reached), self._deployment.settings.tables
        for left_ms, part in Retirements(self._record, version, text.sensors(sensors)).by_leavers():
            self._use_tables(version.tables_version, left_ms)
            check = DerivedCheck(text, self._truth, self._record, self._outages)
            yield from check.check([reports[each.report] for each in part.reports])

    def _check_text(self, version: Version) -> Iterator[Violation]:
        tree = shape.parse(version.question.select)
        retirements = Retirements(
            self._record, version, shape.tables_in(tree, self._deployment.settings.tables)
        )
        for left_ms, part in [*retirements.by_leavers()] or [({}, version)]:
            found = list(self._check_answers(part, left_ms))
            if found and (not retirements.may_leave_out(left_ms, tree) or any(self._check_answers(part, {}))):
                yield from found

    def _use_tables(self, version: int, left_ms: Mapping[int, int] = {}) -> None:
        """The truth of a query is over the lookup tables that there were when it was admitted."""
        if (version, left_ms) != (self._tables_version, self._left_ms):
            loaded = self._record.lookups(version)
            kept = {
                name: each for name, each in self._deployment.lookups.items() if name.lower() not in loaded
            }
            stations = stations_at(self._deployment, self._record, version, left_ms)
            (sensors, readings), self._left_ms = marks.applied(self._scenario, loaded), left_ms
            settings = replace(self._deployment.settings, tables=sensors)
            deployment = replace(
                self._deployment, settings=settings, stations=stations, lookups=kept | loaded
            )
            for node in left_ms.keys() & readings.keys():
                count = (trace := readings[node]).ts.searchsorted(left_ms[node])
                readings[node] = replace(trace, ts=trace.ts[:count], values=trace.values[:count])
            last_ms = np.array([left_ms.get(station.node, FOR_EVER_MS) - 1 for station in stations])
            self._word = {  # a leaver's word from after it left is all that it has to say
                ms: np.where(word >= last_ms, FOR_EVER_MS, word) for ms, word in self._true_word.items()
            }
            scenario = replace(self._scenario, deployment=deployment, readings=readings)
            self._truth = Truth(scenario, self._record.saved, self._threads, self._deployment.settings.tables)
            self._tables_version = version
            self._rows = RowCheck(self._truth, self._outages, self._word)

    def _is_needed(self, meaning: Meaning, node: int, report: Report) -> bool:
        """Every source of a query of one table is, unless ruled out. So is any whose reading would count."""
        truth, measured = self._truth, self._deployment.settings.tables[meaning.sides[0]].columns
        if len(meaning.sides) == 1 and shape.filters_only_by(
            meaning.tree, {c.name.lower() for c in measured}
        ):
            return True
        known = Variant(np.where(np.isin(truth.ids, report.missing), -1, FOR_EVER_MS))
        rows_in = partial(truth.window_rows, meaning, report.window_start)
        with suppress(NotAQuestion):
            rows = rows_in(known)
            others = (rows_in(known._replace(extra=each * (truth.ids == node))) for each in (HIGHEST, LOWEST))
            return any(beyond(other, rows) or beyond(rows, other) for other in others)
        return False

    def _check_answers(self, version: Version, left_ms: Mapping[int, int]) -> Iterator[Violation]:
        self._use_tables(version.tables_version, left_ms)
        meaning = self._truth.meaning_of(version.question)
        truth, name, reports = self._truth, version.question.name, version.reports
        if not reports:
            return
        sources = set(truth.ids[meaning.sources].tolist())
        retirements = Retirements(self._record, version, meaning.sides)
        bad = marks.BadSpans(self._record.lookups(version.tables_version))
        others = bad.otherwise_named(retirements.otherwise_named())
        yield from () if left_ms else retirements.check_named(meaning.is_summary)
        outages = self._outages
        if version.question.size_ms > DAY_MS:
            asked_ms = max(version.submitted_ms, outages.base_remembers_from_ms) + naming.CATCH_UP_MS
            outages = outages.first_asked_at(asked_ms, self._deployment)
        yield from naming.check_naming(others, sources, self._deployment, outages)
        if left_ms:
            unmarked = Retirements(self._record, bad.otherwise_named(version), meaning.sides)
            yield from unmarked.check_fetched(self._deployment, outages)
        yield from naming.check_no_reading(reports, sources, self._record, self._word, self._deployment)
        staying, is_needed = sources - left_ms.keys(), partial(self._is_needed, meaning)
        yield from naming.check_dead_sensors(
            reports, staying, self._record, self._word, self._deployment, outages, is_needed
        )
        yield from bad.check_named(reports, staying, is_needed)
        files = self._rows_of(version)
        problems = [shape_problem(file.schema, meaning) for file in files]
        if problem := next(filter(None, problems), None):
            yield Violation(Promise.EXACT, f"{name}: {problem}")
            return
        rows = pa.concat_tables(files, promote_options="permissive") if files else None
        yield from failures.check_failures(truth, meaning, version, rows)
        if meaning.is_summary:
            yield from naming.check_left_out(others, self._record, self._deployment, outages)
            given = summaries.rows_by_report(rows)
            yield from () if left_ms else retirements.check_provisional(given)
            yield from self._each_window(
                reports, partial(summaries.check_window, truth, meaning, given, self._word, left_ms=left_ms)
            )
        else:
            for report in (report for report in reports if report.gaps):
                yield Violation(Promise.NEVER_PARTIAL, f"{report.title}: is of a listing, and has gaps")
            yield from self._check_listing(meaning, _with_all_windows(version), rows)

    def _check_listing(
        self, meaning: Meaning, version: Version, rows: pa.Table | None
    ) -> Iterator[Violation]:
        """All its windows at once, unless the SQL fails in one. The range is then halved, to set it apart."""
        truth, reports = self._truth, version.reports
        allowed, last_ms = version.allowed_starts_ms, max(report.window_start for report in reports)
        starts_ms = allowed[: bisect_right(allowed, last_ms)]
        end_ms = meaning.question.end_of(max(starts_ms, default=0))
        inside = f"ts >= {min(starts_ms, default=end_ms)} AND ts < {end_ms}"
        try:
            truth.list_rows(meaning, starts_ms, [truth.readings(side, inside) for side in meaning.sides])
        except NotAQuestion:
            if len(starts_ms) <= 1:
                yield from failures.check_listing_window(
                    truth, meaning, reports, summaries.rows_by_report(rows)
                )
                return
            for half in (starts_ms[: len(starts_ms) // 2], starts_ms[len(starts_ms) // 2 :]):
                if own := [report for report in reports if report.window_start in half]:
                    yield from self._check_listing(
                        meaning, replace(version, allowed_starts_ms=half, reports=own), rows
                    )
            return
        yield from self._rows.check(meaning, version, rows)
        yield from self._each_window(reports, partial(check_listing_word, truth, meaning, self._word))

    def _rows_of(self, version: Version) -> list[pa.Table]:
        numbers = pa.array([report.report for report in version.reports], pa.int64())
        files = self._record.rows(version.question.name)
        return [own for file in files if len(own := file.filter(pc.is_in(file.column(0), numbers)))]

    def _each_window(
        self, reports: Sequence[Report], check: Callable[[Sequence[Report]], Iterable[Violation]]
    ) -> Iterator[Violation]:
        with ThreadPoolExecutor(self._threads) as pool:
            for found in pool.map(lambda each: list(check(each)), windows.by_window(reports).values()):
                yield from found


def _kept(version: Version, from_ms: int) -> Version:
    """The version, without the windows that ended so early that retention may have removed a report on
    them."""
    question = version.question
    owed, allowed = (
        from_first(starts_ms, lambda ms: question.end_of(ms) >= from_ms)
        for starts_ms in (question.owed_starts_ms, version.allowed_starts_ms)
    )
    reports = [report for report in version.reports if report.window_end >= from_ms]
    return replace(
        version, question=replace(question, owed_starts_ms=owed), allowed_starts_ms=allowed, reports=reports
    )


def _with_all_windows(version: Version) -> Version:
    """With those that are owed again."""
    if not (again_ms := version.again_starts_ms):
        return version
    return replace(version, allowed_starts_ms=sorted({*again_ms, *version.allowed_starts_ms}))
