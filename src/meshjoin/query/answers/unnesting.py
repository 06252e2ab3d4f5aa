"""A statement with its joins brought into view, so that they can be priced. It is never used for an answer.

A subquery or a WITH is merged into the SELECT that reads it. If it groups, each of its tables is marked with
how many of a station's readings that leaves. What it computes from several rows stays a name that nothing
resolves, so a condition on that is taken to pass. A full or a right join becomes an inner one, which tries
as many pairs. A SELECT that reads a UNION becomes a UNION of two.
"""

from contextlib import suppress
from itertools import permutations
from math import inf

from sqlglot import exp

from meshjoin.deployment import Deployment
from meshjoin.query.answers.bands import merge_bands
from meshjoin.query.answers.keys import keys_of, power_of, rows_per_key
from meshjoin.query.answers.ranking import narrowest_cut
from meshjoin.query.model import fold_case
from meshjoin.query.sql.scalars import is_scalar
from meshjoin.query.sql.scope import Scope, Scopes, conjuncts_of, has_only

MOST_MERGES, MOST_PARTS = 16, 500  # a merge copies expressions, so that a statement could grow without end
MOST_SPLITS, PARTS_PER_SPLIT = 24, 150  # each UNION that is written adds to those limits

_CLAUSES = (
    *("distinct", "expressions", "from_", "joins", "where"),
    *("group", "having", "windows", "qualify", "order"),
)
_GROUPED = "grouped join"  # a WITH that nothing reads, and that stands for the work of a merged subquery


def unnested(statement: exp.Expr, deployment: Deployment) -> exp.Expr:
    tree = statement.copy()
    for clause in list(tree.find_all(exp.From)):  # where FROM comes first, sqlglot hangs joins on its table
        if isinstance(select := clause.parent, exp.Select) and (joins := clause.this.args.pop("joins", None)):
            select.set("joins", [*joins, *(select.args.get("joins") or ())])
    for join in tree.find_all(exp.Join):
        if join.side in ("FULL", "RIGHT"):
            join.set("side", None)
            join.set("kind", None)
    for named in list(tree.find_all(exp.CTE, exp.Subquery)):
        names, is_recursive = named.alias_column_names, named.parent and named.parent.args.get("recursive")
        if names and not is_recursive and _name_columns(named.this, names):
            named.args["alias"].set("columns", None)
    merge_bands(tree, deployment)
    for scope in Scopes(tree, deployment):
        _mark_extremes(scope)
    splits = min(len(list(tree.find_all(exp.SetOperation))), MOST_SPLITS)
    for _ in range(MOST_MERGES + 2 * splits):
        for reading in reversed(list(tree.find_all(exp.From, exp.Join))):
            _hand_down_cut(reading.this)
            _write_out_constants(reading.this)
        scopes = {id(scope.select): scope for scope in Scopes(tree, deployment)}
        items = [clause.this for clause in tree.find_all(exp.From, exp.Join)]
        behind = ((item, scopes.get(id(query_behind(item)))) for item in items)
        found = next(((item, inner) for item, inner in behind if inner and _can_merge(item, inner)), None)
        union = union_to_split(tree)
        if not (found or union) or sum(1 for _ in tree.walk()) > MOST_PARTS + splits * PARTS_PER_SPLIT:
            break
        if found:
            _merge(*found)
        elif union:
            tree = _split(union)
        _drop_unread(tree)
    return tree


def union_to_split(tree: exp.Expr) -> exp.Expr | None:
    """The item of FROM that reads it. `unnested` leaves one only if it has reached its limits."""
    items = (clause.this for clause in tree.find_all(exp.From, exp.Join))
    return next(filter(_can_split, items), None) if tree.find(exp.Join) else None


def kept_power(table: exp.Expr) -> float:
    """Of a station's n readings, the subqueries that were merged leave n ** power rows."""
    return table.meta.get("kept_power", 1)


