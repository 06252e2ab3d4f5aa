"""Which column of a table each column of an answer comes from, through stars, aliases, subqueries and unions.

Times and places are added to rows on this evidence, so a column that cannot be followed has no origin.
Names are kept in lower case.
"""

from collections.abc import Mapping, Sequence

from sqlglot import exp

from meshjoin.query.model import fold_case
from meshjoin.query.sql.dialect import DIALECT, call_name

Columns = list[tuple[str, str | None]]  # the name and the origin of each
Tables = Mapping[str, Columns]

GAP = "", None  # any number of columns of which nothing is known, as COLUMNS(...) or a PIVOT gives
NULL = "NULL"  # the origin of a literal NULL, which agrees with any other
TOTAL = "total"  # the origin of a sum or a count, also once it is rounded or in another unit
STATIC = "static"  # an origin that only a plain column keeps

# Each gives one of the values of its first argument.
_CHOICES = (exp.Min, exp.Max, exp.Window, exp.Filter, exp.Order, exp.IgnoreNulls, exp.Paren, exp.Alias)
_CHOOSING_CALLS = {
    *("any_value", "arg_min", "argmin", "min_by", "arg_max", "argmax", "max_by"),
    *("first", "last", "first_value", "last_value"),
}
_ADDING_CALLS = {"sum", "count", "count_star", "count_if", "countif", "fsum", "kahan_sum", "sumkahan"}


def origins_of(tree: exp.Expr, tables: Tables, width: int) -> list[str | None]:
    """For each of the answer's columns. One that the outermost SELECT computes has none, or is a TOTAL."""
    columns = _of_query(tree, tables, _From(), is_outermost=True)
    if GAP in columns:
        head, tail = columns[: columns.index(GAP)], columns[len(columns) - columns[::-1].index(GAP) :]
        columns = [*head, *[GAP] * (width - len(head) - len(tail)), *tail]
    return [origin for _, origin in columns] if len(columns) == width else [None] * width


class _From:
    """The columns of a FROM clause: as a star gives them, and by the alias of each table."""

    def __init__(self, outer: "_From | None" = None) -> None:
        self.outer, self.star, self.by_alias = (
            outer,
            list[tuple[str, str, str | None]](),
            dict[str, Columns](),
        )
        self._equal: Columns = []  # what an inner join's USING tells of columns that may lie in a gap
        self.items: dict[str, str | None] = {}  # of the select list, so far. A table's column goes first

    def origin(self, alias: str, name: str) -> str | None:
        columns = self.by_alias.get(alias, []) if alias else [each[1:] for each in self.star] + self._equal
        if name in dict(columns) or GAP in columns:
            return dict(reversed(columns)).get(name)
        if not alias and name in self.by_alias:  # a whole row
            return None
        if not alias and name in self.items:
            return self.items[name]
        return self.outer.origin(alias, name) if self.outer else None

    def add(self, item: exp.Expr, tables: Tables, join: exp.Join | None = None) -> None:
        added = _From(self)
        if isinstance(item, exp.Subquery) and isinstance(item.this, exp.Table) and not item.alias:
            added.add(item.this, tables)  # a join in parentheses
        else:
            alias, columns = fold_case(item.alias_or_name), _of_table(item, tables, self)
            added.star, added.by_alias = [(alias, *each) for each in columns], {alias: columns}
        if not join or join.kind not in ("SEMI", "ANTI"):
            self._join(added, join)
        for pivot in (*(item.args.get("pivots") or ()), *((join and join.args.get("pivots")) or ())):
            # Between a table and its ON, or after a comma, it is of that table alone.
            is_of_all = not join or pivot.parent is join or join.kind == "CROSS"
            columns = _unpivoted([each[1:] for each in self.star], pivot) if is_of_all else [GAP]
            alias = fold_case(pivot.alias)
            self.star, self.by_alias, self._equal = [(alias, *each) for each in columns], {alias: columns}, []
        for following in item.args.get("joins") or []:
            self.add(following.this, tables, following)

    def _join(self, added: "_From", join: exp.Join | None) -> None:
        right = {name: origin for _, name, origin in added.star if name}
        merged = {fold_case(each.name) for each in (join and join.args.get("using")) or []}
        if join and join.method == "NATURAL":
            merged = right.keys() & {name for _, name, _ in self.star}
        if join and join.side in ("RIGHT", "FULL"):
            self.star = [(a, n, _agreed([o, right.get(n)]) if n in merged else o) for a, n, o in self.star]
        if join and not join.side:
            self._equal += [(name, right.get(name)) for name in merged]
        elif join and join.side != "LEFT":
            self._equal = []
        self.star += [each for each in added.star if each[1] not in merged]
        self.by_alias |= added.by_alias


