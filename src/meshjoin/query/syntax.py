"""The shape of a statement: CREATE QUERY name AS select WINDOW ..., before any name is looked up.

The header and the window are not standard SQL, so they are read here, token by token. The SELECT
between them goes to `query.dialect`.
"""

import re
from dataclasses import dataclass

from sqlglot import exp
from sqlglot.tokens import Token

from meshjoin.query.dialect import parse_select, tokenize, written
from meshjoin.query.model import QueryError
from meshjoin.query.statements import NAME

MAX_WINDOW_MS = 24 * 3_600_000  # the horizon of a node's log

_UNITS_MS = {"SECONDS": 1000, "MINUTES": 60_000, "SECOND": 1000, "MINUTE": 60_000}


@dataclass(frozen=True)
class Syntax:
    name: str
    select: exp.Select
    size_ms: int
    advance_ms: int


def read_syntax(sql: str) -> Syntax:
    cursor = _Cursor(sql)
    cursor.expect("CREATE")
    cursor.expect("QUERY")
    name = cursor.name()
    cursor.expect("AS")
    select = parse_select(sql, cursor.select_tokens())
    size_ms, advance_ms = _read_window(cursor)
    cursor.expect_end()
    return Syntax(name, select, size_ms, advance_ms)


class _Cursor:
    def __init__(self, sql: str) -> None:
        self._sql = sql
        self._tokens = tokenize(sql)
        self._index = 0

    def word(self) -> str:
        """The next token as it is written, or "" at the end."""
        return written(self._sql, self._tokens[self._index]) if self._index < len(self._tokens) else ""

    def error(self, problem: str) -> QueryError:
        start = self._tokens[self._index].start if self.word() else len(self._sql.rstrip())
        return QueryError.at(self._sql, start, problem)

    def unexpected(self, wanted: str) -> QueryError:
        return self.error(f"expected {wanted}, but found {self.word() or 'the end of the statement'}")

    def expect(self, *words: str) -> str:
        word = self.word().upper()
        if word not in words:
            raise self.unexpected(" or ".join(words[:2]))
        self._index += 1
        return word

    def expect_end(self) -> None:
        while self.word() == ";":
            self._index += 1
        if self.word():
            raise self.unexpected("the end of the statement")

    def name(self) -> str:
        name = self.word().strip('"')
        if not NAME.fullmatch(name) or name.upper() == "AS":
            raise self.unexpected("a query name (up to 64 letters, digits and _, not starting with a digit)")
        self._index += 1
        return name

    def select_tokens(self) -> list[Token]:
        start = self._index
        self.expect("SELECT")
        while self.word().upper() not in ("", ";", "WINDOW"):
            self._index += 1
        return self._tokens[start : self._index]

    def duration_ms(self) -> int:
        count = self.word()
        if not re.fullmatch("[0-9]{1,12}", count) or int(count) == 0:
            raise self.unexpected("a whole number above zero")
        too_long = self.error(f"a window may not be longer than {MAX_WINDOW_MS // 3_600_000} hours")
        self._index += 1
        duration_ms = int(count) * _UNITS_MS[self.expect(*_UNITS_MS)]
        if duration_ms > MAX_WINDOW_MS:
            raise too_long
        return duration_ms


def _read_window(cursor: _Cursor) -> tuple[int, int]:
    if cursor.word().upper() != "WINDOW":
        raise cursor.error("the query has no window; end it with, say, WINDOW TUMBLING (SIZE 30 SECONDS)")
    cursor.expect("WINDOW")
    shape = cursor.expect("TUMBLING", "HOPPING")
    cursor.expect("(")
    cursor.expect("SIZE")
    size_ms = advance_ms = cursor.duration_ms()
    if shape == "HOPPING":
        if cursor.word() != ",":
            raise cursor.unexpected("a comma and ADVANCE BY")
        for word in (",", "ADVANCE", "BY"):
            cursor.expect(word)
        advance_ms = cursor.duration_ms()
    cursor.expect(")")
    return size_ms, advance_ms
