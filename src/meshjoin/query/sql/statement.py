"""The shape of a statement: CREATE QUERY name AS select WINDOW ..., before any name is looked up.

The header and the window are not standard SQL, so they are read here, token by token. The SELECT
between them is DuckDB's, and reaches DuckDB as it was written, but for `intervals`. sqlglot's tree of
it serves only to find what can be pushed down, as far as `pushdown.fidelity` trusts it.
"""

import math
import re
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache, lru_cache
from itertools import pairwise
from zoneinfo import ZoneInfo, available_timezones

from sqlglot import exp
from sqlglot.errors import ParseError, SqlglotError, TokenError
from sqlglot.tokens import Token, TokenType

from meshjoin.query.model import QueryError, fold_case
from meshjoin.query.sql.dialect import DIALECT, TOO_DEEP, TooIntricate
from meshjoin.query.sql.intervals import UNITS_MS, in_milliseconds
from meshjoin.query.statements import NAME
from meshjoin.query.windowing import LONGEST_MS, LocalClock, Windowing

MAX_WINDOW_MS = UNITS_MS["DAY"]  # the horizon of a node's log
LEAST_KEPT_PANE_MS = 900_000  # so that a week has hundreds of them, and not tens of thousands

# All are far beyond any query that a radio could carry, and keep the time and stack of every pass small.
MAX_TOKENS = 2_000
MAX_PARENTHESES = 20
MAX_DEPTH = 64  # of the tree, in which a chain of AND, or of OR, is one level
MAX_TABLES = 24

TOO_LONG = "a window may not be longer than 24 hours, or 7 days for totals of one table"
SEASON_MS, TOO_LONG_DERIVED = 200 * MAX_WINDOW_MS, "a window over reports may not be longer than 200 days"
_WINDOW_UNITS = ("SECOND", "MINUTE", "HOUR", "DAY")


@dataclass(frozen=True)
class Statement:
    """`select` is a part of `text`, which is the statement with `intervals` replaced."""

    name: str
    text: str
    select: str
    tree: exp.Query
    windows: Windowing
    size_at: int  # where the text gives their size


def read_statement(
    sql: str,
    binds: Callable[[str], bool] = lambda _: False,
    start_unix_ms: int | None = None,
    is_admitted: bool = False,
    is_derived: bool = False,
) -> Statement:
    """`binds` says whether DuckDB takes a SELECT as it is. For `is_admitted`, see `plan_query`."""
    cursor = _Cursor(sql, is_derived)
    name = cursor.header()
    tokens = cursor.select_tokens()
    tree = _parse(sql, tokens, is_admitted)
    windows, size_at = _read_window(cursor, start_unix_ms)
    cursor.expect_end()
    start, end = tokens[0].start, tokens[-1].end + 1

    def parse_again(text: str) -> exp.Query:
        return _parse(text, [token for token in _tokenize(text) if start <= token.start < end], is_admitted)

    text = in_milliseconds(sql, tokens, parse_again, lambda each: binds(each[start:end]), is_admitted)
    tree = tree if text == sql else parse_again(text)
    return Statement(name, text, text[start:end], tree, windows, size_at)


def read_windows(sql: str, start_unix_ms: int | None) -> Windowing:
    """Those of a statement that has been admitted. Its SELECT is not parsed, so this is quick."""
    cursor = _Cursor(sql, may_be_derived=True)
    cursor.header()
    cursor.select_tokens()
    return _read_window(cursor, start_unix_ms)[0]


def tables_named(sql: str, is_admitted: bool = True) -> set[str]:
    """In lower case, without those that it defines itself."""
    (cursor := _Cursor(sql)).header()
    tree = _parse(sql, cursor.select_tokens(), is_admitted)
    named = {fold_case(table.name) for table in tree.find_all(exp.Table)}
    return named - {fold_case(common.alias) for common in tree.find_all(exp.CTE)}


def read_select(select: str) -> exp.Query:
    """That of a statement which has been read."""
    return _parse(select, _tokenize(select), is_admitted=True)


def _tokenize(sql: str) -> list[Token]:
    if unfit := re.search("[\0\ud800-\udfff]", sql):
        raise QueryError.at(sql, unfit.start(), "this character cannot be part of a query")
    tokenizer = DIALECT.tokenizer()
    try:
        tokens = [token for token in tokenizer.tokenize(sql) if token.token_type != TokenType.HINT]
    except TokenError:
        rest = sql[tokenizer.tokens[-1].end + 1 if tokenizer.tokens else 0 :]
        raise QueryError.at(sql, len(sql) - len(rest.lstrip()), "a quote or comment is not closed") from None
    if len(tokens) > MAX_TOKENS:
        raise QueryError.at(sql, tokens[MAX_TOKENS].start, f"a query may have at most {MAX_TOKENS} tokens")
    for token in tokens:
        token.comments = []  # sqlglot takes directives from comments
    return tokens


