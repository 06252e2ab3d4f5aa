"""When two rows are the same.

Integers, decimals and text must be equal, and NULL equals NULL. Floating-point numbers must agree to
eight digits, since the order in which a sum is added up changes its last ones.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Any

import pyarrow as pa

from meshjoin.verify.truth import Meaning, Row

DIGITS = 8
NOISE = 1e-12  # what is left when floating-point terms cancel, where there are no digits to compare


def is_float(duckdb_type: str) -> bool:
    return duckdb_type in ("FLOAT", "DOUBLE")


def shape_problem(given: pa.Schema, meaning: Meaning) -> str | None:
    """What is wrong with the columns of a file of rows, if anything."""
    fields = list(given)[1:]
    if meaning.is_summary:
        if not fields or not pa.types.is_boolean(fields[-1].type) or fields[-1].name != "provisional":
            return "it is a summary, but its rows do not end with the boolean `provisional`"
        fields.pop()
    if len(fields) != len(meaning.types):
        return f"its rows have {len(fields)} columns, for a select list of {len(meaning.types)}"
    for field, true_type in zip(fields, meaning.types, strict=True):
        is_text = pa.types.is_string(field.type) or pa.types.is_large_string(field.type)
        alike = (pa.types.is_floating(field.type), is_text) == (is_float(true_type), true_type == "VARCHAR")
        is_untyped = pa.types.is_null(field.type) or true_type == '"NULL"'  # its values are still compared
        if not alike and not is_untyped:
            return f"column {field.name} is {field.type}, where the truth is {true_type}"
    return None


def beyond(rows: Iterable[Row], others: Iterable[Row]) -> list[Row]:
    """The bag difference: those of `rows` that are left once each of `others` has cancelled one."""
    mine, theirs = Counter(map(_frozen, rows)), Counter(map(_frozen, others))
    unmatched, spare = [], defaultdict(list)
    for row in (theirs - mine).elements():
        spare[_exact_part(row)].append(row)
    for row in (mine - theirs).elements():
        candidates = spare[_exact_part(row)]
        if (match := next((each for each in candidates if _close(row, each)), None)) is None:
            unmatched.append(row)
        else:
            candidates.remove(match)
    return unmatched


def shown(row: Row) -> str:
    return f"({', '.join(map(str, row))})"


def _frozen(value: Any) -> Any:
    """Hashable, and equal to itself."""
    if isinstance(value, tuple | list | dict):
        return tuple(map(_frozen, value.values() if isinstance(value, dict) else value))
    return "not a number" if isinstance(value, float) and math.isnan(value) else value


def _exact_part(value: Any) -> Any:
    if isinstance(value, tuple):
        return tuple(map(_exact_part, value))
    return float if isinstance(value, float) else value


def _close(one: Any, other: Any) -> bool:
    """Of two values with the same exact part."""
    if isinstance(one, tuple):
        return all(map(_close, one, other))
    return not isinstance(one, float) or math.isclose(one, other, rel_tol=10**-DIGITS, abs_tol=NOISE)
