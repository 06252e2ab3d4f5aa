"""How every command writes JSON, tables, lists and times."""

from __future__ import annotations

import json
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING
from zoneinfo import ZoneInfo

if TYPE_CHECKING:
    from meshjoin.serve.schemas import Deployment

MOST_LISTED = 8


def print_json(answer: object) -> None:
    from pydantic_core import to_jsonable_python

    print(json.dumps(to_jsonable_python(answer)), flush=True)


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]], indent: str = "") -> None:
    """Never wrapped or cut, so that it can be piped."""
    lines = [list(header), *([str(cell) for cell in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        print(indent + "  ".join(map(str.ljust, line, widths)).rstrip())


def print_rows(header: Sequence[str], rows: Iterable[Iterable[object]], indent: str = "") -> None:
    """Values as the API gives them. Text is escaped only if it would not stay on its line."""

    def cell(value: object) -> str:
        is_text = isinstance(value, str) and value.isprintable()
        return "NULL" if value is None else str(value) if is_text else json.dumps(value)

    print_table(header, ([cell(value) for value in row] for row in rows), indent)


def listed(names: Sequence[object], most: int = MOST_LISTED) -> str:
    more = f" and {len(names) - most} more" if len(names) > most else ""
    return ", ".join(map(str, names[:most])) + more


def start_of(deployment: Deployment) -> datetime | None:
    """When mesh time began, in the deployment's zone."""
    start, zone = deployment.start, deployment.time_zone
    return start.astimezone(ZoneInfo(zone)) if start and zone else start


def when(time_ms: int, start: datetime | None) -> str:
    """The real time, if the mesh has a calendar."""
    if start is None:
        return clock(time_ms)
    time = start.astimezone(UTC) + timedelta(milliseconds=time_ms)
    return time.astimezone(start.tzinfo).isoformat(timespec="seconds")


def clock(time_ms: int) -> str:
    minutes, seconds = divmod(time_ms // 1000, 60)
    return f"{minutes // 60}:{minutes % 60:02}:{seconds:02}"