def _parse(sql: str, tokens: list[Token], is_admitted: bool) -> exp.Query:
    _check_parentheses(sql, tokens)
    for token, following in () if is_admitted else pairwise(tokens):
        if token.token_type == TokenType.JOIN and _written(sql, following).upper() == "BY":
            raise QueryError.at(
                sql, token.start, "JOIN BY is for testing DuckDB; write LEFT JOIN or the like"
            )
    try:
        tree = DIALECT.Parser(dialect=DIALECT, has_budget=not is_admitted).parse(tokens, sql)[0]
    except TooIntricate as error:
        raise QueryError.at(sql, tokens[0].start, str(error)) from None
    except (SqlglotError, ValueError, TypeError, IndexError, AttributeError) as error:
        # Given arguments that a function does not take, sqlglot may fail with any of these.
        positions = [(e["line"], e["col"]) for e in error.errors] if isinstance(error, ParseError) else []
        token = next((token for token in tokens if (token.line, token.col) in positions), tokens[0])
        raise QueryError.at(sql, token.start, f"syntax error near {_written(sql, token)}") from None
    if not isinstance(tree, exp.Query):
        raise QueryError.at(sql, tokens[0].start, "a query must be a single SELECT")
    if _depth(tree) > MAX_DEPTH:
        raise QueryError.at(sql, tokens[0].start, TOO_DEEP)
    if len(list(tree.find_all(exp.From, exp.Join))) > MAX_TABLES:
        raise QueryError.at(sql, tokens[0].start, f"a query may read at most {MAX_TABLES} tables")
    return tree


def _depth(tree: exp.Expr) -> int:
    depths: dict[int, int] = {}
    for node in tree.walk():
        is_chained = isinstance(node, exp.Connector) and type(node.parent) is type(node)
        depths[id(node)] = depths.get(id(node.parent), 0) + (not is_chained)
    return max(depths.values())


def _check_parentheses(sql: str, tokens: list[Token]) -> None:
    opened: list[int] = []
    for token in tokens:
        if token.token_type == TokenType.L_PAREN:
            opened.append(token.start)
            if len(opened) > MAX_PARENTHESES:
                raise QueryError.at(sql, token.start, f"parentheses may nest at most {MAX_PARENTHESES} deep")
        elif token.token_type == TokenType.R_PAREN:
            if not opened:
                raise QueryError.at(sql, token.start, "this parenthesis closes nothing")
            opened.pop()
    if opened:
        raise QueryError.at(sql, opened[-1], "this parenthesis is never closed")


def _written(sql: str, token: Token) -> str:
    return sql[token.start : token.end + 1][:80]


