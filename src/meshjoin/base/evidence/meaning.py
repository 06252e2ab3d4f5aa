"""What a block's code means for one station, or one pair of them, whatever form it was compiled to.

The form depends on all the stations: a threshold is a constant while they share it and a column otherwise,
and its scale is that of the one with the most decimals. So to compare two blocks, each station's static
values are put in, and the rest is brought to a normal form:

    a number       a polynomial in the measured values, with whole coefficients. A weight is 0 or 1 in it,
                   by its comparison
    a comparison   such a polynomial against 0, in lowest terms
    AND, OR        a set of operands, none of which is always true or always false

Equal normal forms agree on every reading. Unequal ones may agree too, which only costs evidence.
"""

from collections import Counter
from collections.abc import Callable, Hashable, Mapping, Sequence
from dataclasses import replace
from fractions import Fraction
from itertools import product
from math import gcd
from typing import TypeVar

import numpy as np

from meshjoin.digest import EXACT
from meshjoin.query.algebra import arithmetic, fields
from meshjoin.query.code import Op
from meshjoin.query.join import Join
from meshjoin.query.logical import NO_VALUE, Flags, Fold, RowFlags, Term, Totals
from meshjoin.query.model import Constant, Expr, Measured, Operation, Static
from meshjoin.query.uses import uses_of

T = TypeVar("T")

Code = tuple[Join, Expr]
Ends = Sequence[np.ndarray]
"""The left and the right station of each of some pairs."""
Comparison = Callable[[Code, Code, Ends], np.ndarray]
Conversion = tuple[tuple[int, Fraction], ...]
"""For each term of one block: the place of another's, or -1 for its count, and the factor between them."""

MOST_MONOMIALS = 64  # a longer product is not multiplied out, or nested ones would take exponential time

_Monomial = frozenset[tuple[Hashable, int]]  # each factor, with its power
_Polynomial = dict[_Monomial, int]
_Statics = Mapping[Static, int]
_ONE: _Monomial = frozenset()
_IF = "IF"  # marks a factor that is 1 where a comparison holds, and else 0
_LEAST_NEUTRAL = 2**50  # what a weight makes of NO_VALUE is a multiple of this


def agree(one: Code, other: Code, ends: Ends) -> np.ndarray:
    """A mask of the pairs for which the two predicates hold of the same readings."""

    def compare(ones: _Statics, others: _Statics) -> bool:
        return condition(one[1], ones) == condition(other[1], others)

    return np.array(_by_pair(one, other, ends, compare, True), bool)


def implied(one: Code, other: Code, ends: Ends) -> np.ndarray:
    """A mask of the pairs for which the other code is the same or only adds conditions, so that whatever
    fails the one fails it too."""

    def compare(ones: _Statics, others: _Statics) -> bool:
        return _conjuncts(condition(one[1], ones)) <= _conjuncts(condition(other[1], others))

    return np.array(_by_pair(one, other, ends, compare, True), bool)


def _conjuncts(form: Hashable) -> frozenset[Hashable]:
    return form[1] if isinstance(form, tuple) and form[0] == Op.AND.name else frozenset({form} - {True})


def conversions(old: Join, new: Join, ends: Ends) -> list[Conversion | None]:
    """By pair: how the new block's terms follow from the old one's, if they all do."""
    columns = []
    for position, term in enumerate(terms_of(new)):
        found: list[tuple[int, Fraction] | None] = [None] * len(ends[0])
        for at, known in sorted(_terms_and_count(old), key=lambda each: each[0] != position):
            if known.fold == term.fold and None in found:
                factors = _factors((old, known.expr), (new, term.expr), ends)
                found = [each or ((at, by) if by else None) for each, by in zip(found, factors, strict=True)]
        columns.append(found)
    if not columns:
        return [()] * len(ends[0])
    return [None if None in each else each for each in zip(*columns, strict=True)]


def common_conversion(old: Join, new: Join, ends: Ends) -> Conversion | None:
    """One that holds for all the pairs, and so for their sums."""
    found = []
    for term in terms_of(new):
        known = ((at, each.expr) for at, each in _terms_and_count(old) if each.fold == term.fold)
        ways = ((at, by) for at, expr in known if (by := _common_factor((old, expr), (new, term.expr), ends)))
        if not (way := next(ways, None)):
            return None
        found.append(way)
    return tuple(found)


def _common_factor(old: Code, new: Code, ends: Ends) -> Fraction | None:
    """A pair whose term is always 0, or NULL, seems to have the factor 1, but any will do for it."""
    by, *others = set(_factors(old, new, ends)) - {Fraction(1)} or {Fraction(1)}
    if others or not by:
        return None
    scaled = (
        (join, Operation(Op.MUL, (expr, Constant(times))))
        for (join, expr), times in ((old, by.numerator), (new, by.denominator))
    )
    return by if by == 1 or set(_factors(next(scaled), next(scaled), ends, by)) == {1} else None


