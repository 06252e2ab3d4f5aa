"""Which calls are known to look at nothing but their own row.

DuckDB's catalog says so of its scalar functions. A macro may hide an aggregate, as geomean does, even
behind another macro. A name that the catalog lacks is not known to be anything.
"""

import re
from functools import cache

import duckdb

from meshjoin.query.sandbox.tree import Node, function_name

_BEYOND_THE_CATALOG = {"unnest", "unlist", "date", "st_dwithin", "st_distance", "st_within", "st_contains"}
_COMMONEST = {"abs": True} | dict.fromkeys(("count", "count_star", "sum", "avg", "min", "max"), False)


def is_row_wise(call: Node) -> bool:
    """The commonest calls are settled without reading the catalog, which takes a while."""
    name = function_name(call)
    if call.get("is_operator") or name in _BEYOND_THE_CATALOG:
        return True
    return _COMMONEST[name] if name in _COMMONEST else name in _row_wise_names()


@cache
def _row_wise_names() -> frozenset[str]:
    sql = "SELECT lower(function_name), function_type, lower(macro_definition) FROM duckdb_functions()"
    with duckdb.connect(config={"threads": 1}) as db:
        functions = db.execute(sql).fetchall()
    macros = [
        (name, set(re.findall(r'(\w+)"?\(', text))) for name, kind, text in functions if kind == "macro"
    ]
    across_rows = {name for name, kind, _ in functions if kind in ("aggregate", "window")}
    while hiding := {name for name, calls in macros if calls & across_rows} - across_rows:
        across_rows |= hiding
    return frozenset(name for name, kind, _ in functions if kind in ("scalar", "macro")) - across_rows
