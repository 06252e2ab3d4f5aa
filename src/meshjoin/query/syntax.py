"""The shape of a statement: CREATE QUERY name AS select WINDOW ..., before any name is looked up.

The header and the window are read here from sqlglot's tokens, and sqlglot parses the SELECT between.
It knows far more SQL than the engine runs, and a clause that was parsed but ignored would give wrong
answers. So tokens, node types and their arguments are all checked against lists of what is allowed.
"""

import re
from dataclasses import dataclass

from sqlglot import exp
from sqlglot.errors import ParseError, TokenError
from sqlglot.parser import Parser
from sqlglot.tokens import Token, Tokenizer, TokenType

from meshjoin.query.model import QueryError, suggestion
from meshjoin.query.statements import NAME

# Both are far beyond any query that a radio could carry, and keep the parser's time and stack small.
MAX_TOKENS = 2_000
MAX_PARENTHESES = 20
MAX_WINDOW_MS = 24 * 3_600_000  # the horizon of a node's log

_UNITS_MS = {"SECONDS": 1000, "MINUTES": 60_000, "SECOND": 1000, "MINUTE": 60_000}
_FUNCTIONS = ["abs", "ST_DWithin"]
_SYMBOLS = {"(", ")", ",", ".", "+", "-", "*", "<", "<=", ">", ">=", "=", "==", "<>", "!="}
_WORDS_BEFORE_PARENTHESIS = {"SELECT", "DISTINCT", "ON", "WHERE", "AND", "OR", "NOT", "IN", "BETWEEN"}
_QUOTED = (TokenType.STRING, TokenType.IDENTIFIER)
_NUMBER = re.compile(r"[0-9]{1,38}(\.[0-9]{0,38})?(?![\w.])")

_BINARY = (exp.Add, exp.Sub, exp.Mul, exp.LT, exp.LTE, exp.GT, exp.GTE, exp.EQ, exp.NEQ, exp.And, exp.Or)
_UNARY = (exp.From, exp.Where, exp.TableAlias, exp.Paren, exp.Neg, exp.Abs, exp.Not, exp.Boolean)
_ALLOWED: dict[type, set[str]] = {
    exp.Select: {"expressions", "distinct", "from_", "joins", "where"},
    exp.Distinct: set(),
    exp.Join: {"this", "on", "kind"},
    exp.Table: {"this", "alias"},
    exp.Alias: {"this", "alias"},
    exp.Column: {"this", "table"},
    exp.Identifier: {"this", "quoted"},
    exp.Literal: {"this", "is_string"},
    exp.Between: {"this", "low", "high"},
    exp.In: {"this", "expressions"},
    exp.Anonymous: {"this", "expressions"},
    **{node_type: {"this", "expression"} for node_type in _BINARY},
    **{node_type: {"this"} for node_type in _UNARY},
}
_REFUSALS = {
    "star": "* is not supported; name the columns",
    "side": "only inner joins are supported",
    "group": "GROUP BY is not supported",
    "order": "ORDER BY is not supported",
    "query": "subqueries are not supported",
}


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
    select = _parse_select(sql, cursor.select_tokens())
    size_ms, advance_ms = _read_window(cursor)
    cursor.expect_end()
    return Syntax(name, select, size_ms, advance_ms)


def error_at(sql: str, node: exp.Expr, problem: str) -> QueryError:
    """Points at a node's first name or literal, as sqlglot records the places of no others."""
    starts = [part.meta["start"] for part in node.walk() if "start" in part.meta]
    if not starts and node.parent:
        return error_at(sql, node.parent, problem)
    return QueryError.at(sql, min(starts, default=0), problem)


class _Cursor:
    def __init__(self, sql: str) -> None:
        self._sql = sql
        self._tokens = _tokenize(sql)
        self._index = 0

    def word(self) -> str:
        """The next token as it is written, or "" at the end."""
        return _written(self._sql, self._tokens[self._index]) if self._index < len(self._tokens) else ""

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


def _written(sql: str, token: Token) -> str:
    return sql[token.start : token.end + 1][:80]


def _tokenize(sql: str) -> list[Token]:
    tokenizer = Tokenizer()
    try:
        tokens = [token for token in tokenizer.tokenize(sql) if token.token_type != TokenType.HINT]
    except TokenError:
        rest = sql[tokenizer.tokens[-1].end + 1 if tokenizer.tokens else 0 :]
        raise QueryError.at(sql, len(sql) - len(rest.lstrip()), "a quote or comment is not closed") from None
    if len(tokens) > MAX_TOKENS:
        raise QueryError.at(sql, tokens[MAX_TOKENS].start, f"a query may have at most {MAX_TOKENS} tokens")
    for token in tokens:
        token.comments = []  # sqlglot takes directives from comments
        if token.token_type in Parser.TYPE_TOKENS:
            token.token_type = TokenType.VAR  # there are no casts, so `date` is just a name
    return tokens


def _parse_select(sql: str, tokens: list[Token]) -> exp.Select:
    for token, following in zip(tokens, [*tokens[1:], None], strict=True):
        if problem := _token_problem(sql, token, following):
            raise QueryError.at(sql, token.start, problem)
    _check_parentheses(sql, tokens)
    try:
        select = Parser().parse(tokens, sql)[0]
    except ParseError as error:
        place = next(((e["line"], e["col"]) for e in error.errors), None)
        token = next((t for t in tokens if (t.line, t.col) == place), tokens[0])
        raise QueryError.at(sql, token.start, f"syntax error near {_written(sql, token)}") from None
    if not isinstance(select, exp.Select):
        raise QueryError.at(sql, tokens[0].start, "a query must be a single SELECT")
    for node in select.walk():
        _check_node(sql, node)
    return select


def _token_problem(sql: str, token: Token, following: Token | None) -> str | None:
    text = _written(sql, token)
    if token.token_type in _QUOTED or text in _SYMBOLS:
        return None
    if token.token_type == TokenType.NUMBER:
        return None if _NUMBER.match(sql, token.start) else "write a number as plain digits, such as 12.5"
    if not re.fullmatch(r"[\w\s]+", text):
        return f"{text} is not supported; the operators are + - * = <> < <= > >="
    if following is None or following.token_type != TokenType.L_PAREN:
        return None
    if text.upper() in _WORDS_BEFORE_PARENTHESIS or text.lower() in map(str.lower, _FUNCTIONS):
        return None
    if text.upper() in ("FROM", "JOIN", "USING"):
        return f"{text} (...) is not supported; write FROM table JOIN table ON condition"
    return f"there is no function {text}{suggestion(text, _FUNCTIONS)}"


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


def _check_node(sql: str, node: exp.Expr) -> None:
    def refusal(key: str) -> str:
        return _REFUSALS.get(key, f"{key.strip('_').upper()} is not supported here")

    if type(node) not in _ALLOWED or (isinstance(node, exp.Select) and node.parent):
        raise error_at(sql, node, refusal(node.key))
    for key, value in node.args.items():
        if value and key not in _ALLOWED[type(node)]:
            raise error_at(sql, value if isinstance(value, exp.Expr) else node, refusal(key))
