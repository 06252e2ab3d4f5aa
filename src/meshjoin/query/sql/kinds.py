"""Tells a listing, to which more readings can only add rows, from a summary, whose rows they may change."""

from functools import cache

import duckdb
from sqlglot import exp

from meshjoin.query.sql.statement import Statement

_SUMMARISING = (
    *(exp.AggFunc, exp.Group, exp.Having, exp.Window, exp.Qualify, exp.Pivot),
    *(exp.With, exp.SetOperation, exp.Limit, exp.Fetch, exp.Offset),
)
# DuckDB defines a few aggregates, such as geomean, as macros that call another.
_AGGREGATE_NAMES = r"""
    WITH plain AS (SELECT DISTINCT function_name FROM duckdb_functions() WHERE function_type = 'aggregate')
    FROM plain UNION SELECT function_name FROM duckdb_functions()
    WHERE function_type = 'macro' AND list_has_any(
        regexp_extract_all(macro_definition, '(\w+)"?\(', 1), (SELECT list(function_name) FROM plain))
"""


def is_summary(statement: Statement) -> bool:
    tree = statement.tree
    return bool(
        tree.find(*_SUMMARISING)
        or len(list(tree.find_all(exp.Select))) > 1
        or any(distinct.args.get("on") for distinct in tree.find_all(exp.Distinct))
        or not all(map(_is_inner, tree.find_all(exp.Join)))
        or _calls_an_aggregate(statement)
    )


def _is_inner(join: exp.Join) -> bool:
    return not join.side and join.kind in ("", "INNER", "CROSS") and join.method in ("", "NATURAL")


def _calls_an_aggregate(statement: Statement) -> bool:
    """sqlglot does not know all of DuckDB's. The commonest calls are settled without asking for the list."""
    calls = statement.calls - {"st_dwithin", "abs", "in", "and", "or", "not", "on", "where"}
    return any(call.isidentifier() and call in _aggregate_names() for call in calls)


@cache
def _aggregate_names() -> frozenset[str]:
    with duckdb.connect(config={"threads": 1}) as db:
        return frozenset(name for (name,) in db.execute(_AGGREGATE_NAMES).fetchall()) | {
            "geometric_mean",
            "wavg",
        }
