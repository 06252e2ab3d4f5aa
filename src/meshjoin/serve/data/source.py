"""What data comes from: the store, and what its numbers stand for. It needs no running base."""

from dataclasses import dataclass

import numpy as np

from meshjoin.base.evidence.ledger import Span
from meshjoin.base.history.history import History
from meshjoin.base.history.spans import State, state_of
from meshjoin.deployment import NULL_VALUE, VALUE_MAX, VALUE_MIN, Column, Deployment, Table
from meshjoin.serve.results import Results
from meshjoin.serve.schemas import readings as schemas


@dataclass(frozen=True)
class Source:
    deployment: Deployment
    results: Results
    history: History

    def table_of(self, station: int) -> Table:
        return self.deployment.settings.tables[self.deployment.stations[station].kind]

    def stations_of(self, *tables: str) -> list[int]:
        return [index for index, station in enumerate(self.deployment.stations) if station.kind in tables]

    def nodes_of(self, stations: np.ndarray) -> np.ndarray:
        return np.array([station.node for station in self.deployment.stations])[stations]


def in_units(table: Table, values: np.ndarray) -> dict[str, list[float | None]]:
    """By column, from a row for each reading."""
    return {
        column.name: np.ma.array(own / 10**column.scale, mask=column.nullable & (own == NULL_VALUE)).tolist()
        for column, own in zip(table.columns, values.T, strict=False)
    }


def described(table: Table, span: Span) -> schemas.Span:
    state, bounds = state_of(span), None
    if state == State.BOUNDED:
        bounds = {c.name: _bounds(c, *edges) for c, edges in zip(table.columns, span.unseen, strict=True)}
    return schemas.Span(from_ms=span.start_ms, to_ms=span.end_ms, state=state, bounds=bounds)


def _bounds(column: Column, low: int, high: int) -> schemas.Bounds:
    """The lowest number that can be stored also stands for NULL, so the next one up is no bound either."""
    return schemas.Bounds(
        low=low / 10**column.scale if low > VALUE_MIN + 1 else None,
        high=high / 10**column.scale if high < VALUE_MAX else None,
    )
