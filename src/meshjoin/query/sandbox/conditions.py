"""What a WHERE or a HAVING says of one value at a time, so as to show that no row meets two of them.

A *subject* is an expression that is compared with constants, the sign of the difference between two
expressions, or any other condition, as 0 or 1. Whatever is not understood may hold.
"""

import operator
import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from decimal import Decimal
from itertools import pairwise

from meshjoin.query.sandbox.tree import Node, constant_of, shape_of, walk

Value = str | Decimal | None

_COMPARISONS = {
    "COMPARE_EQUAL": operator.eq,
    "COMPARE_NOTEQUAL": operator.ne,
    "COMPARE_LESSTHAN": operator.lt,
    "COMPARE_LESSTHANOREQUALTO": operator.le,
    "COMPARE_GREATERTHAN": operator.gt,
    "COMPARE_GREATERTHANOREQUALTO": operator.ge,
}
_ZERO = Decimal(0)


@dataclass(frozen=True)
class _Test:
    """Of one subject. It can change its outcome only at its constants."""

    subject: str
    expressions: list[Node]
    constants: frozenset[Value]
    passes: Callable[[Value], bool]


class Condition:
    """True only where all, or any, of its parts are. With none, it is always true."""

    def __init__(self, node: Node | None, is_negated: bool = False) -> None:
        self._combine, self._parts = all, list[Condition | _Test]()
        match node:
            case {"type": "OPERATOR_NOT", "children": [inner]}:
                self._parts = [Condition(inner, not is_negated)]
            case {"class": "CONJUNCTION", "type": kind, "children": parts}:
                self._combine = all if (kind == "CONJUNCTION_AND") != is_negated else any
                self._parts = [Condition(part, is_negated) for part in parts]
            case {"class": "BETWEEN", "input": value, "lower": lower, "upper": upper}:
                self._combine = any if is_negated else all
                ends = (operator.ge, lower), (operator.le, upper)
                self._parts = [_comparison(op, value, end, is_negated) for op, end in ends]
            case dict() if all(part.get("class") != "COLLATE" for part in walk(node)):
                self._parts = [_test(node, is_negated)]

    def allows(self, expression: Node, value: Value) -> bool:
        """Whether a row in which that expression has that value may meet it."""
        return self._allows(_subject(expression), value)

    def conflicts_with(self, other: "Condition") -> Iterator[list[Node]]:
        """The expressions of each subject that has no value which both allow."""
        tests = [*self._tests(), *other._tests()]
        for subject, expressions in {test.subject: test.expressions for test in tests}.items():
            constants = {each for test in tests if test.subject == subject for each in test.constants}
            if not any(self._allows(subject, v) and other._allows(subject, v) for v in _around(constants)):
                yield expressions

    def _allows(self, subject: str, value: Value) -> bool:
        return self._combine(
            part._allows(subject, value)
            if isinstance(part, Condition)
            else part.subject != subject or part.passes(value)
            for part in self._parts
        )

    def _tests(self) -> Iterator[_Test]:
        for part in self._parts:
            yield from part._tests() if isinstance(part, Condition) else [part]


def _test(node: Node, is_negated: bool) -> _Test:
    match node:
        case {"type": "OPERATOR_IS_NULL" | "OPERATOR_IS_NOT_NULL" as kind, "children": [value]}:
            wants_null = (kind == "OPERATOR_IS_NULL") != is_negated
            return _Test(_subject(value), [value], frozenset(), lambda each: (each is None) == wants_null)
        case {"type": "COMPARE_IN", "children": [value, *listed]} if test := _among(
            value, listed, is_negated
        ):
            return test
        case {"type": kind, "left": left, "right": right} if kind in _COMPARISONS:
            return _comparison(_COMPARISONS[kind], left, right, is_negated)
    return _of_numbers([node], _ZERO, lambda each: bool(each) != is_negated)


def _comparison(op: Callable[[Decimal, Decimal], bool], left: Node, right: Node, is_negated: bool) -> _Test:
    for value, other, sign in (left, right, 1), (right, left, -1):
        if op in (operator.eq, operator.ne) and (
            test := _among(value, [other], is_negated == (op is operator.eq))
        ):
            return test
        if isinstance(limit := constant_of(other), Decimal):
            return _of_numbers([value], limit, _by_sign(op, sign, is_negated))
    pair = sorted((left, right), key=_subject)
    return _of_numbers(pair, _ZERO, _by_sign(op, 1 if pair[0] is left else -1, is_negated))


def _by_sign(
    op: Callable[[Decimal, Decimal], bool], sign: int, is_negated: bool
) -> Callable[[Decimal], bool]:
    return lambda excess: op(sign * excess, _ZERO) != is_negated


def _of_numbers(expressions: list[Node], limit: Decimal, passes: Callable[[Decimal], bool]) -> _Test:
    """`passes` is given the excess over the limit."""
    return _Test(
        _subject(*expressions),
        expressions,
        frozenset([limit]),
        lambda each: each is not None and (isinstance(each, str) or passes(each - limit)),
    )


def _among(value: Node, listed: list[Node], is_negated: bool) -> _Test | None:
    """None unless all are numbers, or all are words. Text such as '01' may stand for a number."""
    found = list(map(constant_of, listed))
    words = {each for each in found if isinstance(each, str) and re.match(r"[^\W\d]", each)}
    numbers = {each for each in found if isinstance(each, Decimal)}
    constants = frozenset[Value](words) or frozenset[Value](numbers)
    if not all(type(each) is not bool and each in constants for each in found):
        return None
    kind = str if words else Decimal
    return _Test(
        _subject(value),
        [value],
        constants,
        lambda each: each is not None and (not isinstance(each, kind) or (each in constants) != is_negated),
    )


def _around(constants: set[Value]) -> list[Value]:
    """A value for each way in which tests against them can come out."""
    numbers = sorted(each for each in constants if isinstance(each, Decimal))
    if not numbers:
        return [None, *constants, ""]
    between = [(one + other) / 2 for one, other in pairwise(numbers)]
    return [None, numbers[0] - 1, numbers[-1] + 1, *constants, *between]


def _subject(*expressions: Node) -> str:
    return repr(shape_of(list(expressions)))