class _Cursor:
    def __init__(self, sql: str, may_be_derived: bool = False) -> None:
        self._sql = sql
        self._longest = (SEASON_MS, TOO_LONG_DERIVED) if may_be_derived else (LONGEST_MS, TOO_LONG)
        self._tokens = _tokenize(sql)
        self._index = 0

    def word(self, ahead: int = 0) -> str:
        """The next token, or one beyond it, as it is written. At the end it is ""."""
        index = self._index + ahead
        return _written(self._sql, self._tokens[index]) if index < len(self._tokens) else ""

    @property
    def at(self) -> int:
        return self._tokens[self._index].start if self.word() else len(self._sql.rstrip())

    def error(self, problem: str, at: int | None = None) -> QueryError:
        return QueryError.at(self._sql, self.at if at is None else at, problem)

    def accept(self, *words: str) -> bool:
        is_next = all(self.word(ahead).upper() == word for ahead, word in enumerate(words))
        self._index += len(words) * is_next
        return is_next

    def unexpected(self, wanted: str) -> QueryError:
        return self.error(f"expected {wanted}, but found {self.word() or 'the end of the statement'}")

    def expect(self, *words: str) -> str:
        word = self.word().upper()
        if word not in words:
            raise self.unexpected(" or ".join(words))
        self._index += 1
        return word

    def expect_end(self) -> None:
        while self.word() == ";":
            self._index += 1
        if self.word():
            raise self.unexpected("the end of the statement")

    def header(self) -> str:
        """Gives the query's name."""
        for word in ("CREATE", "QUERY"):
            self.expect(word)
        name = self.name()
        self.expect("AS")
        return name

    def name(self) -> str:
        name = self.word().strip('"')
        if not NAME.fullmatch(name) or name.upper() == "AS":
            raise self.unexpected("a query name (up to 64 letters, digits and _, not starting with a digit)")
        self._index += 1
        return name

    def select_tokens(self) -> list[Token]:
        """They end at the statement's own window. SQL's `WINDOW name AS (...)` is part of the SELECT."""
        if self.word().upper() not in ("SELECT", "WITH", "FROM", "("):
            raise self.unexpected("SELECT")
        start = self._index
        while self.word() not in ("", ";"):
            if self.word().upper() == "WINDOW" and self.word(2).upper() != "AS":
                break
            self._index += 1
        return self._tokens[start : self._index]

    def duration_ms(self, least: int = 1) -> int:
        count, unit = self.word(), self.word(1).upper().removesuffix("S")
        if not re.fullmatch("[0-9]{1,12}", count) or int(count) < least:
            raise self.unexpected("a whole number" + " above zero" * least)
        if unit in _WINDOW_UNITS and int(count) * UNITS_MS[unit] > self._longest[0]:
            raise self.error(self._longest[1])
        self._index += 1
        if unit not in _WINDOW_UNITS:
            raise self.unexpected("SECONDS, MINUTES, HOURS or DAYS")
        self._index += 1
        return int(count) * UNITS_MS[unit]

    def zone(self) -> str:
        if not self.word().startswith("'") or (name := self.word()[1:-1].lower()) not in _zone_names():
            raise self.unexpected("a zone's name in quotes, such as 'Europe/London' or 'UTC'")
        self._index += 1
        return _zone_names()[name]


@cache
def _zone_names() -> dict[str, str]:
    """The time zones' names, by lower case. Abbreviations such as CET are left out: some take them to follow
    the clocks, and some do not."""
    return {name.lower(): name for name in available_timezones() if "/" in name or name == "UTC"}


@lru_cache(maxsize=64)
def _clock(zone: str, start_unix_ms: int) -> LocalClock:
    return LocalClock(ZoneInfo(zone), start_unix_ms)


def _read_window(cursor: _Cursor, start_unix_ms: int | None) -> tuple[Windowing, int]:
    if cursor.word().upper() != "WINDOW":
        raise cursor.error("the query has no window; end it with, say, WINDOW TUMBLING (SIZE 30 SECONDS)")
    cursor.expect("WINDOW")
    shape = cursor.expect("TUMBLING", "HOPPING")
    cursor.expect("(")
    cursor.expect("SIZE")
    size_at = cursor.at
    size_ms = advance_ms = cursor.duration_ms()
    if shape == "HOPPING":
        if cursor.word() != ",":
            raise cursor.unexpected("a comma and ADVANCE BY")
        for word in (",", "ADVANCE", "BY"):
            cursor.expect(word)
        advance_ms = cursor.duration_ms()
    windows = _read_position(cursor, size_ms, advance_ms, start_unix_ms)
    if cursor.accept(","):
        raise cursor.error("only OFFSET and then TIME ZONE may follow here")
    cursor.expect(")")
    if windows.outlasts_logs and math.gcd(size_ms, windows.grid.advance_ms) % LEAST_KEPT_PANE_MS:
        problem = "windows of over 24 hours must start and end at whole quarter hours from the mesh's start"
        raise cursor.error(problem, size_at)
    return windows, size_at


def _read_position(cursor: _Cursor, size_ms: int, advance_ms: int, start_unix_ms: int | None) -> Windowing:
    offset_ms, zone, at = 0, None, None
    if cursor.accept(",", "OFFSET"):
        at, offset_ms = cursor.at, cursor.duration_ms(least=0)
        if offset_ms >= advance_ms:
            raise cursor.error("the offset must be less than the time from one window to the next", at)
    if cursor.accept(",", "TIME", "ZONE"):
        at, zone = cursor.at, cursor.zone()
    if zone and start_unix_ms is None:
        raise cursor.error("this mesh has no calendar, so no time zone: give its scenario an origin", at)
    if at is None or start_unix_ms is None:
        return Windowing(size_ms, advance_ms, offset_ms)
    try:
        return Windowing.on_clock(size_ms, advance_ms, offset_ms, _clock(zone or "UTC", start_unix_ms))
    except ValueError as error:
        raise cursor.error(str(error), at) from None
