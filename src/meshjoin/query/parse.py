"""SQL text to a typed query, or one clear error.

The conjuncts of ON and WHERE are called static, or not, as they are written and before they are
simplified. That way an operator can tell a query's sources from its text.
"""

from collections.abc import Iterator
from itertools import count

from sqlglot import exp

from meshjoin.deployment import Deployment
from meshjoin.query.algebra import conjunction, split_by_side
from meshjoin.query.fixed import Number
from meshjoin.query.lower import Lowering
from meshjoin.query.model import Expr, Output, Query, QueryError, Static
from meshjoin.query.scope import Scope
from meshjoin.query.syntax import read_syntax

_REPORT_COLUMN = "report"  # exported rows carry this column before the select list


def parse(sql: str, deployment: Deployment) -> Query:
    """Reads one CREATE QUERY statement. Raises QueryError, and nothing else, whatever the text."""
    try:
        return _parse(sql, deployment)
    except RecursionError:
        raise QueryError.at(sql, 0, "the query is nested too deeply") from None


def _parse(sql: str, deployment: Deployment) -> Query:
    syntax = read_syntax(sql)
    scope = Scope(sql, syntax.select, deployment)
    lowering = Lowering(scope)
    if not syntax.select.expressions:
        raise scope.error(syntax.select, "the select list is empty")
    outputs = tuple(_outputs(syntax.select, lowering))
    static: list[Expr] = []
    dynamic: list[Expr] = []
    for term in _conjuncts(syntax.select):
        (static if _is_static(term, scope) else dynamic).append(lowering.predicate(term))
    left, right, joint = split_by_side(conjunction(*dynamic))
    return Query(
        name=syntax.name,
        sql=sql,
        tables=(scope.tables[0].name, scope.tables[1].name),
        distinct=bool(syntax.select.args.get("distinct")),
        size_ms=syntax.size_ms,
        advance_ms=syntax.advance_ms,
        static=conjunction(*static),
        own=(left, right),
        joint=joint,
        outputs=outputs,
    )


def _outputs(select: exp.Select, lowering: Lowering) -> Iterator[Output]:
    """A name that is taken gets _1, _2, ... after it."""
    taken = {_REPORT_COLUMN}
    for position, item in enumerate(select.expressions, start=1):
        wanted = item.alias_or_name if isinstance(item, exp.Alias | exp.Column) else ""
        if not (wanted and wanted.isprintable()):
            wanted = f"column_{position}"
        names = (f"{wanted}_{n}" if n else wanted for n in count())
        name = next(name for name in names if name.lower() not in taken)
        taken.add(name.lower())
        yield lowering.output(name, item.unalias())


def _conjuncts(select: exp.Select) -> Iterator[exp.Expr]:
    where = select.args.get("where")
    pending = [node for node in (where and where.this, select.args["joins"][0].args.get("on")) if node]
    while pending:
        node = pending.pop().unnest()
        if isinstance(node, exp.And):
            pending += [node.expression, node.this]
        else:
            yield node


def _is_static(term: exp.Expr, scope: Scope) -> bool:
    values = map(scope.resolve, term.find_all(exp.Column))
    return all(isinstance(value.expr, Static) for value in values if isinstance(value, Number))
