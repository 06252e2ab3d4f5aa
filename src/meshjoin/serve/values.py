"""The values of rows as JSON, both ways, with every digit.

JSON's numbers may be of any length, but its libraries take them for doubles. So a decimal stays a `Decimal`
unless a double prints as the very same number, and is then written and read digit by digit.
"""

import json
import math
from datetime import datetime
from decimal import Decimal
from typing import Any

from pydantic import BaseModel
from pydantic_core import to_jsonable_python

from meshjoin.serve.schemas import Value


def plain(value: Any) -> Value:
    """JSON has no NaN or infinity, so they are spelt out as DuckDB does."""
    match value:
        case datetime():
            return value.isoformat(timespec="milliseconds")
        case Decimal():
            return int(value) if value.as_tuple().exponent == 0 else _number(value)
        case float() if not math.isfinite(value):
            return str(value)
        case list():
            return [plain(item) for item in value]
        case dict():
            return {key: plain(item) for key, item in value.items()}
    return value


def to_json(value: Any) -> str:
    """Of plain values, and of models, lists and dictionaries that hold them."""
    try:
        return json.dumps(value, default=_simplified)
    except _HoldsDecimal:
        match value:
            case Decimal():
                return f"{value:f}"
            case BaseModel():
                return to_json(value.model_dump())
            case dict():
                return "{" + ", ".join(f"{json.dumps(k)}: {to_json(v)}" for k, v in value.items()) + "}"
        return "[" + ", ".join(map(to_json, value)) + "]"


def from_json(text: str | bytes) -> Any:
    return json.loads(text, parse_float=lambda digits: _number(Decimal(digits)))


def _number(exact: Decimal) -> float | Decimal:
    return float(exact) if Decimal(repr(float(exact))) == exact else exact


class _HoldsDecimal(Exception):
    pass


def _simplified(value: object) -> object:
    if isinstance(value, Decimal):
        raise _HoldsDecimal
    return value.model_dump() if isinstance(value, BaseModel) else to_jsonable_python(value)
