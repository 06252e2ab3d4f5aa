"""Rule: count, sum, avg, min and max are folded in the mesh, for each group of one side's sources.

It is safe, on top of what `grouping` asks, when each argument is exact integer arithmetic that does not
depend on a reading's time, and is NULL in a match only for a static cell. Counts and sums of parts then add
up, and the least of their minima is the minimum. An average is the sum over the count, as far as `averages`
allows. Each result is cast to the type that DuckDB gives the original.

For a NULL, nodes fold a value that changes nothing, and one more term counts the matches that have none. So
one station's empty cell leaves what the others do, and what they have said, as it was.

Sources are merged only if they agree in every static column that the rest of the SELECT mentions. So a
FILTER on those columns, and an aggregate of them that ignores repeats, are kept as written:
count(DISTINCT node) simply makes `node` a key.
"""

from contextlib import suppress
from decimal import Decimal

from sqlglot import exp

from meshjoin.query.algebra import arithmetic, conjunction, conjuncts, fields
from meshjoin.query.code import Op
from meshjoin.query.fixed import Number
from meshjoin.query.logical import NO_VALUE, Fold, Term, Totals
from meshjoin.query.model import TRUE, Constant, Expr, Operation, Static, Time
from meshjoin.query.pushdown.averages import rounds_the_sum_first
from meshjoin.query.pushdown.constants import Constants
from meshjoin.query.pushdown.grouping import (
    Aggregate,
    Grouping,
    NotApplicable,
    Summary,
    needs_lookups,
    over_partials,
    partial_column,
)
from meshjoin.query.pushdown.lookups import qualified
from meshjoin.query.sql.dialect import printed
from meshjoin.query.sql.lower import CannotLower, Lowering, Value
from meshjoin.query.sql.scope import Reference

ONE: Expr = Constant(1)
_FOLDS: dict[type, Fold] = {exp.Sum: Fold.SUM, exp.Avg: Fold.SUM, exp.Min: Fold.MIN, exp.Max: Fold.MAX}


def totals(grouping: Grouping, constants: Constants) -> Summary:
    """Raises NotApplicable."""
    if not grouping.is_grouped:
        raise NotApplicable("the answer has a row for each match, or shows a measured value")
    columns, folded = list(grouping.columns), []
    for aggregate in grouping.aggregates:
        columns += grouping.columns_in(aggregate.condition)
        try:
            folded.append((aggregate, _argument(aggregate, grouping)))
        except CannotLower:
            kept = grouping.columns_in(aggregate.argument)
            if not aggregate.ignores_repeats or not all(reference.is_static for reference in kept):
                raise NotApplicable(
                    f"nodes cannot work out their share of {printed(aggregate.node)}"
                ) from None
            columns += kept
    side = grouping.side_of(columns, counts_rows=True)
    terms: list[Term] = []
    types = _types([aggregate for aggregate, _ in folded], grouping, constants)
    replacements = {
        id(aggregate.node): f"CAST({_refolded(aggregate, value, terms, grouping, side)} AS {type_name})"
        for (aggregate, value), type_name in zip(folded, types, strict=True)
    }
    result = Totals(side, _keys(columns, grouping, side), tuple(terms))
    return over_partials(grouping, result, columns, replacements)


def _argument(aggregate: Aggregate, grouping: Grouping) -> Value | None:
    """None if only the number of matches is needed. Raises CannotLower."""
    if aggregate.is_distinct:
        raise CannotLower
    if aggregate.argument is None:
        return None
    value = Lowering(grouping.cover.sides, grouping.cover.scope.resolve).number(aggregate.argument)
    if _one_if_known(value, grouping) == ONE and isinstance(aggregate.call, exp.Count):
        return None
    if any(isinstance(field, Time) for field in fields(value.number.expr)):
        raise CannotLower
    return value


