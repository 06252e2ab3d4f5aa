"""What is known of a table that is joined to readings: which of its columns fix which."""

from collections.abc import Collection
from dataclasses import dataclass
from functools import cached_property

import pyarrow as pa

from meshjoin.query.model import fold_case


@dataclass
class StaticTable:
    """Its own rows tell."""

    table: pa.Table
    owner: str = ""

    def may_have(self, name: str) -> bool:
        return name in self._columns

    def fixes(self, known: frozenset[str], name: str) -> bool:
        keys = [cells for column, cells in self._columns.items() if column in known]
        shown = [cells for column, cells in self._columns.items() if name in ("", column)]
        return len(set(zip(*keys, *shown, strict=True))) <= max(len(set(zip(*keys, strict=True))), 1)

    @cached_property
    def _columns(self) -> dict[str, list[str]]:
        named = zip(self.table.column_names, self.table.columns, strict=True)
        return {fold_case(name): list(map(repr, column.to_pylist())) for name, column in named}


@dataclass
class Opaque:
    """Such as VALUES, a UNION or `unnest`. Only a column that is itself in the order is fixed."""

    names: Collection[str]
    owner: str = ""

    def may_have(self, name: str) -> bool:
        return name in self.names

    def fixes(self, known: frozenset[str], name: str) -> bool:
        return False
