"""Which expressions are known to depend on nothing but their own row.

Only these are worked out ahead of time for each station, or kept around an aggregate that is pushed
down. They are allowed by name, because a call that is not known may be an aggregate.
A subquery that reads only lookup tables, and nothing of the query around it, counts as a constant.
"""

from collections.abc import Iterator

from sqlglot import exp

from meshjoin.query.sql.dialect import call_name

_SCALARS = {
    *(exp.Column, exp.Identifier, exp.Literal, exp.Boolean, exp.Null, exp.Paren),
    *(exp.Add, exp.Sub, exp.Mul, exp.Div, exp.IntDiv, exp.Mod, exp.Neg, exp.Pow),
    *(exp.LT, exp.LTE, exp.GT, exp.GTE, exp.EQ, exp.NEQ, exp.NullSafeEQ, exp.NullSafeNEQ),
    *(exp.And, exp.Or, exp.Not, exp.Between, exp.In, exp.Is),
    *(exp.Like, exp.ILike, exp.Escape, exp.SimilarTo, exp.Glob),
    *(exp.Case, exp.If, exp.Cast, exp.TryCast, exp.DataType, exp.DataTypeParam),
    *(exp.Abs, exp.Trim, exp.Substring, exp.DPipe, exp.StartsWith),
}
_SCALAR_CALLS = {
    *("coalesce", "ifnull", "nullif", "if", "greatest", "least"),
    *("round", "floor", "ceil", "ceiling", "sqrt", "ln", "exp", "sign", "pow", "power", "mod"),
    *("lower", "lcase", "upper", "ucase", "length", "len", "ltrim", "rtrim", "substr", "left", "right"),
    *("concat", "starts_with", "ends_with", "contains"),
    *("st_dwithin", "st_distance", "st_within", "st_contains"),
}


def mark_constant(subquery: exp.Subquery) -> None:
    subquery.meta["is_constant"] = True


def is_constant(node: exp.Expr) -> bool:
    return isinstance(node, exp.Subquery) and "is_constant" in node.meta


def columns_of(node: exp.Expr) -> Iterator[exp.Column]:
    """Those on which its value depends, in the same order for any copy."""
    return (part for part in node.walk(prune=is_constant) if isinstance(part, exp.Column))


def is_scalar_step(node: exp.Expr) -> bool:
    """Says nothing of the node's operands."""
    return type(node) in _SCALARS or call_name(node) in _SCALAR_CALLS


def is_scalar(node: exp.Expr) -> bool:
    parts = node.walk(prune=is_constant)
    return all(is_scalar_step(part) or is_constant(part) for part in parts)
