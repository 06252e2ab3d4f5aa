"""A query's answers for many windows at once.

To ask DuckDB once for each window of a season takes minutes. So the query's own text becomes a subquery of a
table of windows, in which each name stands for that window's rows, and DuckDB makes one plan of it all.
Windows that fail together are asked in smaller groups, and at last one by one, as the base would ask.
See journal/decisions/rehearsal.md.
"""

from collections import deque
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from meshjoin.query.answers.answerer import ANSWER_LIMIT_S, THIS_WINDOW, WINDOW_COLUMNS, Answerer
from meshjoin.query.model import fold_case
from meshjoin.query.sandbox.process import MOST_IDLE_WORKERS, QueryFailed
from meshjoin.query.sandbox.tables import sensor_table
from meshjoin.rehearsal.model import CannotRehearse
from meshjoin.rehearsal.record import Record

ROWS_AT_ONCE, HELD_AT_ONCE = 500_000, 6_000_000  # the latter counts a row once for each window that holds it
WINDOWS_AT_ONCE, MOST_WINDOWS = 5_000, 2_000_000
PARTS = 16  # into which windows that have failed together are cut
THREADS = MOST_IDLE_WORKERS
WINDOW, PANE = "rehearsed window", "rehearsed pane"


class Answers(NamedTuple):
    """Of consecutive windows."""

    spans: np.ndarray  # a start and an end for each
    rows: pa.Table
    window: np.ndarray  # for each row, as an index of `spans`
    failures: Mapping[int, str]  # likewise


class _Timed(NamedTuple):
    """A table, and for each row the moment by which it falls into windows."""

    rows: pa.Table
    at_ms: np.ndarray

    def between(self, start_ms: int, end_ms: int) -> "_Timed":
        is_inside = (start_ms <= self.at_ms) & (self.at_ms < end_ms)
        return _Timed(self.rows.filter(is_inside), self.at_ms[is_inside])


