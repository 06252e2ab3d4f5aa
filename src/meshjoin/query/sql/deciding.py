"""Which measured columns may decide whether a SELECT has a row.

An alarm must not clear because one of those has turned NULL. So a column is left out only if the text merely
shows it, or cannot reach it. A text that reaches any column other than by its name may reach them all.
"""

from sqlglot import exp

from meshjoin.query.model import fold_case

_BY_PLACE_OR_PATTERN = exp.Columns, exp.PositionalColumn, exp.Pivot
_CHOOSING = "limit", "offset", "group"  # each may go by an item's place


def deciding_names(tree: exp.Expr, measured: set[str], is_read: bool = False) -> set[str]:
    """Those among `measured`. All are in lower case. If another query reads it, what it shows counts too."""
    if is_read and tree.is_star:
        return measured
    shown = set() if is_read else _only_shown(tree)
    parts = [part for part in tree.walk(prune=lambda part: id(part) in shown) if id(part) not in shown]
    rows = {fold_case(each.name) for each in parts if isinstance(each, exp.Table | exp.TableAlias)} - measured
    if any(_reaches_unnamed(part, rows) for part in parts):
        return measured
    return measured & {fold_case(part.name) for part in parts if isinstance(part, exp.Identifier)}


def _only_shown(tree: exp.Expr) -> set[int]:
    distinct = tree.args.get("distinct")
    if (
        not isinstance(tree, exp.Select)
        or any(map(tree.args.get, _CHOOSING))
        or (distinct and distinct.args.get("on"))
    ):
        return set()
    plain = (item for item in tree.expressions if isinstance(item, exp.Column | exp.Star | exp.Columns))
    return {id(item) for item in plain if not item.find(exp.Alias)}  # as under RENAME, which WHERE may use


def _reaches_unnamed(part: exp.Expr, rows: set[str]) -> bool:
    match part:
        case exp.Star():
            return not _passes_names_on(part)
        case exp.Identifier():
            return fold_case(part.name) in rows and _may_be_a_row(part)
        case exp.TableAlias() if part.columns and part.parent:
            return isinstance(part.parent, exp.Table) or bool(part.parent.find(exp.Star))
        case exp.Join():
            return part.method == "NATURAL"
    return isinstance(part, _BY_PLACE_OR_PATTERN)


def _may_be_a_row(word: exp.Identifier) -> bool:
    is_qualifier = isinstance(word.parent, exp.Column) and word.arg_key == "table"
    return not (is_qualifier or isinstance(word.parent, exp.Table | exp.TableAlias | exp.Alias))


def _passes_names_on(star: exp.Star) -> bool:
    """Whether this star only passes columns on by name, or reads nothing, as in count(*) and EXISTS."""
    item = star.parent if isinstance(star.parent, exp.Column) else star
    if not isinstance(select := item.parent, exp.Select):
        return item is star and isinstance(select, exp.Count)
    if isinstance(select.parent, exp.Exists):
        return True
    around = select.parent.parent if isinstance(select.parent, exp.Subquery) else select.parent
    is_plain = not any(map(select.args.get, (*_CHOOSING, "distinct")))
    return is_plain and (not select.parent or isinstance(around, exp.From | exp.Join | exp.CTE))