def kept_times(table: exp.Expr) -> float:
    """They leave so many times that, as when a ranking keeps the first ten."""
    return table.meta.get("kept_times", 1)


def kept_rows(table: exp.Expr) -> float:
    """The most that the LIMIT of a subquery that was merged leaves, of all its stations together."""
    return table.meta.get("kept_rows", inf)


def limit_of(query: exp.Expr) -> float:
    limit = query.args.get("limit")
    with suppress(ValueError):
        if limit and not any(each.args.get("percent") for each in limit.find_all(exp.LimitOptions)):
            count = limit.args.get("expression") or limit.args.get("count")  # LIMIT or FETCH
            return int(count.name) if count else 1
    return inf


def is_split(select: exp.Expr) -> bool:
    """Whether it does only a part of the work of a SELECT that reads a UNION."""
    return select.meta.get("is_split", False)


def query_behind(item: exp.Expr) -> exp.Expr | None:
    """Of an item of FROM that is a subquery, or names an earlier WITH."""
    if isinstance(item, exp.Subquery):
        return item.unnest()
    inner, name = item, fold_case(item.name)
    while isinstance(item, exp.Table) and (outer := inner.parent):
        commons = outer.expressions[: inner.index] if isinstance(outer, exp.With) else []
        if isinstance(outer, exp.Query) and not isinstance(inner, exp.With):
            commons = outer.ctes
        if found := next((common for common in commons if fold_case(common.alias) == name), None):
            return None if found.alias_column_names else found.this
        inner = outer
    return None


def _mark_extremes(scope: Scope) -> None:
    """A time that must equal a subquery's first or last leaves one reading of each station."""

    def is_extreme(side: exp.Expr) -> bool:
        inner, name = side.unnest() if isinstance(side, exp.Subquery) else None, None
        if isinstance(side, exp.Column):
            items = (s.node for s in scope.sources if fold_case(side.table) in ("", s.alias))
            inner, name = next(filter(None, map(query_behind, items)), None), fold_case(side.name)
        shown = inner.expressions if isinstance(inner, exp.Select) else ()
        named = (each for each in shown if name in (None, fold_case(each.alias)))
        return any(isinstance(each.unalias(), exp.Min | exp.Max) for each in named)

    for test in scope.select.find_all(exp.EQ):
        if test.parent_select is scope.select and not test.find_ancestor(exp.Or, exp.Not, exp.Case):
            for time, other in permutations((test.this, test.expression)):
                reference = scope.resolve(time) if isinstance(time, exp.Column) else None
                if reference and reference.name == "ts" and reference.source.sensor and is_extreme(other):
                    reference.source.node.meta["kept_power"] = 0


def conditions_in(select: exp.Expr) -> list[exp.Expr]:
    """The conjuncts of its WHERE and of each ON."""
    where, joins = select.args.get("where"), select.args.get("joins") or ()
    conditions = [where and where.this, *(join.args.get("on") for join in joins)]
    return [each for condition in conditions if condition for each in conjuncts_of(condition)]


def columns_of(item: exp.Expr, within: exp.Expr) -> list[exp.Column]:
    """Those that may be of this item of FROM."""
    names, outer = ("", fold_case(item.alias_or_name)), item.parent_select
    return [
        c for c in within.find_all(exp.Column) if c.parent_select is outer and fold_case(c.table) in names
    ]


def pinned_by(test: exp.Expr, item: exp.Expr) -> exp.Column | None:
    """The item's column that an equality leaves one value for each row of the others: `b.k = a.k + 1`."""
    if not isinstance(test, exp.EQ | exp.NullSafeEQ) or len(columns := columns_of(item, test)) != 1:
        return None
    above = columns[0].parent
    while isinstance(above, exp.Add | exp.Sub | exp.Paren):
        above = above.parent
    return columns[0] if above is test else None


