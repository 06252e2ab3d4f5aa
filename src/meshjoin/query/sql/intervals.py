"""Lets an INTERVAL stand beside `ts`, which is a number of milliseconds.

DuckDB can neither add an interval to a number nor compare the two. So where `ts` and an interval meet
in one sum or comparison, the interval's text is replaced by its milliseconds. That gives a meaning only
to what had none: an interval beside a timestamp, as in `epoch_ms(ts) + INTERVAL 1 HOUR`, is left alone.
A name does not tell a type, so DuckDB is asked whether each interval has a meaning as it is.
"""

import re
from collections.abc import Callable, Sequence
from decimal import Decimal

from sqlglot import exp
from sqlglot.tokens import Token, TokenType

from meshjoin.query.model import QueryError, fold_case
from meshjoin.query.sql.dialect import call_name

UNITS_MS = {"MILLISECOND": 1, "SECOND": 1000, "MINUTE": 60_000, "HOUR": 3_600_000, "DAY": 86_400_000}

MOST_BESIDE_TS = 40  # DuckDB is asked about each

_LITERAL = re.compile(
    rf"INTERVAL\s*(?:(?P<bare>[0-9]+)|'\s*(?P<quoted>-?[0-9]+)\s*'|'\s*(?P<inner>-?[0-9]+(\.[0-9]+)?))"
    rf"\s*(?P<unit>{'|'.join(UNITS_MS)})S?(?(inner)\s*'|\b)",
    re.IGNORECASE,
)
_ARITHMETIC = (exp.Paren, exp.Add, exp.Sub, exp.Neg)
# Through these, a number of milliseconds stays one, or is compared with one.
_TRANSPARENT = (
    *(exp.Paren, exp.Add, exp.Sub, exp.Neg, exp.Abs, exp.Min, exp.Max, exp.Window),
    *(exp.LT, exp.LTE, exp.GT, exp.GTE, exp.EQ, exp.NEQ, exp.Between),
)


def in_milliseconds(
    sql: str,
    tokens: list[Token],
    parse: Callable[[str], exp.Expr],
    binds: Callable[[str], bool],
    is_admitted: bool,
) -> str:
    """The statement with those intervals replaced. Each is padded to its old length, so no place moves.

    sqlglot records the place of a number but not of an interval, so all are first replaced on trial.
    DuckDB binds any `=`, and fails only when that is run, so it is asked with `<` in the place of that.
    """
    starts = (token.start for token in tokens if token.token_type == TokenType.INTERVAL)
    literals = [literal for start in starts if (literal := _LITERAL.match(sql, start))]
    if not literals:
        return sql
    numbers = [
        number for number in parse(_replaced(sql, literals)).find_all(exp.Literal) if _is_beside_ts(number)
    ]
    chosen, asked = _among(literals, numbers), _with_less_than(sql, tokens, numbers)
    if len(chosen) > MOST_BESIDE_TS and not is_admitted:
        raise QueryError.at(
            sql, chosen[-1].start(), f"at most {MOST_BESIDE_TS} intervals may stand beside ts"
        )
    if not chosen or binds(asked):
        return sql
    for literal in list(chosen):
        if binds(_replaced(asked, others := [each for each in chosen if each is not literal])):
            chosen = others
    return _replaced(sql, chosen)


def _among(literals: list[re.Match[str]], numbers: Sequence[exp.Expr]) -> list[re.Match[str]]:
    positions = [number.meta.get("start", -1) for number in numbers]
    return [each for each in literals if any(each.start() <= at < each.end() for at in positions)]


def _with_less_than(sql: str, tokens: list[Token], numbers: Sequence[exp.Expr]) -> str:
    """For each `=` or `<>` of which one of these is a side, alone or with other numbers."""
    signs = [token for token in tokens if token.token_type in (TokenType.EQ, TokenType.NEQ)]
    for number in numbers:
        test = number.find_ancestor(exp.EQ, exp.NEQ)
        for side in test.iter_expressions() if test else ():
            parts = list(side.walk())
            is_plain = all(part.is_number or isinstance(part, _ARITHMETIC) for part in parts)
            if is_plain and any(part is number for part in parts):
                after = sum(sign.start < number.meta.get("start", -1) for sign in signs)
                for sign in signs[after : after + 1] if side.arg_key == "this" else signs[:after][-1:]:
                    sql = sql[: sign.start] + "<".ljust(len(sign.text)) + sql[sign.end + 1 :]
    return sql


def _replaced(sql: str, literals: list[re.Match[str]]) -> str:
    for literal in reversed(literals):
        count = Decimal(literal["bare"] or literal["quoted"] or literal["inner"])
        number = f"({(count * UNITS_MS[literal['unit'].upper()]).normalize():f})"
        padding = re.sub(r"[^\n]", " ", literal[0][len(number) :])
        sql = sql[: literal.start()] + number + padding + sql[literal.end() :]
    return sql


def _is_beside_ts(top: exp.Expr) -> bool:
    """A window's value is its function's. Only a bound of its frame is measured along its ORDER BY."""
    while top.parent and _is_transparent(top.parent) and not _shapes_a_window(top):
        top = top.parent
    if isinstance(frame := top.parent, exp.WindowSpec) and frame.parent:
        return any(_reaches_ts(key.this) for key in _keys_of(frame.parent))
    return _reaches_ts(top)


def _keys_of(window: exp.Expr) -> list[exp.Expr]:
    return order.expressions if (order := window.args.get("order")) else []


def _reaches_ts(node: exp.Expr) -> bool:
    if not _is_transparent(node):
        return isinstance(node, exp.Column) and fold_case(node.name) in ("ts", "window_start", "window_end")
    return any(_reaches_ts(part) for part in node.iter_expressions() if not _shapes_a_window(part))


def _shapes_a_window(part: exp.Expr) -> bool:
    return isinstance(part.parent, exp.Window) and part.arg_key != "this"


def _is_transparent(node: exp.Expr) -> bool:
    return isinstance(node, _TRANSPARENT) or call_name(node) in ("lag", "lead", "first_value", "last_value")
