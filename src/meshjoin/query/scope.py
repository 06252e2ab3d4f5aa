"""What the names in a query stand for: its two tables, and their columns. Case never matters."""

from dataclasses import dataclass

from sqlglot import exp

from meshjoin.deployment import VALUE_MAX, VALUE_MIN, Deployment, Table
from meshjoin.query.dialect import error_at
from meshjoin.query.fixed import Number
from meshjoin.query.model import TS_LIMIT_MS, Measured, QueryError, Static, Time, suggestion
from meshjoin.query.statics import statics_of


@dataclass(frozen=True)
class Position:
    x: Number
    y: Number


@dataclass(frozen=True)
class TextColumn:
    codes: Number


Value = Number | Position | TextColumn | str


class Scope:
    def __init__(self, sql: str, select: exp.Select, deployment: Deployment) -> None:
        self._sql = sql
        self.statics = statics_of(deployment)
        left, right = select.args["from_"].this, select.args["joins"][0].this
        self.tables = (self._table(left, deployment), self._table(right, deployment))
        self._aliases = [left.alias_or_name.lower(), right.alias_or_name.lower()]
        if self._aliases[0] == self._aliases[1]:
            raise self.error(right, f"both tables are called {self._aliases[0]}; give them different aliases")

    def error(self, node: exp.Expr, problem: str) -> QueryError:
        return error_at(self._sql, node, problem)

    def resolve(self, column: exp.Column) -> Value:
        sides = self._sides(column)
        found = [(s, name) for s in sides for name in self._names(s) if name.lower() == column.name.lower()]
        if not found:
            choices = list(dict.fromkeys(name for side in sides for name in self._names(side)))
            tables = " or ".join(dict.fromkeys(self.tables[side].name for side in sides))
            hint = suggestion(column.name, choices)
            raise self.error(column, f"there is no column {column.name} in {tables}{hint}")
        if found[0][0] != found[-1][0]:
            either = " or ".join(f"{alias}.{column.name}" for alias in self._aliases)
            raise self.error(column, f"both tables have a column {column.name}; did you mean {either}?")
        return self._value(column, *found[0])

    def _table(self, node: exp.Expr, deployment: Deployment) -> Table:
        tables = deployment.settings.tables
        for table in tables.values():
            if isinstance(node, exp.Table) and table.name.lower() == node.name.lower():
                return table
        raise self.error(node, f"there is no table {node.name}{suggestion(node.name, list(tables))}")

    def _sides(self, column: exp.Column) -> list[int]:
        if not column.table:
            return [0, 1]
        if column.table.lower() not in self._aliases:
            hint = suggestion(column.table, self._aliases)
            raise self.error(column, f"no table in this query is called {column.table}{hint}")
        return [self._aliases.index(column.table.lower())]

    def _names(self, side: int) -> list[str]:
        return [*(column.name for column in self.tables[side].columns), "ts", "pos", *self.statics.columns]

    def _value(self, node: exp.Column, side: int, name: str) -> Value:
        for index, column in enumerate(self.tables[side].columns):
            if column.name == name:
                return Number(Measured(side, index), VALUE_MIN, VALUE_MAX, column.scale, is_decimal=True)
        if name == "ts":
            return Number(Time(side), 0, TS_LIMIT_MS - 1)
        if name == "pos":
            return Position(self._static(node, side, "x"), self._static(node, side, "y"))
        number = self._static(node, side, name)
        return TextColumn(number) if self.statics.columns[name].is_text else number

    def _static(self, node: exp.Column, side: int, name: str) -> Number:
        bounds = self.statics.bounds(self.tables[side].name, name)
        if bounds is None:
            raise self.error(node, f"some nodes of {self.tables[side].name} have no value for {name}")
        scale = self.statics.columns[name].scale
        return Number(Static(side, name), *bounds, scale, is_decimal=scale > 0)
