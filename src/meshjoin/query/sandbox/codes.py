"""Refuses a query in which DuckDB would take a code such as 1.10 for a number without being told to.

To compare text with a number, it casts the text to that number's type. So 1.10 would equal 1.1, and beside
whole numbers 1.6 would equal 2. Codes with no point lose nothing that way, and may be compared.
"""

import re
from collections.abc import Iterable

import pyarrow as pa

from meshjoin.query.model import fold_case
from meshjoin.query.sandbox.tree import Node, Refusal, walk

_POINTED = re.compile(r"\s*[+-]?([0-9]+\.[0-9]*|\.[0-9]+)\s*")
_NUMBER_TYPE = re.compile(r"U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|DECIMAL|FLOAT|DOUBLE")


def pointed_codes(tables: Iterable[pa.Table]) -> dict[str, str | None]:
    """For each name of a text column, a code with a point that it holds, if there is one."""
    found: dict[str, str | None] = {}
    for table in tables:
        for name, column in zip(map(fold_case, table.column_names), table.columns, strict=True):
            if pa.types.is_string(column.type):
                codes = filter(_POINTED.fullmatch, column.drop_null().to_pylist())
                found[name] = found.get(name) or next(codes, None)
    return found


def check_casts(query: Node, plan: Node, codes: dict[str, str | None]) -> None:
    """Raises Refusal. Where columns can be renamed, any of them may hold such a code."""
    if sum("cte_map" in part or "column_name_alias" in part for part in walk(query)) > 1:
        codes = dict.fromkeys(codes, next(filter(None, codes.values())))
    written = {part.get("query_location") for part in walk(query) if part.get("class") == "CAST"}
    for cast in (part for part in walk(plan) if part.get("type") == "OPERATOR_CAST"):
        text, to = cast["children"][0], cast["return_type"]["id"]
        if cast.get("query_location") in written or not _NUMBER_TYPE.fullmatch(to):
            continue
        names = [part.get("alias", "") for part in walk(text) if part.get("type") == "BOUND_REF"]
        for name in names if text.get("return_type", {}).get("id") == "VARCHAR" else ():
            if code := codes.get(fold_case(name), next(filter(None, codes.values()))):
                problem = f"{name or 'this'} is text, and a code such as {code} could equal another number"
                advice = "quote the number, make the table's column text by a row with a word, or cast"
                raise Refusal(cast, f"{problem}; {advice}")
