"""Rule: count, sum, avg, min and max are folded in the mesh, for each group of one side's sources.

It is safe, on top of what `grouping` asks, when each argument is exact integer arithmetic that does not
depend on a reading's time, and is NULL in a match only for a static cell. Counts and sums of parts then add
up, and the least of their minima is the minimum. An average is the sum over the count, as far as `averages`
allows. Each result is cast to the type that DuckDB gives the original.

For a NULL, nodes fold a value that changes nothing, and one more term counts the matches that have none. So
one station's empty cell leaves what the others do, and what they have said, as it was.

So does one station's second row in a lookup table. Nodes work out each argument for every row. If the answer
tells the rows apart, each has its own terms. Otherwise a sum's are added up in one.

Sources are merged only if they agree in every static column that the rest of the SELECT mentions. So a
FILTER on those columns, and an aggregate of them that ignores repeats, are kept as written:
count(DISTINCT node) simply makes `node` a key.
"""

from collections.abc import Mapping
from contextlib import suppress
from dataclasses import replace
from decimal import Decimal
from functools import reduce
from math import prod
from typing import NamedTuple

from sqlglot import exp

from meshjoin.query import fixed
from meshjoin.query.algebra import arithmetic, conjunction, conjuncts, depth, disjunction, fields
from meshjoin.query.code import MAX_DEPTH, Op
from meshjoin.query.fixed import Number
from meshjoin.query.logical import NO_VALUE, Extremes, Fold, RowFlags, Share, Term, Totals
from meshjoin.query.model import TRUE, Constant, Expr, Operation, Static, Time
from meshjoin.query.pushdown.averages import rounds_the_sum_first
from meshjoin.query.pushdown.constants import Constants
from meshjoin.query.pushdown.filters import Rows, each_row
from meshjoin.query.pushdown.grouping import (
    ROW,
    Aggregate,
    Grouping,
    NotApplicable,
    Summary,
    needs_lookups,
    over_partials,
    partial_column,
    shows_rows,
)
from meshjoin.query.pushdown.lookups import qualified
from meshjoin.query.pushdown.weights import ALWAYS, opposite, weight_of
from meshjoin.query.sql.dialect import printed
from meshjoin.query.sql.lower import CannotLower, Lowering, Value
from meshjoin.query.sql.scope import Reference

_FOLDS: dict[type, Fold] = {exp.Sum: Fold.SUM, exp.Avg: Fold.SUM, exp.Min: Fold.MIN, exp.Max: Fold.MAX}


class _Share(NamedTuple):
    """What a match gives to an aggregate, for some rows of the lookups."""

    number: Number | None  # None to count it
    condition: Expr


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
    terms = _Terms(grouping, side, columns)
    types = _types([aggregate for aggregate, _ in folded], grouping, constants)
    try:
        replacements = {
            id(aggregate.node): f"CAST({_refolded(aggregate, values, terms, grouping)} AS {type_name})"
            for (aggregate, values), type_name in zip(folded, types, strict=True)
        }
        row_matches = terms.row_matches()
    except OverflowError:
        raise NotApplicable("its terms for several rows of a lookup table are too large") from None
    kind = (
        Totals
        if _needs_every_match(grouping, terms.found, [*replacements.values(), row_matches])
        else Extremes
    )
    result = kind(side, _keys(columns, grouping, side), tuple(terms.found))
    return replace(
        over_partials(grouping, result, columns, replacements, row_matches), shares=(*terms.shares,)
    )


def _needs_every_match(grouping: Grouping, terms: list[Term], written: list[str | None]) -> bool:
    """Whether the block must count its matches. Without a joint predicate a count costs nothing, so such a
    block also serves queries that read it."""
    cover = grouping.cover
    if cover.block.joint == TRUE or cover.sides[0].constants.has_old_rules:
        return True
    counts = (partial_column(stations, "matches") for stations in cover.sides)
    is_read = any(count in sql for count in counts for sql in filter(None, written))
    return is_read or not terms or any(term.fold is Fold.SUM for term in terms)