def converted(row: tuple[int, ...], conversion: Conversion) -> tuple[int, ...]:
    """A count and its terms, or nothing. Terms are whole for every reading, so no fraction is left."""
    terms = ((row[1 + at], factor) for at, factor in conversion)
    return row and (row[0], *(term if abs(term) == NO_VALUE else int(term * by) for term, by in terms))


def terms_of(join: Join) -> tuple[Term, ...]:
    return join.block.result.terms if isinstance(join.block.result, Totals) else ()


def _terms_and_count(join: Join) -> list[tuple[int, Term]]:
    return [*enumerate(terms_of(join)), (-1, Term(Fold.SUM, Constant(1)))]


def uses_at(join: Join, side: int, index: int) -> tuple[int, ...]:
    """What that station's digests must have. With its own values put in, that may be less than all do."""

    def put_in(expr: Expr) -> Expr:
        match expr:
            case Static() if expr.side == side:
                return Constant(int(join.static_array(expr.name)[index]))
            case Operation(Op.ADD | Op.SUB | Op.MUL as op, (a, b)):
                a, b = put_in(a), put_in(b)
                return Constant(0) if op is Op.MUL and Constant(0) in (a, b) else arithmetic(op, a, b)
            case Operation(op, operands):
                return Operation(op, tuple(map(put_in, operands)))
        return expr

    block, result = replace(join.block, joint=put_in(join.block.joint)), join.block.result
    terms, columns = tuple(Term(t.fold, put_in(t.expr)) for t in terms_of(join)), len(join.uses[side])
    if isinstance(result, RowFlags):
        read = {field for term in terms for field in fields(term.expr)}
        uses = enumerate(uses_of(replace(block, result=Flags(result.side)), side, columns))
        return tuple(EXACT if Measured(side, column) in read else use for column, use in uses)
    if isinstance(result, Totals):
        block = replace(block, result=replace(result, terms=terms))
    return uses_of(block, side, columns)


def spelt_out(code: Code, index: int, is_predicate: bool) -> str:
    """Its normal form at that station, as a text that is the same in every process."""
    join, expr = code
    statics = {field: int(join.static_array(field.name)[index]) for field in _static_fields(expr)}
    return _spelt(condition(expr, statics) if is_predicate else frozenset(_number(expr, statics).items()))


def condition(expr: Expr, statics: _Statics) -> Hashable:
    assert isinstance(expr, Operation)
    if expr.op in (Op.TRUE, Op.FALSE):
        return expr.op is Op.TRUE
    if expr.op not in (Op.AND, Op.OR):
        return _comparison(expr.op, _number(Operation(Op.SUB, expr.operands), statics))
    decisive, parts = expr.op is Op.OR, set[Hashable]()
    for part in (condition(operand, statics) for operand in expr.operands):
        parts |= part[1] if isinstance(part, tuple) and part[0] == expr.op.name else {part}
    parts.discard(not decisive)
    if decisive in parts:
        return decisive
    return (expr.op.name, frozenset(parts)) if len(parts) > 1 else next(iter(parts), not decisive)


