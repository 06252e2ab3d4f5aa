"""The options that make an alarm's rule, for the commands that set one and try one."""

import math
from typing import Annotated

import typer
from typer import Option

SEVERITIES = "advisory|warning|severe|extreme"

Place = Annotated[list[str] | None, Option(metavar="COLUMN", help="What names a place. Repeatable.")]
Value = Annotated[str | None, Option(metavar="COLUMN", help="What says how bad it is.")]
Worst = Annotated[
    str | None, Option(metavar="highest|lowest", help="Which value is the worst.", show_default="highest")
]
Severity = Annotated[str | None, Option(metavar=SEVERITIES, show_default="warning")]
SeverityColumn = Annotated[str | None, Option(metavar="COLUMN", help="What may name another.")]
Threshold = Annotated[
    list[str] | None, Option(metavar="SEVERITY=VALUE", help="From which it has that severity. Repeatable.")
]
ClearAt = Annotated[float | None, Option(help="The value to which it must come back.")]
Covers = Annotated[
    str | None, Option(metavar="CONDITION", help="In SQL: the readings that its tables reach.")
]
RaiseAfter = Annotated[int | None, Option(help="Matching windows.", show_default="1")]
ClearAfter = Annotated[int | None, Option(help="Windows that are proved quiet.", show_default="2")]


def given(threshold: list[str] | None, **fields: object) -> dict[str, object]:
    """The fields of a rule that the user has named."""
    fields["thresholds"] = _thresholds(threshold) if threshold else None
    return {name: value for name, value in fields.items() if value is not None}


def _thresholds(texts: list[str]) -> dict[str, float]:
    found = {}
    for severity, _, value in (each.lower().partition("=") for each in texts):
        try:
            if severity in found or severity not in SEVERITIES.split("|") or not math.isfinite(float(value)):
                raise ValueError
        except ValueError:
            problem = f"give each of {SEVERITIES} at most once, with a number, as in severe=50"
            raise typer.BadParameter(problem, param_hint="--threshold") from None
        found[severity] = float(value)
    return found
