"""What the names in one SELECT stand for in a query over stations: see `tracing`.

A name whose meaning is in any doubt stands for nothing, as a measured column does.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from sqlglot import exp

from meshjoin.query.model import fold_case
from meshjoin.query.sql.dialect import call_name, printed
from meshjoin.query.sql.scalars import is_scalar_step
from meshjoin.query.sql.scope import has_only

_PICKING = "any_value", "first", "last", "arbitrary"
PLAIN_TYPES = (*exp.DataType.NUMERIC_TYPES, *exp.DataType.TEXT_TYPES, exp.DataType.Type.BOOLEAN)
"""Keys are compared as they are shown, and 24 hours is not shown as a day."""


class Untraceable(Exception):
    """Any source may lie behind any row."""


class Cell(NamedTuple):
    """A value that no reading decides, and what it is made of."""

    sql: str
    is_listed: bool = False  # a lookup table's columns
    is_own: bool = False  # a station's
    sources: frozenset[str] = frozenset()  # the aliases of their tables

    def mixed(self, other: "Cell") -> "Cell":
        flags = (a or b for a, b in zip(self[1:-1], other[1:-1], strict=True))
        return Cell._make([self.sql, *flags, self.sources | other.sources])


@dataclass
class Table:
    """One item of FROM."""

    join: exp.Expr
    alias: str  # in the query over stations
    columns: list[tuple[str, Cell | None]]
    is_listed: bool
    has_sources: bool
    merged: set[str] = field(default_factory=set)  # by USING, with an earlier table's

    @property
    def name(self) -> str:
        return fold_case(self.join.this.alias_or_name)

    def make_optional(self, is_found: str) -> None:
        self.columns = [(n, c and c._replace(sql=f"if({is_found}, {c.sql}, NULL)")) for n, c in self.columns]


class Names:
    def __init__(self, select: exp.Select, outer: "Names | None", sees_through_aggregates: bool) -> None:
        self._select, self._outer, self._sees_through = select, outer, sees_through_aggregates
        self.tables: list[Table] = []
        self._merged: dict[str, Cell | None] = {}  # what a name in USING means alone
        self._aliases = {fold_case(e.alias): e.this for e in select.expressions if isinstance(e, exp.Alias)}

    def add(
        self, join: exp.Expr, alias: str, columns: Iterable[tuple[str, Cell | None]], *facts: bool
    ) -> list[tuple[Cell, Cell]]:
        """Returns the pairs that its USING makes equal."""
        own = [
            (name, cell and cell._replace(sql=f"{alias}.c{at}", sources=frozenset([alias])))
            for at, (name, cell) in enumerate(columns)
        ]
        table, equal = Table(join, alias, own, *facts), []  # type: ignore[arg-type]
        using = [fold_case(each.name) for each in join.args.get("using") or ()]
        if join.text("method").upper() == "NATURAL":
            if not all(each.is_listed for each in (table, *self.tables)):
                raise Untraceable
            using = [name for name, _ in own if self._may_have(name)]
        for name in using:
            one, other = self._named(name), dict(reversed(own)).get(name)
            equal += [(one, other)] if one and other else []
            if join.text("side").upper() in ("RIGHT", "FULL"):
                one = one and other and one.mixed(other)._replace(sql=f"coalesce({one.sql}, {other.sql})")
            self._merged[name] = one
            table.merged.add(name)
        self.tables.append(table)
        return equal

    def close(self, join: exp.Expr, is_nearest: bool) -> None:
        """Ends a join, once its ON has been read. Readings decide which row is the nearest."""
        if join.text("kind").upper() in ("SEMI", "ANTI"):
            self.tables.pop()
        elif is_nearest:
            self.tables[-1].columns = [(name, None) for name, _ in self.tables[-1].columns]

    @property
    def lists_outputs(self) -> bool:
        """Whether each item is one column, or a plain star over tables whose columns are known."""
        for item in self._select.expressions:
            for part in item.walk(prune=lambda each: isinstance(each, exp.Query | exp.Count)):
                if isinstance(part, exp.Star):
                    if not (item.is_star and has_only(part) and all(each.is_listed for each in self.tables)):
                        return False
                elif isinstance(part, exp.Columns | exp.Explode) or call_name(part) in ("unlist", "unnest"):
                    return False
        return True

    def outputs(self) -> Iterator[tuple[str, Cell | None]]:
        for item in self._select.expressions if self.lists_outputs else ():
            if not item.is_star:
                yield fold_case(item.output_name), self.cell_of(item.unalias())
            elif name := fold_case(item.text("table")):
                yield from (column for each in self.tables if each.name == name for column in each.columns)
            else:
                shown = (
                    column for each in self.tables for column in each.columns if column[0] not in each.merged
                )
                yield from ((name, self._merged.get(name, cell)) for name, cell in shown)

    def meaning_of(self, value: exp.Expr) -> exp.Expr:
        """The item of which this is the alias, or else the value itself."""
        name = fold_case(value.name) if isinstance(value, exp.Column) and not value.table else ""
        item = self._aliases.get(name)
        is_alias = item and not self._may_have(name) and not any(each is value for each in item.walk())
        return item if item and is_alias else value

    def cell_of(self, value: exp.Expr) -> Cell | None:
        """None if readings may decide it."""
        cells = list[Cell]()

        def rewritten(part: exp.Expr) -> exp.Expr | None:
            part = self.meaning_of(part)
            is_picking = isinstance(part, exp.Min | exp.Max | exp.Avg) or call_name(part) in _PICKING
            if is_picking and self._sees_through:
                return rewritten(part.expressions[0] if call_name(part) else part.this)
            if isinstance(part, exp.Column):
                cells.extend(filter(None, [cell := self._column(part)]))
                return cell and exp.var(cell.sql)
            if isinstance(part, exp.DataType) and not part.is_type(*PLAIN_TYPES):
                return None
            in_condition = isinstance(
                part.find_ancestor(exp.Where, exp.Join, exp.Select), exp.Where | exp.Join
            )
            is_closed = not isinstance(part, exp.Query | exp.Lambda | exp.JSONExtract | exp.PositionalColumn)
            if not (is_scalar_step(part) or (in_condition and is_closed)):  # where no call is an aggregate
                return None
            copy = part.copy()
            for old, new in zip([*copy.iter_expressions()], part.iter_expressions(), strict=True):
                if (new := rewritten(new)) is None:  # type: ignore[assignment]
                    return None
                is_alias = isinstance(old, exp.Column) and not isinstance(new, exp.Var)
                old.replace(exp.paren(new) if is_alias else new)
            return copy

        if (tree := rewritten(value)) is None:
            return None
        found = Cell(printed(tree))
        for cell in cells:
            found = found.mixed(cell)
        return found

    def table_of(self, value: exp.Expr) -> Table | None:
        """The table of this SELECT that has this column, if just one has."""
        if not isinstance(value, exp.Column):
            return None
        own = [each for each in self.tables if fold_case(value.table) in ("", each.name)]
        own = [each for each in own if fold_case(value.name) in dict(each.columns)]
        return own[0] if len(own) == 1 else None

    def _column(self, column: exp.Column) -> Cell | None:
        first, *rest = (fold_case(part.name) for part in column.parts)
        if rest and (table := next((each for each in self.tables if each.name == first), None)):
            cell, rest = dict(reversed(table.columns)).get(rest[0]), rest[1:]
        elif self._may_have(first):
            item = self._aliases.get(first)
            clause = column.find_ancestor(exp.Where, exp.Join, exp.Alias, exp.Select)
            may_be_alias = item and isinstance(clause, exp.Select) and fold_case(item.output_name) != first
            cell = None if may_be_alias else self._named(first)
        else:
            return self._outer._column(column) if self._outer and first not in self._aliases else None
        return cell and cell._replace(
            sql=cell.sql + "".join(f"[{printed(exp.Literal.string(e))}]" for e in rest)
        )

    def _may_have(self, name: str) -> bool:
        return any(not each.is_listed or name in dict(each.columns) for each in self.tables)

    def _named(self, name: str) -> Cell | None:
        if name in self._merged:
            return self._merged[name]
        found = [cell for each in self.tables for column, cell in each.columns if column == name]
        return found[0] if len(found) == 1 else None