def _comparison(op: Op, difference: _Polynomial) -> Hashable:
    """All values are whole, so `d < 0` is `d + 1 <= 0`, and the constant can be rounded."""
    constant, divisor = difference.pop(_ONE, 0) + (op is Op.LT), gcd(*difference.values())
    if op in (Op.LT, Op.LE):
        if not divisor:
            return constant <= 0
        return Op.LE.name, frozenset((m, c // divisor) for m, c in difference.items()), -constant // divisor
    if not divisor or constant % divisor:
        return (not divisor and not constant) == (op is Op.EQ)
    whole = {**difference, _ONE: constant}.items()
    return op.name, frozenset(frozenset((m, c // by) for m, c in whole) for by in (divisor, -divisor))


def _number(expr: Expr, statics: _Statics) -> _Polynomial:
    total = Counter[_Monomial]()
    match expr:
        case Constant(value):
            total[_ONE] = value
        case Static():
            total[_ONE] = statics[expr]
        case Operation(Op.SUB, (Operation(Op.ABS, (a,)), Operation(Op.ABS, (b,))), is_step=True):
            total = _between_sizes(_number(a, statics), _number(b, statics))
        case Operation(Op.ADD | Op.SUB as op, (a, b)):
            total.update(_number(a, statics))
            (total.update if op is Op.ADD else total.subtract)(_number(b, statics))
        case Operation(Op.MUL, (a, b)):
            factors = [_number(a, statics), _number(b, statics)]
            if len(factors[0]) * len(factors[1]) > MOST_MONOMIALS:
                factors = [{_alone(frozenset(each.items())): 1} for each in factors]
            for (one, times), (other, by) in product(*(each.items() for each in factors)):
                total[frozenset((Counter(dict(one)) + Counter(dict(other))).items())] += times * by
        case Operation(Op.ABS, (a,)):
            total = _size(_number(a, statics))
        case Operation():
            raise TypeError(f"not a number: {expr}")
        case _:
            total[_alone(expr)] = 1
    return {monomial: times for monomial, times in total.items() if times}


def _size(inner: _Polynomial) -> Counter[_Monomial]:
    divisor = gcd(*inner.values())
    signed = (frozenset((m, c // by) for m, c in inner.items()) for by in (divisor, -divisor))
    return Counter({_alone((Op.ABS.name, frozenset(signed))) if inner.keys() - {_ONE} else _ONE: divisor})


def _between_sizes(one: _Polynomial, other: _Polynomial) -> Counter[_Monomial]:
    """`|d| - |d - 1|` is 1 if d > 0, and else -1, whatever the scale of d."""
    if {_ONE: 0, **other} != {**one, _ONE: one.get(_ONE, 0) - 1}:
        (total := _size(one)).subtract(_size(other))
        return total
    holds = _comparison(Op.LT, {monomial: -times for monomial, times in one.items()})
    return Counter({_ONE: 2 * holds - 1} if isinstance(holds, bool) else {_ONE: -1, _alone((_IF, holds)): 2})


def _alone(factor: Hashable) -> _Monomial:
    return frozenset([(factor, 1)])


def _split(term: _Polynomial) -> tuple[_Polynomial, _Polynomial]:
    """What it is where its weight is 0, if that is NO_VALUE, and the rest."""
    neutral = {
        m: big for m, c in term.items() if (big := round(Fraction(c, _LEAST_NEUTRAL)) * _LEAST_NEUTRAL)
    }
    factors = [factor for monomial in neutral for factor, _ in monomial]
    if not (factors and all(type(each) is tuple and each[0] == _IF for each in factors)):
        return {}, term
    return neutral, {m: rest for m, c in term.items() if (rest := c - neutral.get(m, 0))}


def _factors(old: Code, new: Code, ends: Ends, scaled_by: Fraction = Fraction(1)) -> list[Fraction | None]:
    """By pair. Only a positive one keeps the least of several values the least.

    NO_VALUE is the same in both, unless the old one has been `scaled_by` something."""

    def compare(olds: _Statics, news: _Statics) -> Fraction | None:
        before, after = _number(old[1], olds), _number(new[1], news)
        if all(abs(each.get(_ONE, 0)) >= NO_VALUE and len(each) == 1 for each in (before, after)):
            return Fraction(1)
        (was_neutral, before), (neutral, after) = _split(before), _split(after)
        if before.keys() != after.keys() or was_neutral != {m: c * scaled_by for m, c in neutral.items()}:
            return None
        factor, *others = {Fraction(after[each], before[each]) for each in before} or {Fraction(1)}
        is_null = any(abs(each.get(_ONE, 0)) >= NO_VALUE for each in (before, after))
        return factor if factor > 0 and not (others or is_null) else None

    return _by_pair(old, new, ends, compare, Fraction(1))


def _by_pair(
    one: Code, other: Code, ends: Ends, compare: Callable[[_Statics, _Statics], T], same: T
) -> list[T]:
    """There may be a million. Most have the very same code and values in both, or those of another pair."""
    names = [_static_fields(expr) for _, expr in (one, other)]
    values = [
        np.array([join.static_array(f.name)[ends[f.side]] for f in own], int)
        .reshape(len(own), len(ends[0]))
        .T
        for (join, _), own in zip((one, other), names, strict=True)
    ]
    found = [same] * len(ends[0])
    differing = np.flatnonzero((values[0] != values[1]).any(axis=1) if one[1] == other[1] else ends[0] >= 0)
    results: dict[tuple, T] = {}
    for at, ones, others in zip(
        differing.tolist(), *(each[differing].tolist() for each in values), strict=True
    ):
        if (key := (*ones, *others)) not in results:
            results[key] = compare(
                dict(zip(names[0], ones, strict=True)), dict(zip(names[1], others, strict=True))
            )
        found[at] = results[key]
    return found


def _static_fields(expr: Expr) -> list[Static]:
    return sorted({each for each in fields(expr) if isinstance(each, Static)}, key=lambda f: (f.name, f.side))


def _spelt(form: object) -> str:
    if isinstance(form, frozenset):
        return f"{{{' '.join(sorted(map(_spelt, form)))}}}"
    return f"({' '.join(map(_spelt, form))})" if isinstance(form, tuple) else repr(form)