def row_flags(grouping: Grouping, columns: list[Reference]) -> Summary:
    """For flags that show which row of a lookup table matched. Raises NotApplicable."""
    terms = _Terms(grouping, side := grouping.side_of(columns), columns)
    try:
        row_matches = terms.row_matches()
    except OverflowError:
        raise NotApplicable("its terms for several rows of a lookup table are too large") from None
    result = RowFlags(side, ("node",), tuple(terms.found))
    return replace(over_partials(grouping, result, columns, {}, row_matches), shares=(*terms.shares,))


class _Terms:
    """Gathers the terms that nodes are to fold."""

    def __init__(self, grouping: Grouping, side: int, columns: list[Reference]) -> None:
        self.found: list[Term] = []
        self.shares: list[Share] = []
        self._cover, self._side, self._stations = grouping.cover, side, grouping.cover.sides[side]
        self._is_joined = needs_lookups(self._stations, columns)  # the base repeats a partial for each row
        self._shows_rows, self._mentions_row = shows_rows(self._stations, columns), False

    def of(self, fold: Fold, shares: Mapping[Rows, _Share]) -> str:
        """As SQL: what one row of the rewritten SELECT has of them."""
        sides, shown = self._cover.sides, dict[int, dict[_Share, list[Rows]]]()
        for rows, (number, condition) in shares.items():
            if self._cover.depends_on_rows:  # the block has tested that for stations with one row
                has_one = conjunction(*(each.has_one_row(side) for side, each in enumerate(sides)))
                condition = conjunction(condition, disjunction(has_one, self._cover.by_rows[rows]))
            own = shown.setdefault(rows[self._side] * self._shows_rows, {})
            own.setdefault(_Share(number, condition), []).append(rows)
        by_row = [self._sum(own) if fold is Fold.SUM else self._end(fold, own) for own in shown.values()]
        if len(set(by_row)) == 1:
            return by_row[0]
        self._mentions_row = True
        return f"CASE {ROW} {' '.join(f'WHEN {row} THEN {each}' for row, each in enumerate(by_row))} END"

    def row_matches(self) -> str | None:
        if not (self._mentions_row or (self._shows_rows and self._cover.depends_on_rows)):
            return None
        return f"{self.of(Fold.SUM, dict.fromkeys(self._cover.by_rows, _Share(None, TRUE)))} > 0"

    def _sum(self, shares: Mapping[_Share, list[Rows]]) -> str:
        weights = {share: weight_of(share.condition, self._cover) for share in shares}
        full, parts = max(weight.hi for weight in weights.values()), []
        for share, weight in weights.items():
            factors = (
                share.number or ALWAYS,
                weight,
                fixed.constant(full // weight.hi),
                self._times(shares[share]),
            )
            parts.append(reduce(fixed.multiply, factors))
        fixed.require_int64(total := self._added(parts))
        rows = [each for own in shares.values() for each in own]
        if total.expr == Constant(full) and not any(share.number for share in shares):
            self.shares.append(Share(-1, 1, tuple(sorted(rows))))
            return partial_column(self._stations, "matches")
        return self._column(Term(Fold.SUM, total.expr), full, total.scale, rows)

    def _times(self, among: list[Rows]) -> Number:
        """How often a match counts for those, in one row of the rewritten SELECT."""
        sides = [
            each for each in enumerate(self._cover.sides) if each[0] != self._side or not self._is_joined
        ]

        def of_all(some: list[Rows]) -> Number:
            each = (stations.times(side, {rows[side] for rows in some}) for side, stations in sides)
            return reduce(fixed.multiply, each, ALWAYS)

        is_a_product = len(among) == prod(len(set(rows)) for rows in zip(*among, strict=True))
        return of_all(among) if is_a_product else self._added([of_all([rows]) for rows in among])

    def _added(self, parts: list[Number]) -> Number:
        """For the base by halves, since a long chain would be nested too deeply."""
        if len(parts) <= 2 or not self._stations.constants.is_for_base:
            return reduce(fixed.add, parts)
        return fixed.add(self._added(parts[: len(parts) // 2]), self._added(parts[len(parts) // 2 :]))

    def _end(self, fold: Fold, shares: Mapping[_Share, list[Rows]]) -> str:
        columns = []
        for (number, condition), rows in shares.items():
            assert number
            weight = weight_of(condition, self._cover)
            if condition != TRUE and number.magnitude * weight.hi >= NO_VALUE:
                raise NotApplicable("a value that can be NULL is too large")
            neutral = Constant((NO_VALUE if fold is Fold.MIN else -NO_VALUE) // weight.hi)
            parts = (number.expr, weight.expr), (opposite(weight).expr, neutral)
            expr = arithmetic(Op.ADD, *(arithmetic(Op.MUL, *factors) for factors in parts))
            columns.append(self._column(Term(fold, expr), weight.hi, number.scale, rows))
        end = "least" if fold is Fold.MIN else "greatest"
        return f"{end}({', '.join(columns)})" if columns[1:] else columns[0]

    def _column(self, term: Term, weight: int, scale: int, rows: list[Rows]) -> str:
        if depth(term.expr) > MAX_DEPTH:
            raise OverflowError
        if term not in self.found:
            self.found.append(term)
        self.shares.append(Share(self.found.index(term), weight * 10**scale, tuple(sorted(rows))))
        column = partial_column(self._stations, f"term_{self.found.index(term)}")
        return column if weight == 1 else f"({column} // {weight})"


def _argument(aggregate: Aggregate, grouping: Grouping) -> dict[Rows, Value]:
    """Raises CannotLower."""
    if aggregate.is_distinct:
        raise CannotLower
    cover, values = grouping.cover, {}
    for rows, sides in each_row(cover.sides).items():
        value = Value(ALWAYS)
        if aggregate.argument is not None:
            value = Lowering(sides, cover.scope.resolve).number(aggregate.argument)
        is_counted = _if_known(value, rows, grouping) == TRUE and isinstance(aggregate.call, exp.Count)
        if not is_counted and any(isinstance(field, Time) for field in fields(value.number.expr)):
            raise CannotLower
        values[rows] = value
    return values


def _if_known(value: Value, rows: Rows, grouping: Grouping) -> Expr:
    """Holds of a match unless it is NULL there. Raises CannotLower if that depends on a reading."""
    block, by_rows = grouping.cover.block, grouping.cover.by_rows
    assured = {
        TRUE,
        *conjuncts(conjunction(block.static, *block.own, block.joint)),
        *conjuncts(by_rows[rows]),
    }
    flags = [each for each in conjuncts(value.known) if each not in assured]
    if flags and grouping.cover.sides[0].constants.has_old_rules:
        raise CannotLower
    for each in flags:
        match each:
            case Operation(Op.FALSE) | Operation(Op.NE, (Static(), Constant(0))):
                pass
            case _:
                raise CannotLower
    return conjunction(*flags)


def _refolded(aggregate: Aggregate, values: Mapping[Rows, Value], terms: _Terms, grouping: Grouping) -> str:
    """The aggregate as SQL over the partials."""
    condition = aggregate.condition
    only = f" FILTER (WHERE {printed(qualified(condition, grouping.cover.scope))})" if condition else ""
    known = {rows: _if_known(value, rows, grouping) for rows, value in values.items()}

    def folded_again(fold: Fold, numbers: Mapping[Rows, Number | None]) -> str:
        return f"{fold.name}({terms.of(fold, {r: _Share(numbers[r], known[r]) for r in values})}){only}"

    count = folded_again(Fold.SUM, dict.fromkeys(values))
    if isinstance(aggregate.call, exp.Count):
        return f"coalesce({count}, 0)"
    scale = max(value.number.scale for value in values.values())
    numbers = {rows: fixed.add(value.number, fixed.constant(0, scale)) for rows, value in values.items()}
    folded = folded_again(_FOLDS[type(aggregate.call)], numbers)
    if set(known.values()) != {TRUE}:
        folded = f"(CASE WHEN {count} > 0 THEN {folded} END)"
    exact = f"CAST({folded} AS DECIMAL(38, 0)) * {Decimal(1).scaleb(-scale):f}"
    if not isinstance(aggregate.call, exp.Avg):
        return exact
    if rounds_the_sum_first(aggregate, next(iter(values.values())), grouping):
        return f"CAST({exact} AS DOUBLE) / {count}"
    return f"{folded} / ({count} * {10**scale})"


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
