"""A model of one alarm rule, worked out from a run's reports alone.

It forgets nothing and keeps no state worth the name. After each report, a place's windows are written out as
a string, with # where it matches, ? where a source that could matter is silent, and . where it is clear.
Raising and clearing are then searches of that string.

Two facts about the query's SQL are taken from the engine: which sources could matter to a place, and whether
a provisional row is sure to stay. They are not trusted. Whatever they let a report say of a place, the
window's last report must bear out.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import zip_longest
from typing import Any, NamedTuple

from meshjoin.verify.record import Record, Report

Place = tuple[object, ...]
MATCHING, UNKNOWN, CLEAR, CLAIMED = "#", "?", ".", "-"


@dataclass(frozen=True)
class Watch:
    """A rule whose worst value is the highest."""

    query: str
    place: Sequence[str]
    value: str | None
    raise_after: int
    clear_after: int
    sources_of: Callable[[Place], frozenset[int]]
    counts_provisional_rows: bool


class Told(NamedTuple):
    """An event of a place's alarm."""

    at_ms: int
    type: str
    since_ms: int
    waiting_for: tuple[int, ...]
    late: bool
    value: float | None  # only of one that is raised on time


class _Rows(NamedTuple):
    """The places that a window has as of one report."""

    values: dict[Place, float | None]  # of those that count as matching
    firm: set[Place]


def check_alarms(record: Record, watch: Watch, told: Iterable[tuple[Place, Told]]) -> Iterator[str]:
    """Each way in which what the engine has `told` differs from the model."""
    reports = [report for report in record.reports if report.query == watch.query]
    rows, by_place = _rows_by_report(record, watch, reports), defaultdict(list)
    for place, event in told:
        by_place[place].append(event)
    for place in sorted(
        {*by_place, *(place for each in rows.values() for place in each.firm | {*each.values})}, key=repr
    ):
        sources = watch.sources_of(place)
        awaited = {
            r.report: tuple(sorted(sources.intersection([*r.missing, *r.no_reading]))) for r in reports
        }
        marks = {
            n: MATCHING if place in rows[n].values else UNKNOWN if awaited[n] else CLEAR for n in awaited
        }
        values = {number: rows[number].values.get(place) for number in marks}
        title = f"alarms: {watch.query} at {dict(zip(watch.place, place, strict=True))}"
        for said, due in zip_longest(by_place[place], _play(watch, reports, marks, awaited, values)):
            if said != due:
                yield f"{title}: the engine has {said}, and the model {due}"
                break
        yield from (f"{title}: {problem}" for problem in _belied(place, reports, marks, rows))


def _play(
    watch: Watch,
    reports: Sequence[Report],
    marks: dict[int, str],
    awaited: dict[int, tuple[int, ...]],
    values: dict[int, float | None],
) -> Iterator[Told]:
    """The last three are by report."""
    latest: dict[int, int] = {}  # by the start of a window. First reports come in order, so it is in order
    claimed: set[int] = set()  # the windows of alarms that have cleared
    since_ms, is_late, was_unknown = None, False, False
    for report in reports:
        latest[report.window_start] = report.report
        now_ms, starts = report.reported_at, list(latest)
        text = "".join(marks[number] for number in latest.values())
        free = "".join(
            CLAIMED if start in claimed else mark for start, mark in zip(starts, text, strict=True)
        )
        if (first := free.find(MATCHING * watch.raise_after)) >= 0:
            if since_ms is None:
                since_ms, is_late, was_unknown = starts[first], report.revision > 0, False
                yield Told(
                    now_ms, "raised", since_ms, (), is_late, None if is_late else values[report.report]
                )
            since_ms = min(since_ms, starts[first])
        if since_ms is None:
            continue
        if text.endswith(CLEAR * watch.clear_after):
            yield Told(now_ms, "cleared", since_ms, (), is_late, None)
            claimed |= {start for start in starts if start >= since_ms}
            since_ms = None
        elif text.endswith(UNKNOWN) != was_unknown:
            was_unknown = not was_unknown
            waiting_for = awaited[latest[starts[-1]]] if was_unknown else ()
            yield Told(now_ms, "unknown" if was_unknown else "known", since_ms, waiting_for, is_late, None)


def _belied(
    place: Place, reports: Sequence[Report], marks: dict[int, str], rows: dict[int, _Rows]
) -> Iterator[str]:
    last = {report.window_start: report for report in reports}
    for report in reports:
        mark, final = marks[report.report], last[report.window_start]
        if mark == CLEAR and place in rows[final.report].firm:
            yield f"it was taken to be clear in {report.title}, but has a row in the last"
        if mark == MATCHING and not final.excluded and place not in rows[final.report].firm:
            yield f"it was taken to match in {report.title}, but has no row in the last"


def _rows_by_report(record: Record, watch: Watch, reports: Sequence[Report]) -> dict[int, _Rows]:
    """A summary's report has the whole answer. A listing's has only what it adds to the one before."""
    own: dict[int, list[tuple[Place, bool, Any]]] = defaultdict(list)
    is_summary = False
    for table in record.rows(watch.query):
        is_summary = "provisional" in table.column_names
        keys = ["report", *watch.place, *["provisional"] * is_summary]
        grouped = table.group_by(keys).aggregate([(watch.value, "max") if watch.value else ([], "count_all")])
        for row, value in zip(grouped.select(keys).to_pylist(), grouped[-1].to_pylist(), strict=True):
            own[row["report"]].append(
                (tuple(row[name] for name in watch.place), row.get("provisional", False), value)
            )
    held: dict[int, list] = {}
    found = {}
    for report in reports:
        before = [] if is_summary else held.get(report.window_start, [])
        held[report.window_start] = groups = before + own[report.report]
        values: dict[Place, list[float]] = defaultdict(list)
        for place, is_provisional, value in groups:
            if watch.counts_provisional_rows or not is_provisional:
                values[place] += [] if value is None else [float(value)]
        worst = {
            place: (max if watch.value else sum)(each) if each else None for place, each in values.items()
        }
        found[report.report] = _Rows(
            worst, {place for place, is_provisional, _ in groups if not is_provisional}
        )
    return found
