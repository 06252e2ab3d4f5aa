"""DuckDB's dialect for sqlglot, but with calls kept as they were written.

sqlglot is made for translating, so it turns each call that it knows into a form of its own, and may lose
an argument on the way. Here only the few calls that the rules must understand have such a form. Any other
is a name and its arguments, and is printed as that.
"""

from typing import ClassVar

from sqlglot import ErrorLevel, exp
from sqlglot.dialects.duckdb import DuckDB
from sqlglot.parsers.duckdb import DuckDBParser

from meshjoin.query.model import fold_case

_UNDERSTOOD = {"ABS", "AVG", "COUNT", "MAX", "MIN", "SUM", "COLUMNS", "UNNEST"}
_WITH_KEYWORDS = {"CAST", "TRY_CAST", "COLUMNS", "EXTRACT", "OVERLAY", "POSITION", "SUBSTRING", "TRIM"}


class _AsWritten(DuckDB):
    class Parser(DuckDBParser):
        FUNCTIONS: ClassVar = {k: v for k, v in DuckDBParser.FUNCTIONS.items() if k in _UNDERSTOOD}
        FUNCTION_PARSERS: ClassVar = {
            k: v for k, v in DuckDBParser.FUNCTION_PARSERS.items() if k in _WITH_KEYWORDS
        }
        NO_PAREN_FUNCTION_PARSERS: ClassVar = {
            k: v for k, v in DuckDBParser.NO_PAREN_FUNCTION_PARSERS.items() if k != "IF"
        }


DIALECT = _AsWritten()


def printed(node: exp.Expr) -> str:
    return node.sql(DIALECT, comments=False, unsupported_level=ErrorLevel.IGNORE)


def call_name(node: exp.Expr | None) -> str:
    """In lower case. Empty for anything but a call that is kept as it was written."""
    return fold_case(node.name) if isinstance(node, exp.Anonymous) else ""
