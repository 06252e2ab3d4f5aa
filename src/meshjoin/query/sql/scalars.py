"""Which expressions are known to depend on nothing but their own row.

Only these are worked out ahead of time for each station, or kept around an aggregate that is pushed
down. They are allowed by name, because sqlglot takes some of DuckDB's aggregates for plain functions.
A subquery that reads only lookup tables, and nothing of the query around it, counts as a constant.
"""

from collections.abc import Iterator

from sqlglot import exp

_SCALARS = {
    *(exp.Column, exp.Identifier, exp.Literal, exp.Boolean, exp.Null, exp.Paren),
    *(exp.Add, exp.Sub, exp.Mul, exp.Div, exp.IntDiv, exp.Mod, exp.Neg, exp.Pow),
    *(exp.LT, exp.LTE, exp.GT, exp.GTE, exp.EQ, exp.NEQ, exp.NullSafeEQ, exp.NullSafeNEQ),
    *(exp.And, exp.Or, exp.Not, exp.Between, exp.In, exp.Is),
    *(exp.Like, exp.ILike, exp.Escape, exp.SimilarTo, exp.Glob),
    *(exp.Case, exp.If, exp.Coalesce, exp.Nullif, exp.Cast, exp.TryCast, exp.DataType, exp.DataTypeParam),
    *(exp.Abs, exp.Round, exp.Floor, exp.Ceil, exp.Sqrt, exp.Ln, exp.Exp, exp.Sign, exp.Greatest, exp.Least),
    *(exp.Lower, exp.Upper, exp.Length, exp.Trim, exp.Substring, exp.Left, exp.Right, exp.DPipe, exp.Concat),
    *(exp.StartsWith, exp.EndsWith, exp.Contains),
}
_SPATIAL = {"st_dwithin", "st_within"}


def mark_constant(subquery: exp.Subquery) -> None:
    subquery.meta["is_constant"] = True


def is_constant(node: exp.Expr) -> bool:
    return isinstance(node, exp.Subquery) and "is_constant" in node.meta


def columns_of(node: exp.Expr) -> Iterator[exp.Column]:
    """Those on which its value depends, in the same order for any copy."""
    return (part for part in node.walk(prune=is_constant) if isinstance(part, exp.Column))


def is_scalar_step(node: exp.Expr) -> bool:
    """Says nothing of the node's operands."""
    return type(node) in _SCALARS or (isinstance(node, exp.Anonymous) and node.name.lower() in _SPATIAL)


def is_scalar(node: exp.Expr) -> bool:
    parts = node.walk(prune=is_constant)
    return all(is_scalar_step(part) or is_constant(part) for part in parts) and prints_faithfully(node)


def prints_faithfully(node: exp.Expr) -> bool:
    """A test that is the bare operand of another may not: `a NOT IN b < c` prints as `NOT a IN b < c`."""
    tests = (exp.Binary, exp.Between, exp.In)
    return not any(
        isinstance(part, exp.Not) or (isinstance(part, exp.Predicate) and isinstance(part, tests))
        for parent in node.find_all(*tests)
        if not isinstance(parent, exp.Connector | exp.Escape)
        for part in parent.iter_expressions()
    )
