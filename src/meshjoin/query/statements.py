"""Cuts a file of SQL into statements, without judging them.

One bad query must not stop the others, so this never fails and never counts parentheses. A statement
ends at a semicolon, or where the next CREATE QUERY begins. A quote or comment that is never closed is
an ordinary character here, and is left for the parser to complain about.
"""

import re
from collections.abc import Callable, Iterator
from hashlib import blake2s
from itertools import islice
from string import whitespace
from typing import NamedTuple

NAME = re.compile(r"[A-Za-z_][A-Za-z0-9_]{0,63}")  # a query's name is also the name of a file

_PIECE = re.compile(
    r"""[\s\ufeff]+|--[^\r\n]*|/\*|'[^']*'|"[^"]*"|(?:[^\s;'"/(-]|-(?!-)|/(?!\*))+|.""", re.DOTALL
)
_COMMENT_MARK = re.compile(r"/\*|\*/")
_NEXT_HEADER = re.compile(r"(?:\n[ \t]*CREATE\s+QUERY\b|;\s*CREATE\s+QUERY\s+\w+\s+AS\b)", re.IGNORECASE)


class Statement(NamedTuple):
    """`sql` runs from the first word to the last, without the semicolon. `line` counts from 1."""

    name: str
    sql: str
    line: int


class _Word(NamedTuple):
    text: str
    start: int


def split_statements(text: str) -> list[Statement]:
    statements = []
    line, counted = 1, 0
    for words in _group(list(_words(text))):
        start, end = words[0].start, words[-1].start + len(words[-1].text)
        line, counted = line + text.count("\n", counted, start), start
        statements.append(Statement(_name(words) or f"statement_{line}", text[start:end], line))
    return statements


def version_of(sql: str) -> str:
    """Names a text. Two have the same if they differ only in the space and semicolons around them."""
    return blake2s(sql.strip(whitespace + ";").encode(errors="replace"), digest_size=6).hexdigest()


def statement_name(sql: str) -> str | None:
    """The name after CREATE QUERY, if it is one that a query may have."""
    return _name(list(islice(_words(sql), 3)))


def _name(words: list[_Word]) -> str | None:
    if len(words) < 3 or not _is_header(words[:2]):
        return None
    name = words[2].text.strip('"')
    return name if NAME.fullmatch(name) and name.upper() != "AS" else None


def _is_header(words: list[_Word]) -> bool:
    return [word.text.upper() for word in words] == ["CREATE", "QUERY"]


def _group(words: list[_Word]) -> Iterator[list[_Word]]:
    group: list[_Word] = []
    for index, word in enumerate(words):
        if group and (word.text == ";" or _is_header(words[index : index + 2])):
            yield group
            group = []
        if word.text != ";":
            group.append(word)
    if group:
        yield group


def _words(text: str) -> Iterator[_Word]:
    """Everything but white space and comments. Quoted text is one word."""
    at, comment_ends = 0, _comment_ends(text)
    while match := _PIECE.match(text, at):
        piece, start, at = match.group(), match.start(), match.end()
        if piece == "/*" and (end := comment_ends(start)):
            at = end
        elif piece[0] in "'\"" and _NEXT_HEADER.search(piece):
            at = start + 1  # the closing quote belongs to a later statement
            yield _Word(piece[0], start)
        elif not (piece[0].isspace() or piece.startswith(("--", "\ufeff"))):
            yield _Word(piece, start)


def _comment_ends(text: str) -> Callable[[int], int | None]:
    """Where the comment that opens at a place is closed. One that never is takes a search to the end of the
    text, so each search also settles the comments within."""
    ends: dict[int, int | None] = {}

    def end_of(start: int) -> int | None:
        opened: list[int] = []
        for mark in _COMMENT_MARK.finditer(text, start) if start not in ends else ():
            if mark.group() == "/*":
                opened.append(mark.start())
            else:
                ends[opened.pop()] = mark.end()
                if not opened:
                    break
        ends.update(dict.fromkeys(opened))
        return ends[start]

    return end_of
