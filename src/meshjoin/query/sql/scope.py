"""What the names in one SELECT stand for, and which conditions its rows must meet.

A name is resolved only where its meaning in DuckDB is certain. Otherwise the answer is None, and a rule
that cannot read a condition leaves it to the base. So doubt costs energy, and never an answer. Names
are kept in lower case, as case never matters.

Certain means that the name's table is in plain view, or else that nothing nearer could bear that name.
Which of two meanings DuckDB would prefer is never worked out.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from enum import Enum, auto

from sqlglot import exp

from meshjoin.deployment import Deployment, Table
from meshjoin.query.model import fold_case
from meshjoin.query.sql.dialect import printed
from meshjoin.query.sql.scalars import is_scalar_step, mark_constant
from meshjoin.query.statics import statics_of

NODES = "nodes"

_CLAUSES = {
    *("with_", "distinct", "expressions", "from_", "joins", "where"),
    *("group", "having", "windows", "qualify", "order", "limit", "offset"),
}
_ITEM_PARTS = ("this", "alias", "expressions", "ordinality", "offset")
_OWN_LIST = "alias"  # to DuckDB, `alias.mm` may be an item of a select list, so that is no name for a table
# Like a scalar step, these give no names to what stands within them.
_NAMELESS = exp.Subquery, exp.SetOperation, exp.SubqueryPredicate, exp.Tuple, exp.Func
_ENCLOSING = exp.Subquery, exp.SetOperation, exp.From, exp.CTE, exp.With


class Role(Enum):
    """How a table takes part in the rows of its SELECT."""

    REQUIRED = auto()  # joined by an inner join: every row holds one of its rows
    OPTIONAL = auto()  # the far side of an outer, semi or anti join: only its own ON chooses its rows
    UNKNOWN = auto()


@dataclass(eq=False)
class Source:
    """One item of a FROM clause. `columns` is None for a subquery, or whatever else is not a plain table."""

    node: exp.Expr
    alias: str
    columns: frozenset[str] | None = None
    table: str = ""
    sensor: Table | None = None
    role: Role = Role.REQUIRED
    on: list[exp.Expr] = field(default_factory=list)  # the conjuncts that join an optional table
    merged: frozenset[str] = frozenset()  # by USING, with the same columns of an earlier table
    filters_only: bool = False  # by a semi or anti join

    @property
    def is_static(self) -> bool:
        return self.columns is not None and self.sensor is None


@dataclass(frozen=True)
class Reference:
    source: Source
    name: str

    @property
    def is_static(self) -> bool:
        sensor = self.source.sensor
        return not sensor or self.name not in ("ts", *(fold_case(column.name) for column in sensor.columns))


class Scopes:
    """The scope of each SELECT in a statement."""

    def __init__(
        self, tree: exp.Expr, deployment: Deployment, binds: Callable[[str], bool] = lambda _: True
    ) -> None:
        """`binds` says whether DuckDB takes a SELECT by itself. Only a price may do without it."""
        self._sensors = {fold_case(name): table for name, table in deployment.settings.tables.items()}
        static = [*statics_of(deployment).columns, "pos"]
        columns = {name: list(lookup.columns) for name, lookup in deployment.lookups.items()} | {
            NODES: static
        }
        for name, table in self._sensors.items():
            columns[name] = [*static, "ts", *(column.name for column in table.columns)]
        redefined = {fold_case(common.alias) for common in tree.find_all(exp.CTE)}
        known = {
            fold_case(table): frozenset(map(fold_case, names))
            for table, names in columns.items()
            if redefined.isdisjoint({fold_case(table), NODES})
        }
        self._tree = tree
        self._scopes = {
            id(select): Scope(select, known, self._sensors) for select in tree.find_all(exp.Select)
        }
        for subquery in filter(self._is_constant, tree.find_all(exp.Subquery)):
            if binds(f"SELECT 1 FROM {printed(subquery)} WHERE false"):
                mark_constant(subquery)

    def __iter__(self) -> Iterator["Scope"]:
        return iter(self._scopes.values())

    def uses(self) -> list[tuple[exp.Table, Table]]:
        """Every place that may read a sensor table, whether or not a scope understands it."""
        named = ((node, fold_case(node.name)) for node in self._tree.find_all(exp.Table))
        return [(node, self._sensors[name]) for node, name in named if name in self._sensors]

    def outer(self, scope: "Scope") -> "Scope | None":
        """The scope in whose WHERE this one stands, if nothing between them can give a name."""
        clause = scope.select.parent
        while clause and (isinstance(clause, _NAMELESS) or is_scalar_step(clause)):
            clause = None if isinstance(clause, exp.JSONExtract) else clause.parent  # it may be a lambda
        return self._scopes.get(id(clause.parent)) if isinstance(clause, exp.Where) else None

    def _is_constant(self, subquery: exp.Subquery) -> bool:
        """Whether it reads only static tables, and each column belongs to the SELECT that names it."""
        scopes = [self._scopes[id(select)] for select in subquery.find_all(exp.Select)]
        tables = {id(source.node) for scope in scopes for source in scope.sources if source.is_static}
        homes = ((self._scopes.get(id(c.parent_select)), c) for c in subquery.find_all(exp.Column))
        is_closed = all(scope in scopes and scope and scope.resolve(column) for scope, column in homes)
        return is_closed and all(id(table) in tables for table in subquery.find_all(exp.Table))


class Scope:
    """Every row that reaches the select list meets all the `conjuncts`.

    If `is_plain`, they and each optional table's ON are all that decides which rows do.
    """

    def __init__(
        self, select: exp.Select, known: Mapping[str, frozenset[str]], sensors: Mapping[str, Table]
    ) -> None:
        self.select = select
        self.aliases = {fold_case(item.alias) for item in select.expressions if isinstance(item, exp.Alias)}
        self.hides_aliases = any(map(_hides_aliases, select.expressions))
        """Its select list gives names that `aliases` does not have, so any name may be one."""
        self._joins: list[exp.Join] = select.args.get("joins") or []
        first = select.args.get("from_")
        self.sources = [_source(item.this, known, sensors) for item in [*filter(None, [first]), *self._joins]]
        self.conjuncts: list[exp.Expr] = []
        aliases = [source.alias for source in self.sources if source.alias]
        self.is_plain = bool(first) and has_only(select, *_CLAUSES) and len(set(aliases)) == len(aliases)
        self.is_plain &= all(_stands_for_itself(source.node) for source in self.sources)
        if not (self.is_plain and all(self._read_join(position) for position in range(len(self._joins)))):
            self.is_plain = False
            for source in self.sources:
                source.role = Role.UNKNOWN
        if where := select.args.get("where"):
            self.conjuncts += conjuncts_of(where.this)

    def sensors(self, role: Role) -> list[Source]:
        return [source for source in self.sources if source.sensor and source.role is role]

    def candidates(self, column: exp.Column) -> list[Source]:
        """The tables of this SELECT that are known to have such a column."""
        name, alias = fold_case(column.name), fold_case(column.table)
        return [
            source
            for source in self.sources[: self._view_of(column).stop]
            if name in (source.columns or ())
            and (source.alias == alias if alias else name not in source.merged)
        ]

    def resolve(self, column: exp.Column, outer: "Scope | None" = None) -> Reference | None:
        if not has_only(column, "this", "table") or not isinstance(column.this, exp.Identifier):
            return None
        if found := self.candidates(column):
            is_certain = len(found) == 1 and self._is_unrivalled(found[0], column)
            return Reference(found[0], fold_case(column.name)) if is_certain else None
        head = _head(column)
        may_be_here = self.hides_aliases or head in self.aliases or self.may_bear(head)
        return outer.resolve(column) if outer and outer.is_plain and not may_be_here else None

    def may_bear(self, name: str) -> bool:
        return _may_bear(self.sources, name)

    def may_mean_only(self, source: Source, name: str, condition: exp.Expr) -> bool:
        """Whether, in that condition, no other of this SELECT's tables could be meant by a name which that
        one bears. The condition may also stand in a subquery of the WHERE."""
        is_hidden = source.filters_only and not any(on is condition for on in source.on)
        is_in_view = source in self.sources[self._view_of(condition)] and not is_hidden
        return is_in_view and (name == source.alias or not _may_bear(set(self.sources) - {source}, name))

    @property
    def sees_no_other(self) -> bool:
        """No SELECT around it can give it a name."""
        node: exp.Expr = self.select
        while node.parent and node.arg_key in ("this", "expression", "expressions", "from_", "with_"):
            if not (isinstance(node.parent, _ENCLOSING) or isinstance(node, exp.From | exp.With)):
                break
            node = node.parent
        return not node.parent

    def _is_unrivalled(self, source: Source, column: exp.Column) -> bool:
        """A semi or anti join shows its table only to its own ON. A name that an earlier USING has taken
        is no later table's. Beyond a comma, a table is the last resort."""
        is_hidden = source.filters_only and not any(part is column for on in source.on for part in on.walk())
        earlier, others = self.sources[: self.sources.index(source)], set(self.sources) - {source}
        is_taken = not column.table and any(_head(column) in each.merged for each in earlier)
        is_near = source in self.sources[self._view_of(column)]
        return not (is_hidden or is_taken) and (is_near or not _may_bear(others, _head(column)))

    def _view_of(self, column: exp.Expr) -> slice:
        """Of `sources`. An ON has in plain view only those from the last comma up to its own."""
        join, start = column.find_ancestor(exp.Join), 0
        for position, each in enumerate(self._joins, start=1):
            if each is join:
                return slice(start, position + 1)
            start = position if has_only(each, "this") else start
        return slice(0, len(self.sources))

    def _read_join(self, position: int) -> bool:
        """Returns False for a join that no rule understands, such as FULL, NATURAL or ASOF."""
        join, source = self._joins[position], self.sources[position + 1]
        if not has_only(join, "this", "on", "using", "kind", "side"):
            return False
        conditions = conjuncts_of(join.args["on"]) if join.args.get("on") else []
        for name in (fold_case(identifier.name) for identifier in join.args.get("using") or []):
            earlier = self.sources[: position + 1]
            holders = [
                s for s in earlier if s.columns is None or (name in s.columns and name not in s.merged)
            ]
            if len(holders) != 1 or not holders[0].alias or not source.alias or join.side == "RIGHT":
                return False
            source.merged |= {name}
            conditions.append(exp.column(name, holders[0].alias).eq(exp.column(name, source.alias)))
        match join.side, join.kind:
            case "", "" | "INNER" | "CROSS":
                self.conjuncts += conditions
            case ("LEFT", "" | "OUTER") | ("", "SEMI" | "ANTI"):
                source.role, source.on, source.filters_only = Role.OPTIONAL, conditions, not join.side
            case "RIGHT", "" | "OUTER" if len(self.sources) == 2:
                self.sources[0].role, self.sources[0].on = Role.OPTIONAL, conditions
            case _:
                return False
        return True