class Windows:
    """One query over a span of a record. `check` is called before each step, and may raise to end it all."""

    def __init__(
        self, answerer: Answerer, record: Record, span_ms: tuple[int, int], check: Callable[[], None]
    ) -> None:
        self._answerer, self._record, self._check = answerer, record, check
        self.spans = _spans(answerer, *span_ms)
        self._inputs = {
            name: Windows(each, record, span_ms, check)._as_input() for name, each in answerer.inputs.items()
        }
        tables = record.deployment.settings.tables.values()
        self._sensors = [each for each in tables if fold_case(each.name) in answerer.prepared.tables]
        periods_ms = {each.name: each.period_ms for each in self._sensors}
        rate = sum(1 / periods_ms[s.kind] for s in record.deployment.stations if s.kind in periods_ms)
        rate += sum(len(each.at_ms) for each in self._inputs.values()) / max(span_ms[1] - span_ms[0], 1)
        windows, rate = answerer.query.windows, max(rate, 1e-12)
        most = ROWS_AT_ONCE / rate / windows.advance_ms, HELD_AT_ONCE / rate / windows.size_ms
        self._at_once = max(int(min(*most, WINDOWS_AT_ONCE)), 1)

    def answers(self) -> Iterator[Answers]:
        """In order. The next few are worked out meanwhile."""
        with ThreadPoolExecutor(THREADS) as threads:
            ahead = deque[Future[Answers]]()
            for first in range(0, len(self.spans), self._at_once):
                ahead.append(threads.submit(self._load_and_answer, self.spans[first : first + self._at_once]))
                if len(ahead) > THREADS:
                    yield ahead.popleft().result()
            while ahead:
                yield ahead.popleft().result()

    def _as_input(self) -> _Timed:
        """A reader has the windows that end within its own, up to and including its end."""
        parts, times = [self._answerer.schema.empty_table()], [np.empty((0, 2), np.int64)]
        for each in self.answers():
            for reason in each.failures.values():
                raise CannotRehearse(f"a window of {self._answerer.query.name} fails: {reason}")
            parts.append(each.rows)
            times.append(each.spans[each.window])
        rows, spans = pa.concat_tables(parts), np.concatenate(times)
        for name, column in zip(WINDOW_COLUMNS, spans.T, strict=True):
            rows = rows.append_column(name, pa.array(column))
        return _Timed(rows, spans[:, 1] - 1)

    def _load_and_answer(self, spans: np.ndarray) -> Answers:
        tables, nodes = dict(self._inputs), self._answerer.sandbox.nodes
        for table in self._sensors:
            rows = sensor_table(table, nodes, self._record.of_table(table.name, spans.min(), spans.max()))
            tables[fold_case(table.name)] = _Timed(rows, rows["ts"].to_numpy())
        return self._answer(spans, tables)

    def _answer(self, spans: np.ndarray, tables: Mapping[str, _Timed]) -> Answers:
        self._check()
        tables = {name: each.between(spans.min(), spans.max()) for name, each in tables.items()}
        try:
            return (self._together if len(spans) > 1 else self._alone)(spans, tables)
        except QueryFailed as failure:
            if len(spans) == 1 and failure.is_overrun:
                raise CannotRehearse(f"a window of {self._answerer.query.name} fails: {failure}") from None
            if len(spans) == 1:
                return Answers(spans, self._answerer.schema.empty_table(), spans[:0, 0], {0: failure.reason})
        parts = [self._answer(part, tables) for part in np.array_split(spans, min(PARTS, len(spans)))]
        firsts = np.cumsum([0, *(len(part.spans) for part in parts[:-1])]).tolist()
        numbered = [*zip(firsts, parts, strict=True)]
        return Answers(
            spans,
            pa.concat_tables(part.rows for part in parts),
            np.concatenate([first + part.window for first, part in numbered]),
            {first + at: why for first, part in numbered for at, why in part.failures.items()},
        )

    def _alone(self, spans: np.ndarray, tables: Mapping[str, _Timed]) -> Answers:
        answerer, given = self._answerer, {name: each.rows for name, each in tables.items()}
        if self._inputs:
            given[THIS_WINDOW] = pa.table([*spans.T], names=[*WINDOW_COLUMNS])
        rows = answerer.sandbox.run(answerer.prepared, answerer.sandbox.no_readings, given, ANSWER_LIMIT_S)
        return Answers(spans, rows.cast(answerer.schema), np.zeros(len(rows), np.int64), {})

    def _together(self, spans: np.ndarray, tables: Mapping[str, _Timed]) -> Answers:
        """A pane lies between two edges of windows, so that rows find their windows by an equality."""
        answerer, prepared, edges = self._answerer, self._answerer.prepared, np.unique(spans)
        firsts, stops = edges.searchsorted(spans).T + 1
        numbers, counts = np.arange(len(spans)), stops - firsts
        panes = np.arange(counts.sum()) + (stops - counts.cumsum()).repeat(counts)
        given = {
            "all windows": pa.table([numbers, *spans.T], names=[WINDOW, "began", "ended"]),
            "each window": pa.table({WINDOW: numbers}),
            "all panes": pa.table({WINDOW: numbers.repeat(counts), PANE: panes}),
        }
        is_own, views = f'p."{WINDOW}" = "each window"."{WINDOW}"', {}
        for at, (name, each) in enumerate(tables.items()):
            given[f"all {at}"] = each.rows.append_column(PANE, [edges.searchsorted(each.at_ms, "right")])
            joined = f'"all {at}" r JOIN "all panes" p USING ("{PANE}")'
            views[name] = f'SELECT r.* EXCLUDE ("{PANE}") FROM {joined} WHERE {is_own}'
        if self._inputs:
            columns = "began AS {}, ended AS {}".format(*WINDOW_COLUMNS)
            views[THIS_WINDOW] = f'SELECT {columns} FROM "all windows" p WHERE {is_own}'
        named = ", ".join(f'"{name}" AS NOT MATERIALIZED ({view})' for name, view in views.items())
        inner = f"{'WITH' * bool(named)} {named} SELECT * FROM (\n{prepared.untied or prepared.select}\n)"
        batch = replace(
            prepared,
            select=f'SELECT * FROM "each window", LATERAL ({inner})',
            untied=None,
            tables=prepared.tables.difference(views).union(given),
            schema=answerer.schema.insert(0, pa.field(WINDOW, pa.int64())),
        )
        rows = answerer.sandbox.run(batch, answerer.sandbox.no_readings, given, ANSWER_LIMIT_S)
        return Answers(spans, rows.remove_column(0).cast(answerer.schema), rows[0].to_numpy(), {})


def _spans(answerer: Answerer, from_ms: int, to_ms: int) -> np.ndarray:
    """The windows that rest on nothing outside that span."""
    windows, found = answerer.query.windows, []
    if (to_ms - from_ms) // windows.advance_ms > MOST_WINDOWS:
        raise CannotRehearse(f"{answerer.query.name} has over {MOST_WINDOWS:,} windows: try a shorter span")
    start_ms = windows.first_from(from_ms)
    while start_ms < to_ms and answerer.reach_ms(start_ms) < from_ms:
        start_ms = windows.after(start_ms)
    while (end_ms := windows.end_of(start_ms)) <= to_ms:
        found.append((start_ms, end_ms))
        start_ms = windows.after(start_ms)
    return np.array(found, np.int64).reshape(-1, 2)