def _hand_down_cut(item: exp.Expr) -> None:
    """The reader's test of a subquery's ranking becomes the QUALIFY of a copy of that subquery."""
    inner, outer = query_behind(item), item.parent_select
    if not (outer and isinstance(inner, exp.Select) and inner.find(exp.Window)) or item.alias_column_names:
        return
    for test in conditions_in(outer):  # any one place leaves as many rows as the first
        if (place := pinned_by(test, item)) and narrowest_cut(inner, [first := place.isin(1)]):
            test.replace(first)
    own = (each for each in conditions_in(outer) if columns_of(item, each) == list(each.find_all(exp.Column)))
    if cuts := [each for each in own if narrowest_cut(inner, [each])]:
        for cut in cuts:
            cut.replace(exp.true())
        name = exp.to_identifier(item.alias_or_name or "unnamed", quoted=True)
        item.replace(inner.qualify(*cuts).subquery(name))


def _write_out_constants(item: exp.Expr) -> None:
    """Those of a subquery with no FROM, so that a condition on them can choose among the stations."""
    inner, outer = query_behind(item), item.parent_select
    if outer and isinstance(inner, exp.Select) and has_only(inner, "expressions", "distinct"):
        values = {fold_case(each.alias): each.unalias() for each in inner.expressions}
        for column in (column for each in conditions_in(outer) for column in columns_of(item, each)):
            if isinstance(value := values.get(fold_case(column.name)), exp.Literal):
                column.replace(value.copy())


def _can_merge(item: exp.Expr, inner: Scope) -> bool:
    select, outer = inner.select, item.parent_select
    if not outer or item.alias_column_names or not inner.is_plain:
        return False
    is_joined_table = outer.args.get("joins") and [bool(each.sensor) for each in inner.sources] == [True]
    if not has_only(select, *_CLAUSES, *(("limit", "offset") if is_joined_table else ())):
        return False
    if any(source.columns is None for source in inner.sources):
        return False
    joins, names = outer.args.get("joins") or (), [each for each in select.expressions if each.alias]
    if any(join.args.get("using") for join in joins) and (len(inner.sources) > 1 or names):
        return False
    if (
        len(inner.sources) > 1
        and isinstance(join := item.parent, exp.Join)
        and (join.side or join.is_semi_or_anti_join)
    ):
        return False
    keys, sensors = keys_of(inner, True, False), {source for source in inner.sources if source.sensor}
    told_apart = {key.source for key in keys or () if key.name in ("node", "pos", "ts")}
    return keys is None or (bool(sensors) and sensors <= told_apart)


def _merge(item: exp.Expr, inner: Scope) -> None:
    outer, clause, alias = item.parent_select, item.parent, item.alias_or_name or "unnamed"
    assert outer and clause
    merged, meanings = _renamed(inner, alias)
    joins = merged.args.get("joins") or []
    if joins and keys_of(inner, True, False) is not None and isinstance(root := item.root(), exp.Query):
        root.with_(exp.to_identifier(_GROUPED, quoted=True), inner.select.copy(), copy=False)
    if not outer.args.get("joins") and [type(each) for each in outer.expressions] == [exp.Star]:
        outer.set("expressions", [exp.column(name, quoted=True) for name in meanings] or outer.expressions)
    for column in list(outer.find_all(exp.Column)):
        is_its_own = column.parent_select is outer and fold_case(column.table) in ("", fold_case(alias))
        if is_its_own and (meaning := meanings.get(fold_case(column.name))):
            column.replace(meaning.copy() if isinstance(meaning, exp.Column) else exp.paren(meaning))
    item.replace(merged.args["from_"].this)
    if joins:
        if on := clause.args.get("on"):
            outer.where(on.pop(), copy=False)
        after, others = 0 if clause.index is None else clause.index + 1, outer.args.get("joins") or []
        outer.set("joins", [*others[:after], *joins, *others[after:]])
    if where := merged.args.get("where"):
        outer.where(where.this, copy=False)


def _can_split(item: exp.Expr) -> bool:
    union, outer = query_behind(item), item.parent_select
    is_plain = isinstance(union, exp.SetOperation) and not (union.args.get("limit") or union.ctes)
    return is_plain and outer is not None and not item.alias_column_names


