"""Rule: where nothing can tell when a reading was taken, the base needs only its values and its window.

It is safe if the SELECT neither names `ts` nor reaches a column in any other way, as `*` does, and if nothing
in it goes by the order of rows, since `ts` breaks ties.
"""

from sqlglot import exp

from meshjoin.query.sandbox.session import Prepared
from meshjoin.query.sandbox.ties import goes_by_order
from meshjoin.query.sql.deciding import deciding_names


def reads_times(tree: exp.Expr, prepared: Prepared) -> bool:
    """It errs only toward yes. `tree` must be read wholly as DuckDB reads it."""
    whole = exp.Subquery(this=tree.copy())  # so that a column which is only shown counts too
    return goes_by_order(prepared.tree) or bool(deciding_names(whole, {"ts"}))
