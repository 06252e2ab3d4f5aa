"""Made-up windows, over which a query is tried before it is admitted.

DuckDB casts text only when a row comes, so a word among a column's numbers goes unnoticed over no readings,
and then fails in every window. Text comes only from the static tables and from the query, so the cast fails
whenever a reading gets as far as it. In each trial every station takes one reading, of a value that the
query's conditions may let through: an extreme, zero, or one at or next to a number that the query mentions.
"""

from collections.abc import Collection, Iterator
from contextlib import suppress
from itertools import islice

import numpy as np

from meshjoin.deployment import Deployment, value_range
from meshjoin.query.boxes import Readings
from meshjoin.query.model import fold_case
from meshjoin.query.sandbox.calls import is_row_wise
from meshjoin.query.sandbox.process import QueryFailed
from meshjoin.query.sandbox.tree import Node, column_name, walk

MOST_NUMBERS = 4  # of the query's. Each takes three trials
_OF_OTHER_VALUES = "WINDOW", "SUBQUERY", "STAR", "POSITIONAL_REFERENCE"


def is_failed_cast(failure: QueryFailed) -> bool:
    return failure.details.get("exception_type") == "Conversion"


def casts_text(plan: Node) -> bool:
    """Whether the plan casts text that is no constant, other than by TRY_CAST."""
    return any(
        part["children"][0].get("return_type", {}).get("id") == "VARCHAR"
        and not part.get("function_data", {}).get("try_cast")
        for part in walk(plan)
        if part.get("type") == "OPERATOR_CAST"
    )


def trial_windows(query: Node, deployment: Deployment) -> Iterator[Readings]:
    tables, stations = deployment.settings.tables, deployment.stations
    sensors = np.array([index for index, station in enumerate(stations) if station.kind in tables], np.int64)
    kinds = np.array([stations[index].kind for index in sensors])
    near = [
        (number, step)
        for number in islice(dict.fromkeys(_numbers(query)), MOST_NUMBERS)
        for step in (0, 1, -1)
    ]
    for number, step in dict.fromkeys([(np.inf, 0), (-np.inf, 0), (0.0, 0), *near]):
        values = np.zeros((len(sensors), deployment.width), np.int64)
        for name, table in tables.items():
            for at, column in enumerate(table.columns):
                scaled = np.round(number * 10**column.scale) + step
                values[kinds == name, at] = np.clip(scaled, *value_range(column))
        yield Readings(sensors, np.zeros(len(sensors), np.int64), values)


def casts_of_values(query: Node, columns: Collection[str]) -> dict[int, bool]:
    """By the place of each cast: whether it is of one row's own `columns`. A snapshot has one reading of each
    node and no true time, so whatever else is worked out from it, such as a rate, is made up."""
    parts = list(walk(query))
    given = (
        name
        for p in parts
        for name in (p.get("alias", ""), *p.get("aliases", ()), *p.get("column_name_alias", ()))
    )
    own = {"", *set(columns).difference(map(fold_case, given), ["ts"])}

    def is_own(part: Node) -> bool:
        if part.get("class") == "FUNCTION":
            return is_row_wise(part)
        return part.get("class") not in _OF_OTHER_VALUES and column_name(part) in own

    found: dict[int, bool] = {}
    for cast in (part for part in parts if part.get("class") == "CAST" and not part.get("try_cast")):
        position = cast.get("query_location", -1)
        found[position] = found.get(position, True) and all(map(is_own, walk(cast)))
    return found


def past_windows(deployment: Deployment) -> Iterator[Readings]:
    """Any other cast fails only for some numbers, so it is tried on true ones: each table's snapshots in the
    past season that have a column's greatest value, and then those with a least. A column's `limits` say
    what a sound sensor may read, so those are tried too."""
    yield from _at_limits(deployment)
    for choose in (np.argmax, np.argmin):
        rows = []
        for name, past in ((name, past) for name, past in deployment.history.items() if len(past.ts)):
            ts, values = np.asarray(past.ts), np.column_stack(past.columns)
            values = np.pad(values, ((0, 0), (0, deployment.width - values.shape[1])))
            own = {
                s.node: at for at, s in enumerate(deployment.stations) if s.kind == name and not s.is_absent
            }
            for moment, at_ms in enumerate({ts[choose(column)] for column in past.columns}):
                taken = (at for at in np.flatnonzero(ts == at_ms).tolist() if past.node[at] in own)
                rows += [(own[past.node[at]], moment, *values[at]) for at in taken]
        if rows:
            table = np.array(sorted(rows), np.int64)
            yield Readings(table[:, 0], table[:, 1], table[:, 2:])


def _at_limits(deployment: Deployment) -> Iterator[Readings]:
    """Of the tables whose columns all state that end."""
    for end in "most", "least":
        rows = [
            (at, 0, *values, *[0] * (deployment.width - len(values)))
            for at, station in enumerate(deployment.stations)
            if (table := deployment.settings.tables.get(station.kind)) and not station.is_absent
            if None not in (values := [getattr(column, end) for column in table.columns])
        ]
        if rows:
            yield Readings((found := np.array(rows, np.int64))[:, 0], found[:, 1], found[:, 2:])


def _numbers(query: Node) -> Iterator[float]:
    for part in walk(query):
        if part.get("kind") in ("INTEGER", "NUMERIC"):
            with suppress(ValueError):  # as of 0x1F
                yield float(part["text"])