def _of_table(item: exp.Expr, tables: Tables, beside: _From) -> Columns:
    if isinstance(item, exp.Table):
        return _renamed(tables.get(fold_case(item.name), [GAP]), item)
    if isinstance(item, exp.Subquery | exp.Lateral):
        return _renamed(_of_query(item.this, tables, beside), item)
    return [GAP]


def _unpivoted(columns: Columns, pivot: exp.Expr) -> Columns:
    """The columns that it does not name come first, as they were. Nothing is known after a PIVOT."""
    lists = [
        part for field in pivot.args.get("fields") or () for part in field.expressions
    ] or pivot.expressions
    names = [name for name, _ in columns]
    parts = [each for part in lists for each in part.unalias().walk()]
    is_plain = not any(isinstance(each, exp.Columns | exp.Star) or each.is_string for each in parts)
    if not (pivot.args.get("unpivot") and is_plain) or GAP in columns or len(set(names)) < len(names):
        return [GAP]
    taken = {fold_case(each.parts[0].name) for each in parts if isinstance(each, exp.Column)}
    if not taken.issubset(names):
        return [GAP]
    return _renamed([*(each for each in columns if each[0] not in taken), GAP], pivot)


def _renamed(columns: Columns, item: exp.Expr) -> Columns:
    """By a list of names after its alias, and as DuckDB does where a name comes twice."""
    given = [fold_case(name) for name in item.alias_column_names]
    if GAP in columns[: len(given)]:
        return [GAP]
    renamed: Columns = []
    repeats: dict[str, int] = {}
    for position, (name, origin) in enumerate(columns):
        stem = unique = given[position] if position < len(given) else name
        while unique and unique in repeats:
            repeats[stem] += 1
            unique = f"{stem}_{repeats[stem]}"
        repeats[unique] = 0
        renamed.append((unique, origin))
    return renamed


def _of_query(query: exp.Expr, tables: Tables, outer: _From, is_outermost: bool = False) -> Columns:
    for common in query.args["with_"].expressions if query.args.get("with_") else ():
        name = fold_case(common.alias)
        itself: Columns = [GAP]
        visible = {**tables, name: itself} if query.args["with_"].recursive else tables
        tables = {**tables, name: _renamed(_of_query(common.this, visible, outer), common)}
    if isinstance(query, exp.Subquery) and not query.args.get("pivots"):
        return _of_query(query.this, tables, outer, is_outermost)
    if isinstance(query, exp.SetOperation):
        left, right = (_of_query(side, tables, outer, is_outermost) for side in (query.left, query.right))
        return _united(left, right, bool(query.args.get("by_name"))) if isinstance(query, exp.Union) else left
    if isinstance(query, exp.Pivot):
        (source := _From(outer)).add(query.this, tables)
        return _unpivoted([each[1:] for each in source.star], query)
    if not isinstance(query, exp.Select):
        return [GAP]
    source = _From(outer)
    if first := query.args.get("from_"):
        source.add(first.this, tables)
    for join in query.args.get("joins") or []:
        source.add(join.this, tables, join)
    return [each for item in query.expressions for each in _of_item(item, source, is_outermost)]


