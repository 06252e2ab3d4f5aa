"""Which nodes there are, and the index by which arrays, stored readings and evidence know each.

Nothing may depend on the order of their ids: a fleet can grow only at its end, since an index is for good.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from decimal import Decimal

StaticValue = int | Decimal | str | None
"""A cell of nodes.csv or of a lookup table. None is NULL, and a column's other cells all have one type."""


@dataclass(frozen=True)
class Station:
    """One row of nodes.csv. `kind` is "base", "relay" or the name of the table that it measures."""

    node: int
    kind: str
    x: int
    y: int
    static: Mapping[str, StaticValue] = field(default_factory=dict)
    is_absent: bool = field(default=False, repr=False)
    """From this version of the fleet: it has been retired, or has yet to be added."""
    fitted_ms: int = field(default=0, repr=False)
    """When its battery was new, if that is later than the mesh."""
    fitted_j: int = field(default=0, repr=False)
    """What that held, if not the same as its first."""

    def cell(self, column: str) -> StaticValue:
        """By its column's name in lower case. None if there is no such column."""
        return next((value for name, value in self.static.items() if name.lower() == column), None)

    @property
    def names(self) -> list[str]:
        """That people know it by, the best first."""
        return [str(cell) for cell in map(self.cell, ("name", "station")) if cell is not None]

    @property
    def name(self) -> str | None:
        return next(iter(self.names), None)


class Registry:
    def __init__(self, stations: Sequence[Station]) -> None:
        self.nodes = [station.node for station in stations]
        """By index."""
        self.index_of = {node: index for index, node in enumerate(self.nodes)}

    def indexes_of(self, nodes: Iterable[int]) -> list[int]:
        return [self.index_of[node] for node in nodes]

    def nodes_at(self, indexes: Iterable[int]) -> list[int]:
        """In the order of their ids, as people are shown them."""
        return sorted(self.nodes[index] for index in indexes)