def _split(item: exp.Expr) -> exp.Expr:
    """Its SELECT becomes a UNION of two, each of which reads one side. Of an EXCEPT or an INTERSECT it
    reads only the first. Returns the statement."""
    union, outer, alias = query_behind(item), item.parent_select, item.alias_or_name or "unnamed"
    assert isinstance(union, exp.SetOperation) and outer
    commons, halves = outer.args.pop("with_", None), []
    outer.meta["is_split"] = True
    for side in (union.this, union.expression) if isinstance(union, exp.Union) else (union.this,):
        side = side.unnest().copy()
        if union.args.get("distinct") and not side.args.get("distinct"):
            side.set("distinct", exp.Distinct() if isinstance(side, exp.Select) else True)
        if not (union.args.get("by_name") or union.is_star):
            _name_columns(side, union.named_selects)
        item = item.replace(side.subquery(exp.to_identifier(alias, quoted=True)))
        halves.append(outer.copy().subquery())
    if len(halves) == 1:
        outer.set("with_", commons)
        return outer.root()
    limit = outer.args.get("limit")
    both = exp.Union(this=halves[0], expression=halves[1], distinct=False, with_=commons, limit=limit)
    return outer.replace(both).root()


def _name_columns(query: exp.Expr, names: list[str]) -> bool:
    """Returns whether it could: the text must show which column is which."""
    while isinstance(query, exp.Subquery | exp.SetOperation) and not query.args.get("by_name"):
        query = query.this
    if not isinstance(query, exp.Select) or query.is_star or not query.expressions:
        return False
    for each, name in zip(list(query.expressions), names, strict=False):
        if name and fold_case(name) != fold_case(each.output_name):
            each.replace(exp.alias_(each.unalias(), name, quoted=True))
    return True


def _renamed(inner: Scope, alias: str) -> tuple[exp.Select, dict[str, exp.Expr]]:
    """A copy whose tables are named after the alias, and what the names of its columns stand for."""
    copy, keys = inner.select.copy(), keys_of(inner, True, False)
    names = {s: f"{alias} {s.alias}" if len(inner.sources) > 1 else alias for s in inner.sources}
    clauses = [copy.args["from_"], *(copy.args.get("joins") or ())]
    for source, table in zip(inner.sources, (clause.this for clause in clauses), strict=True):
        table.set("alias", exp.TableAlias(this=exp.to_identifier(names[source], quoted=True)))
        table.meta["kept_power"] = min(kept_power(table), power_of(source, keys))
        table.meta["kept_times"] = max(kept_times(table), rows_per_key(inner.select))
        table.meta["kept_rows"] = min(kept_rows(table), limit_of(inner.select))
    for old, new in zip(inner.select.find_all(exp.Column), list(copy.find_all(exp.Column)), strict=True):
        if old.parent_select is inner.select and (reference := inner.resolve(old)):
            new.set("table", exp.to_identifier(names[reference.source], quoted=True))
    meanings: dict[str, exp.Expr] = {}
    for each in copy.expressions:
        if each.is_star:
            starred = (s for s in inner.sources if fold_case(each.text("table")) in ("", s.alias))
            own = [(name, names[source]) for source in starred for name in sorted(source.columns or ())]
            for name, table in own:
                meanings.setdefault(name, exp.column(name, table, quoted=True))
        elif is_scalar(each.unalias()) and (name := fold_case(each.output_name)):
            meanings.setdefault(name, each.unalias())
    return copy, meanings


def _drop_unread(tree: exp.Expr) -> None:
    """A WITH that has been merged would be priced once more, and without its readers' conditions."""
    read = {_GROUPED, *(fold_case(table.name) for table in tree.find_all(exp.Table))}
    for clause in list(tree.find_all(exp.With)):
        clause.set("expressions", [each for each in clause.expressions if fold_case(each.alias) in read])
        if not clause.expressions:
            clause.pop()