def _united(left: Columns, right: Columns, by_name: bool) -> Columns:
    if GAP in left or GAP in right:
        return [GAP]
    if by_name:
        sides = dict(left), dict(right)
        return [(name, _agreed([side.get(name, NULL) for side in sides])) for name in sides[0] | sides[1]]
    return [(name, _agreed([one, other])) for (name, one), (_, other) in zip(left, right, strict=False)]


def _of_item(item: exp.Expr, source: _From, is_outermost: bool) -> Columns:
    if isinstance(item, exp.Star):
        return _starred(item, source.star, source)
    if isinstance(item, exp.Column) and isinstance(item.this, exp.Star):
        alias = fold_case(item.table)
        return _starred(item.this, [(alias, *each) for each in source.by_alias.get(alias, [GAP])], source)
    value = item.unalias()
    if value.find(exp.Columns, exp.Explode) or (
        isinstance(value.this, exp.Star) and not isinstance(value, exp.Func)
    ):
        return [GAP]
    is_computed = is_outermost and not isinstance(value, exp.Column | exp.Null)
    name = fold_case(item.alias or (value.name if isinstance(value, exp.Column) else value.sql(DIALECT)))
    origin = _origin(value, source)
    origin = None if is_computed and origin != TOTAL else origin
    if item.alias:
        source.items[name] = origin
    return [(name, origin)]


def _starred(star: exp.Star, columns: Sequence[tuple[str, str, str | None]], source: _From) -> Columns:
    def key(column: exp.Expr) -> tuple[str, str]:
        return fold_case(column.text("table")), fold_case(column.name)

    excluded = {key(each) for each in star.args.get("except_") or []}
    names = {key(each.this): fold_case(each.alias) for each in star.args.get("rename") or []}
    replaced = {fold_case(each.alias): _origin(each, source) for each in star.args.get("replace") or []}
    if star.args.get("ilike"):
        return [GAP]
    return [
        (names.get((alias, name)) or names.get(("", name), name), replaced.get(name, origin))
        for alias, name, origin in columns
        if excluded.isdisjoint([(alias, name), ("", name)])
    ]


def _origin(value: exp.Expr, source: _From) -> str | None:
    if isinstance(value, exp.Column):
        return None if value.db else source.origin(fold_case(value.table), fold_case(value.name))
    call, arguments = call_name(value), value.expressions
    if isinstance(value, exp.Sum | exp.Count) or call in _ADDING_CALLS:
        return TOTAL
    if call in ("coalesce", "ifnull"):
        origins = [_origin(each, source) for each in arguments]
        is_total = origins[:1] == [TOTAL] and all(each.is_number for each in arguments[1:])
        return TOTAL if is_total else _agreed(origins)
    if call in _CHOOSING_CALLS | {"lag", "lead"} and 1 <= len(arguments) <= 2:  # with no default or count
        return _chosen(_origin(arguments[0], source))
    if isinstance(value, _CHOICES):
        return _chosen(_origin(value.this, source))
    if terms := _terms_of(value):
        return TOTAL if all(_origin(each, source) == TOTAL for each in terms) else None
    return NULL if isinstance(value, exp.Null) else None


def _chosen(origin: str | None) -> str | None:
    return None if origin == STATIC else origin


def _terms_of(value: exp.Expr) -> list[exp.Expr]:
    """It is a total if these are."""
    match value:
        case exp.Cast():
            return [value.this]
        case exp.Add() | exp.Sub():
            return [value.this, value.expression]
        case exp.Mul() | exp.Div() if value.expression.is_number:
            return [value.this]
        case exp.Mul() if value.this.is_number:
            return [value.expression]
        case exp.Dot():  # as in mm.sum()
            return [value.expression]
    return value.expressions[:1] if call_name(value) == "round" else []


def _agreed(origins: Sequence[str | None]) -> str | None:
    first, *others = set(origins) - {NULL} or {NULL}
    return None if others else first
