"""How a derived query reads an input: which of its columns, and whether it adds its windows up."""

from collections.abc import Collection, Iterator

from sqlglot import exp

from meshjoin.query.model import fold_case
from meshjoin.query.sql.deciding import deciding_names
from meshjoin.query.sql.dialect import call_name
from meshjoin.query.sql.scalars import is_scalar_step

_PICKING = "arg_max", "argmax", "max_by", "arg_min", "argmin", "min_by"


def names_read(tree: exp.Expr, columns: Collection[str]) -> set[str]:
    """Those of the columns that a text may read. All are in lower case."""
    if any(not isinstance(each.parent, exp.Count) for each in tree.find_all(exp.Star, exp.Columns)):
        return {*columns}
    named = {fold_case(each.name) for each in tree.find_all(exp.Identifier)}
    return named.intersection(columns) | deciding_names(tree, {*columns})


def only_picks(tree: exp.Expr, name: str) -> bool:
    """Whether the rows of that table reach no aggregate but one that picks by `window_end`. Each row of the
    answer then rests on one of its windows."""
    waiting, seen = [*_uses(tree, name)], set[int]()
    while waiting:
        if not (query := waiting.pop().find_ancestor(exp.Query, exp.CTE)) or id(query) in seen:
            continue
        seen.add(id(query))
        if isinstance(query, exp.CTE):
            waiting += _uses(tree, fold_case(query.alias))
            continue
        own = [*query.walk(prune=lambda part: part is not query and isinstance(part, exp.Query))]
        calls = [each for each in own if _is_aggregate(each)]
        if not all(map(_picks, calls)):
            return False
        if not calls or any(isinstance(each, exp.Window) for each in own):
            waiting.append(query)
    return True


def _uses(tree: exp.Expr, name: str) -> Iterator[exp.Expr]:
    return (each for each in tree.find_all(exp.Table) if fold_case(each.name) == name)


def _is_aggregate(part: exp.Expr) -> bool:
    """A call that is not known to be a scalar may be one."""
    return isinstance(part, exp.AggFunc) or bool(call_name(part) and not is_scalar_step(part))


def _picks(call: exp.Expr) -> bool:
    if any(each is not call and _is_aggregate(each) for each in call.walk()):
        return not isinstance(call, exp.AggFunc)  # aggregates do not nest, so it is a scalar of one
    is_pick = call_name(call) in _PICKING and len(call.expressions) == 2
    by = call.expressions[1] if is_pick else isinstance(call, exp.Max | exp.Min) and call.this
    return isinstance(by, exp.Column) and fold_case(by.name) in ("window_start", "window_end")
