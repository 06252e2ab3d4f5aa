"""The part of SELECT that the engine runs, parsed by sqlglot and then held to strict rules.

sqlglot knows far more SQL than the engine, and forgives much. A clause that was parsed but ignored
would give wrong answers, so tokens, node types and their arguments must all be on lists of what is
allowed, and the tree must print back as the tokens that made it.
"""

import re

from sqlglot import exp
from sqlglot.errors import ParseError, TokenError
from sqlglot.parser import Parser
from sqlglot.tokens import Token, Tokenizer, TokenType

from meshjoin.query.model import QueryError, suggestion

# Both are far beyond any query that a radio could carry, and keep the parser's time and stack small.
MAX_TOKENS = 2_000
MAX_PARENTHESES = 20

_FUNCTIONS = ["abs", "ST_DWithin"]
_SYMBOLS = {"(", ")", ",", ".", "+", "-", "*", "<", "<=", ">", ">=", "=", "==", "<>", "!="}
_WORDS_BEFORE_PARENTHESIS = {"SELECT", "DISTINCT", "ON", "WHERE", "AND", "OR", "NOT", "IN", "BETWEEN"}
_QUOTED = (TokenType.STRING, TokenType.IDENTIFIER)
_MOVABLE = (TokenType.ALIAS, TokenType.PLUS, TokenType.NOT, TokenType.DOT)  # in printing, by sqlglot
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


def error_at(sql: str, node: exp.Expr, problem: str) -> QueryError:
    """Points at a node's first name or literal, as sqlglot records the places of no others."""
    starts = [part.meta["start"] for part in node.walk() if "start" in part.meta]
    if not starts and node.parent:
        return error_at(sql, node.parent, problem)
    return QueryError.at(sql, min(starts, default=0), problem)


def written(sql: str, token: Token) -> str:
    return sql[token.start : token.end + 1][:80]


def tokenize(sql: str) -> list[Token]:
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
        token.token_type = _plain_type(token)
    return tokens


def parse_select(sql: str, tokens: list[Token]) -> exp.Select:
    for token, following in zip(tokens, [*tokens[1:], None], strict=True):
        if problem := _token_problem(sql, token, following):
            raise QueryError.at(sql, token.start, problem)
    _check_parentheses(sql, tokens)
    try:
        select = Parser().parse(tokens, sql)[0]
    except ParseError as error:
        place = next(((e["line"], e["col"]) for e in error.errors), None)
        token = next((t for t in tokens if (t.line, t.col) == place), tokens[0])
        raise _syntax_error(sql, token) from None
    if not isinstance(select, exp.Select):
        raise QueryError.at(sql, tokens[0].start, "a query must be a single SELECT")
    for node in select.walk():
        _check_node(sql, node)
    _check_join(sql, select)
    _check_round_trip(sql, tokens, select)
    return select


def _token_problem(sql: str, token: Token, following: Token | None) -> str | None:
    text = written(sql, token)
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


def _check_join(sql: str, select: exp.Select) -> None:
    joins = select.args.get("joins") or []
    if not select.args.get("from_") or len(joins) != 1:
        place = joins[1] if len(joins) > 1 else select.args.get("from_") or select
        raise error_at(sql, place, "a query must join exactly two tables: FROM table JOIN table ON condition")
    if not joins[0].args.get("on"):
        raise error_at(sql, joins[0], "the join has no condition; write JOIN table ON condition")
    if joins[0].kind not in ("", "INNER"):
        raise error_at(sql, joins[0], _REFUSALS["side"])


def _check_round_trip(sql: str, tokens: list[Token], select: exp.Select) -> None:
    """sqlglot skips stray commas and supplies missing words. Printing its tree shows where it guessed."""
    printed = (_plain_type(token) for token in Tokenizer().tokenize(select.sql()))
    expected = (kind for kind in printed if kind not in _MOVABLE)
    for token in tokens:
        if token.token_type not in _MOVABLE and token.token_type != next(expected, None):
            raise _syntax_error(sql, token)


def _syntax_error(sql: str, token: Token) -> QueryError:
    return QueryError.at(sql, token.start, f"syntax error near {written(sql, token)}")


def _plain_type(token: Token) -> TokenType:
    """There are no casts, so a word such as `date` is just a name."""
    return TokenType.VAR if token.token_type in Parser.TYPE_TOKENS else token.token_type
