"""A statement with its joins brought into view, so that they can be priced. It is never used for an answer.

A subquery or a WITH that only picks rows and columns of one table is merged into the SELECT that reads it.
A full or a right join becomes an inner one, which tries as many pairs.
"""

from sqlglot import exp

from meshjoin.query.model import fold_case
from meshjoin.query.sql.scalars import is_scalar
from meshjoin.query.sql.scope import has_only

MOST_MERGES, MOST_PARTS = 16, 500  # a merge copies expressions, so that a statement could grow without end


def unnested(statement: exp.Expr) -> exp.Expr:
    tree = statement.copy()
    for join in tree.find_all(exp.Join):
        if join.side in ("FULL", "RIGHT"):
            join.set("side", None)
            join.set("kind", None)
    for _ in range(MOST_MERGES):
        items = (clause.this for clause in tree.find_all(exp.From, exp.Join))
        item = next((item for item in items if _only_picks(item, query_behind(item))), None)
        if item is None or sum(1 for _ in tree.walk()) > MOST_PARTS:
            break
        _merge(item)
    return tree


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


def _only_picks(item: exp.Expr, inner: exp.Expr | None) -> bool:
    if not isinstance(inner, exp.Select) or not has_only(inner, "expressions", "from_", "where"):
        return False
    source, outer = inner.args.get("from_"), item.parent_select
    if not source or not isinstance(source.this, exp.Table) or query_behind(source.this) or not outer:
        return False
    if not isinstance(source.this.this, exp.Identifier):  # a function, such as range()
        return False
    if any(join.args.get("using") for join in outer.args.get("joins") or ()) and _computed(inner):
        return False
    is_named = bool(item.alias_or_name) and not item.alias_column_names
    return is_named and all(each.is_star or is_scalar(each.unalias()) for each in inner.expressions)


def _computed(select: exp.Select) -> dict[str, exp.Expr]:
    return {fold_case(each.alias): each.this for each in select.expressions if isinstance(each, exp.Alias)}


def _merge(item: exp.Expr) -> None:
    inner, outer, alias = query_behind(item), item.parent_select, item.alias_or_name
    assert isinstance(inner, exp.Select) and outer
    inner = inner.copy()
    for column in inner.find_all(exp.Column):
        if column.parent_select is inner:
            column.set("table", exp.to_identifier(alias, quoted=True))
    computed = _computed(inner)
    item.replace(exp.table_(inner.args["from_"].this.this, alias=exp.to_identifier(alias, quoted=True)))
    for column in list(outer.find_all(exp.Column)):
        is_its_own = column.parent_select is outer and fold_case(column.table) in ("", fold_case(alias))
        if is_its_own and (meaning := computed.get(fold_case(column.name))):
            column.replace(meaning.copy() if isinstance(meaning, exp.Column) else exp.paren(meaning))
    if where := inner.args.get("where"):
        outer.where(where.this, copy=False)