def _one_if_known(value: Value, grouping: Grouping) -> Expr:
    """In a match: 0 if it is NULL, and else 1. Raises CannotLower if that depends on a reading."""
    block, product = grouping.cover.block, ONE
    assured = {TRUE, *conjuncts(conjunction(block.static, *block.own, block.joint))}
    for each in (each for each in conjuncts(value.known) if each not in assured):
        match each:
            case Operation(Op.FALSE):
                return Constant(0)
            case Operation(Op.NE, (Static() as flag, Constant(0))):
                product = arithmetic(Op.MUL, product, flag)
            case _:
                raise CannotLower
    return product


def _or_neutral(fold: Fold, number: Number, is_known: Expr) -> Expr:
    expr = arithmetic(Op.MUL, number.expr, is_known)
    if fold is Fold.SUM:
        return expr
    if is_known != ONE and number.magnitude >= NO_VALUE:
        raise NotApplicable("a value that can be NULL is too large")
    neutral = Constant(NO_VALUE if fold is Fold.MIN else -NO_VALUE)
    return arithmetic(Op.ADD, expr, arithmetic(Op.MUL, arithmetic(Op.SUB, ONE, is_known), neutral))


def _refolded(
    aggregate: Aggregate, value: Value | None, terms: list[Term], grouping: Grouping, side: int
) -> str:
    """The aggregate as SQL over the partials. Its term is added to `terms`, unless it is there already."""
    stations, condition = grouping.cover.sides[side], aggregate.condition
    only = f" FILTER (WHERE {printed(qualified(condition, grouping.cover.scope))})" if condition else ""

    def folded_again(term: Term) -> str:
        if term not in terms:
            terms.append(term)
        return f"{term.fold.name}({partial_column(stations, f'term_{terms.index(term)}')}){only}"

    count = f"sum({partial_column(stations, 'matches')}){only}"
    if (is_known := _one_if_known(value, grouping) if value else ONE) != ONE:
        count = folded_again(Term(Fold.SUM, is_known))
    if value is None or isinstance(aggregate.call, exp.Count):
        return f"coalesce({count}, 0)"
    fold = _FOLDS[type(aggregate.call)]
    folded = folded_again(Term(fold, _or_neutral(fold, value.number, is_known)))
    if is_known != ONE:
        folded = f"(CASE WHEN {count} > 0 THEN {folded} END)"
    exact = f"CAST({folded} AS DECIMAL(38, 0)) * {Decimal(1).scaleb(-value.number.scale):f}"
    if not isinstance(aggregate.call, exp.Avg):
        return exact
    if rounds_the_sum_first(aggregate, value, grouping):
        return f"CAST({exact} AS DOUBLE) / {count}"
    return f"{folded} / ({count} * {10**value.number.scale})"


def _types(aggregates: list[Aggregate], grouping: Grouping, constants: Constants) -> list[str]:
    if not aggregates:
        return []
    original = grouping.cover.scope.select
    select = exp.select(*(exp.func("typeof", aggregate.call.copy()) for aggregate in aggregates))
    select.set("from_", original.args["from_"].copy())
    select.set("joins", [join.copy() for join in original.args.get("joins") or []])
    with suppress(CannotLower):
        return list(constants.rows(printed(select.select("count(*)")))[0][:-1])
    raise NotApplicable("the types of its aggregates are not certain")


def _keys(columns: list[Reference], grouping: Grouping, side: int) -> tuple[str, ...]:
    """Beside a column that can be NULL stands the flag that tells NULL from 0."""
    stations = grouping.cover.sides[side]
    if needs_lookups(stations, columns):
        columns = columns + [r for on in stations.lookups.tables.values() for r in grouping.columns_in(*on)]
    own = [reference.name for reference in columns if reference.source is stations.source]
    keys: list[str] = []
    for name in (axis for each in own for axis in (("x", "y") if each == "pos" else (each,))):
        with suppress(CannotLower):  # it is NULL at every station
            value = stations.column(side, name)
            both = (*fields(value.number.expr), *fields(value.known))
            keys += [field.name for field in both if isinstance(field, Static)]
    return tuple(dict.fromkeys(keys))
