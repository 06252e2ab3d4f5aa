"""A query's answers for many windows, or for many versions of one window's readings, in one plan.

To ask DuckDB once for each takes milliseconds, which add up to minutes. So the query's own text becomes a
subquery of a table of windows, in which each name stands for that window's rows. Windows that fail together
are asked in smaller groups, and at last one by one. See journal/decisions/rehearsal.md.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from meshjoin.deployment import Table
from meshjoin.query.answers.answerer import ANSWER_LIMIT_S, THIS_WINDOW, WINDOW_COLUMNS, Answerer
from meshjoin.query.answers.derived import windows_read
from meshjoin.query.boxes import Readings
from meshjoin.query.marks import as_queried, queried_tables
from meshjoin.query.model import TS_LIMIT_MS, fold_case
from meshjoin.query.sandbox.process import QueryFailed
from meshjoin.query.sandbox.tables import sensor_table

PARTS = 16  # into which windows that have failed together are cut
WINDOW, PANE = "one window", "one pane"
VERSION_MS = 4 * TS_LIMIT_MS  # by which each version's times are shifted, so that no window holds two


class Timed(NamedTuple):
    """A table, and for each row the moment by which it falls into windows."""

    rows: pa.Table
    at_ms: np.ndarray

    def between(self, start_ms: int, end_ms: int) -> "Timed":
        is_inside = (start_ms <= self.at_ms) & (self.at_ms < end_ms)
        return Timed(self.rows.filter(is_inside), self.at_ms[is_inside])


class Answers(NamedTuple):
    spans: np.ndarray  # a start and an end for each window
    rows: pa.Table
    window: np.ndarray  # for each row, as an index of `spans`
    failures: Mapping[int, QueryFailed]  # likewise

    @classmethod
    def joined(cls, parts: Sequence["Answers"]) -> "Answers":
        firsts = np.cumsum([0, *(len(part.spans) for part in parts[:-1])]).tolist()
        numbered = [*zip(firsts, parts, strict=True)]
        return cls(
            np.concatenate([part.spans for part in parts]),
            pa.concat_tables(part.rows for part in parts),
            np.concatenate([first + part.window for first, part in numbered]),
            {first + at: why for first, part in numbered for at, why in part.failures.items()},
        )

    def as_input(self) -> Timed:
        """A reader has the windows that end within its own, up to and including its end."""
        rows, spans = self.rows, self.spans[self.window]
        for name, column in zip(WINDOW_COLUMNS, _unshifted(spans).T, strict=True):
            rows = rows.append_column(name, pa.array(column))
        return Timed(rows, spans[:, 1] - 1)


def sensors_of(answerer: Answerer) -> list[Table]:
    """That its own text reads."""
    tables = answerer.deployment.settings.tables.values()
    return [each for each in tables if fold_case(each.name) in answerer.prepared.tables]


def timed(answerer: Answerer, table: Table, readings: Readings, count: int = 1) -> Timed:
    """They may be so many versions of the same readings, one after another."""
    kept, is_kept = as_queried(readings, answerer.deployment)
    shifts_ms = (VERSION_MS * np.arange(count)).repeat(len(is_kept) // count)[is_kept]
    table = queried_tables(answerer.deployment)[table.name]
    rows = sensor_table(table, answerer.sandbox.nodes, kept._replace(ts=kept.ts + shifts_ms))
    at_ms = rows["ts"].to_numpy()
    return Timed(rows.set_column(1, "ts", [_unshifted(at_ms)]), at_ms)


def answer_each(
    answerer: Answerer,
    spans: np.ndarray,
    tables: Mapping[str, Timed],
    check: Callable[[], None] = lambda: None,
) -> Answers:
    """`check` is called before each request, and may raise. Raises QueryFailed if one window overruns."""
    check()
    tables = {name: each.between(spans.min(), spans.max()) for name, each in tables.items()}
    try:
        return (_together if len(spans) > 1 else _alone)(answerer, spans, tables)
    except QueryFailed as failure:
        if len(spans) == 1 and failure.is_overrun:
            raise
        if len(spans) == 1:
            return Answers(spans, answerer.schema.empty_table(), spans[:0, 0], {0: failure})
    parts = np.array_split(spans, min(PARTS, len(spans)))
    return Answers.joined([answer_each(answerer, part, tables, check) for part in parts])


def answer_versions(answerer: Answerer, readings: Readings, values: np.ndarray, end_ms: int) -> Answers:
    """The window that ends then, with each of these in place of the readings' values. Each counts as a
    window, and each input is answered again too. Raises QueryFailed if one overruns."""
    span, count = np.array([[answerer.query.windows.first_ending_from(end_ms), end_ms]]), len(values)
    indexes, ts = np.tile(readings.indexes, count), np.tile(readings.ts, count)
    versions = Readings(indexes, ts, values.reshape(len(ts), values.shape[2]))
    return _of_versions(answerer, span, versions, count)


def _of_versions(answerer: Answerer, spans: np.ndarray, versions: Readings, count: int) -> Answers:
    """All those windows of the first version, then of the next. An input's failure is its version's."""
    shifts_ms, failures = VERSION_MS * np.arange(count), dict[int, QueryFailed]()
    tables = {fold_case(each.name): timed(answerer, each, versions, count) for each in sensors_of(answerer)}
    for name, each in answerer.inputs.items():
        read = np.array([*windows_read(each.query, int(spans.min()), int(spans.max()))])
        given = _of_versions(each, read, versions, count)
        tables[name] = given.as_input()
        failures |= {at // len(read) * len(spans): why for at, why in given.failures.items()}
    answers = answer_each(answerer, (shifts_ms[:, None, None] + spans).reshape(-1, 2), tables)
    return answers._replace(failures={**answers.failures, **failures})


def _unshifted(spans: np.ndarray) -> np.ndarray:
    return (spans + VERSION_MS // 2) % VERSION_MS - VERSION_MS // 2


def _alone(answerer: Answerer, spans: np.ndarray, tables: Mapping[str, Timed]) -> Answers:
    given = {name: each.rows for name, each in tables.items()}
    if answerer.inputs:
        given[THIS_WINDOW] = pa.table([*_unshifted(spans).T], names=[*WINDOW_COLUMNS])
    rows = answerer.sandbox.run(answerer.prepared, answerer.sandbox.no_readings, given, ANSWER_LIMIT_S)
    return Answers(spans, rows.cast(answerer.schema), np.zeros(len(rows), np.int64), {})


def _together(answerer: Answerer, spans: np.ndarray, tables: Mapping[str, Timed]) -> Answers:
    """A pane lies between two edges of windows, so that rows find their windows by an equality."""
    prepared, edges = answerer.prepared, np.unique(spans)
    firsts, stops = edges.searchsorted(spans).T + 1
    numbers, counts = np.arange(len(spans)), stops - firsts
    panes = np.arange(counts.sum()) + (stops - counts.cumsum()).repeat(counts)
    given = {
        "each window": pa.table({WINDOW: numbers}),
        "all panes": pa.table({WINDOW: numbers.repeat(counts), PANE: panes}),
    }
    is_own, views = f'p."{WINDOW}" = "each window"."{WINDOW}"', {}
    for at, (name, each) in enumerate(tables.items()):
        given[f"all {at}"] = each.rows.append_column(PANE, [edges.searchsorted(each.at_ms, "right")])
        joined = f'"all {at}" r JOIN "all panes" p USING ("{PANE}")'
        views[name] = f'SELECT r.* EXCLUDE ("{PANE}") FROM {joined} WHERE {is_own}'
    if answerer.inputs:
        given["all windows"] = pa.table([numbers, *_unshifted(spans).T], names=[WINDOW, *WINDOW_COLUMNS])
        views[THIS_WINDOW] = f'SELECT * EXCLUDE ("{WINDOW}") FROM "all windows" p WHERE {is_own}'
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
