"""How every command writes JSON, tables, lists and times."""

from collections.abc import Iterable, Sequence
from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from meshjoin.serve.schemas import Gap

MOST_LISTED = 8


def print_json(answer: object) -> None:
    from meshjoin.serve.values import to_json

    print(to_json(answer), flush=True)


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]], indent: str = "") -> None:
    """Never wrapped or cut, so that it can be piped."""
    lines = [list(header), *([str(cell) for cell in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        print(indent + "  ".join(map(str.ljust, line, widths)).rstrip())


def print_rows(header: Sequence[str], rows: Iterable[Iterable[object]], indent: str = "") -> None:
    """Values as the API gives them. Text is quoted only if it could be misread, or would leave its line."""
    from meshjoin.serve.values import to_json

    def cell(value: object) -> str:
        is_text = isinstance(value, str) and value.isprintable() and value == value.strip() != "NULL"
        return "NULL" if value is None else str(value) if is_text else to_json(value)

    print_table(header, ([cell(value) for value in row] for row in rows), indent)


def listed(names: Sequence[object], most: int = MOST_LISTED) -> str:
    more = f" and {len(names) - most} more" if len(names) > most else ""
    return ", ".join(map(str, names[:most])) + more


def gap_text(gap: "Gap") -> str:
    if gap.start and gap.end:
        return f"{gap.node} from {gap.start:%H:%M:%S} to {gap.end:%H:%M:%S}"
    return f"{gap.node} from {clock(gap.start_ms)} to {clock(gap.end_ms)}"


def clock(time_ms: int, start: datetime | None = None) -> str:
    """With the date, given when the mesh's calendar starts."""
    if start:
        return f"{start.astimezone(UTC) + timedelta(milliseconds=time_ms):%Y-%m-%d %H:%M:%S} UTC"
    minutes, seconds = divmod(time_ms // 1000, 60)
    return f"{minutes // 60}:{minutes % 60:02}:{seconds:02}"