def conjuncts_of(condition: exp.Expr) -> list[exp.Expr]:
    found, pending = [], [condition]
    while pending:
        match node := pending.pop():
            case exp.Paren():
                pending.append(node.this)
            case exp.And():
                pending += [node.expression, node.this]
            case _:
                found.append(node)
    return found


def has_only(node: exp.Expr, *arguments: str) -> bool:
    """A rule must overlook no part of a node, so it first asks whether it knows them all."""
    return all(key in arguments for key, value in node.args.items() if value)


def _head(column: exp.Column) -> str:
    return fold_case(column.table or column.name)


def _may_bear(sources: Iterable[Source], name: str) -> bool:
    """Whether any of them may have that name, as a table or as a column. Either may stand alone, or before a
    dot, as `pos` does."""
    return any(each.columns is None or name == each.alias or name in each.columns for each in sources)


def _hides_aliases(item: exp.Expr) -> bool:
    """A star does, unless it stands alone and renames nothing, or is that of `count(*)`."""
    for part in item.find_all(exp.Star, exp.Columns):
        is_alone = part is item or (part.parent is item and isinstance(item, exp.Column))
        is_plain = is_alone or isinstance(part.parent, exp.Func)
        if isinstance(part, exp.Columns) or part.args.get("rename") or not is_plain:
            return True
    return False


def _stands_for_itself(item: exp.Expr) -> bool:
    """sqlglot hangs on an item of FROM whatever follows it. To DuckDB, a PIVOT there is of the whole join."""
    inner = item.this if isinstance(item, exp.Lateral) else item
    return all(has_only(each, *_ITEM_PARTS) for each in (item, inner))


def _source(node: exp.Expr, known: Mapping[str, frozenset[str]], sensors: Mapping[str, Table]) -> Source:
    alias, name = node.args.get("alias"), fold_case(node.name)
    is_plain = isinstance(node, exp.Table) and isinstance(node.this, exp.Identifier) and name in known
    called = fold_case(node.alias_or_name)
    if is_plain and has_only(node, "this", "alias") and not (alias and alias.columns) and called != _OWN_LIST:
        return Source(node, called, known[name], name, sensors.get(name))
    return Source(node, called)
