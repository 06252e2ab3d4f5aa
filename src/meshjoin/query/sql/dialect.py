"""DuckDB's dialect for sqlglot, but with calls kept as they were written.

sqlglot is made for translating, so it turns each call that it knows into a form of its own, and may lose
an argument on the way. Here only the few calls that the rules must understand have such a form. Any other
is a name and its arguments, and is printed as that.

Its parser also backtracks, so its time can double with each JOIN, and it recurses. Both have a budget
here. It is counted and not timed, so a text that was read once is read again, on any machine.
"""

from typing import Any, ClassVar

from sqlglot import ErrorLevel, exp
from sqlglot.dialects.duckdb import DuckDB
from sqlglot.errors import SqlglotError
from sqlglot.parsers.duckdb import DuckDBParser

from meshjoin.query.model import fold_case

_UNDERSTOOD = {"ABS", "AVG", "COUNT", "MAX", "MIN", "SUM", "COLUMNS", "UNNEST"}
_WITH_KEYWORDS = {"CAST", "TRY_CAST", "COLUMNS", "EXTRACT", "OVERLAY", "POSITION", "SUBSTRING", "TRIM"}

STEPS_PER_TOKEN = 12  # an ordinary query takes two or three
SPARE_STEPS = 5_000
MAX_NESTING = 24  # of one expression within another. Each level takes some 25 of Python's 1,000 frames
TOO_DEEP = "the query is nested too deeply"


class TooIntricate(SqlglotError):
    """Not a ParseError, after which the parser would try another way."""


class _AsWritten(DuckDB):
    class Parser(DuckDBParser):
        FUNCTIONS: ClassVar = {k: v for k, v in DuckDBParser.FUNCTIONS.items() if k in _UNDERSTOOD}
        FUNCTION_PARSERS: ClassVar = {
            k: v for k, v in DuckDBParser.FUNCTION_PARSERS.items() if k in _WITH_KEYWORDS
        }
        NO_PAREN_FUNCTION_PARSERS: ClassVar = {
            k: v for k, v in DuckDBParser.NO_PAREN_FUNCTION_PARSERS.items() if k != "IF"
        }

        def __init__(self, *arguments: Any, has_budget: bool = True, **options: Any) -> None:
            super().__init__(*arguments, **options)
            self._has_budget = has_budget
            self._steps = self._nesting = 0

        def _advance(self, times: int = 1) -> None:
            self._steps += 1
            if self._has_budget and self._steps > SPARE_STEPS + STEPS_PER_TOKEN * len(self._tokens):
                raise TooIntricate("the query takes too long to read; give each JOIN an ON, and nest less")
            super()._advance(times)

        def _parse_unary(self) -> exp.Expr | None:
            self._nesting += 1
            try:
                if self._has_budget and self._nesting > MAX_NESTING:
                    raise TooIntricate(TOO_DEEP)
                return super()._parse_unary()
            finally:
                self._nesting -= 1


DIALECT = _AsWritten()


def printed(node: exp.Expr) -> str:
    return node.sql(DIALECT, comments=False, unsupported_level=ErrorLevel.IGNORE)


def call_name(node: exp.Expr | None) -> str:
    """In lower case. Empty for anything but a call that is kept as it was written."""
    return fold_case(node.name) if isinstance(node, exp.Anonymous) else ""
