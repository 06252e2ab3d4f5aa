"""A CREATE QUERY statement, split into its SELECT and the windows that it is asked of.

The SELECT is kept as it was written. DuckDB gives it its meaning, so the truth owes nothing to the
engine's own parser or to the rules that push work into the mesh.
"""

import re
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo, available_timezones

from meshjoin.deployment import Settings
from meshjoin.scenario.model import ScheduledQuery

SETTLING_MS = 120_000  # a query owes no window that starts sooner than this after its submission
UNIT_MS = {"SECOND": 1000, "MINUTE": 60_000, "HOUR": 3_600_000, "DAY": 86_400_000}

_MS = timedelta(milliseconds=1)
_SPAN = rf"(\d+)\s+({'|'.join(UNIT_MS)})S?"
_QUOTED_OR_COMMENT = re.compile(r"""('[^']*'|"[^"]*")|--[^\n]*|/\*.*?\*/""", re.DOTALL)
_STATEMENT = re.compile(
    rf"\s*CREATE\s+QUERY\s+\S+\s+AS\b(.*)\bWINDOW\s+(?:TUMBLING|HOPPING)\s*"
    rf"\(\s*SIZE\s+{_SPAN}\s*(?:,\s*ADVANCE\s+BY\s+{_SPAN}\s*)?"
    rf"(?:,\s*OFFSET\s+{_SPAN}\s*)?(?:,\s*TIME\s+ZONE\s*'([^']*)'\s*)?\)[\s;]*",
    re.IGNORECASE | re.DOTALL,
)


class NotAQuestion(Exception):
    """The statement is not one that the contract gives a meaning to."""


@dataclass(frozen=True)
class Question:
    name: str
    select: str
    size_ms: int
    advance_ms: int
    owed_starts_ms: Sequence[int]
    first_ms: int = 0  # where its first window starts, even if it was dropped before that
    ends_ms: Mapping[int, int] = field(
        default_factory=dict, compare=False
    )  # by start, if the clocks move them

    def end_of(self, start_ms: int) -> int:
        return self.ends_ms.get(start_ms, start_ms + self.size_ms)

    def ending_from_ms(self, time_ms: int) -> int:
        """The windows that start from then on are those that end at that time or later."""
        later_ms = (start_ms for start_ms, end_ms in self.ends_ms.items() if end_ms >= time_ms)
        return next(later_ms, time_ms - self.size_ms)


def understand(query: ScheduledQuery, settings: Settings, at_once: bool = False) -> Question:
    match = _STATEMENT.fullmatch(_QUOTED_OR_COMMENT.sub(lambda found: found[1] or " ", query.sql))
    if not match:
        raise NotAQuestion("it is not CREATE QUERY ... AS SELECT ... WINDOW ...")
    size_ms = _span_ms(match[2], match[3])
    advance_ms = _span_ms(match[4], match[5]) if match[4] else size_ms
    offset_ms = int(match[6]) * UNIT_MS[match[7].upper()] if match[6] else 0
    settled_ms, ends_ms = query.submit_ms + SETTLING_MS, dict[int, int]()
    until_ms = max(settings.duration_ms, settings.warmup_ms, settled_ms) + 2 * advance_ms
    if (match[6] or match[8]) and (began := settings.time_of(0)):
        offset_ms, ends_ms = _on_the_clock(
            began, _zone(match[8] or "UTC"), size_ms, advance_ms, offset_ms, until_ms
        )
    elif match[8]:
        raise NotAQuestion("it has a time zone, and the mesh has no calendar")
    starts_ms: Sequence[int] = tuple(ends_ms) or range(offset_ms, until_ms, advance_ms)
    question = Question(query.name, match[1].strip(), size_ms, advance_ms, (), 0, ends_ms)
    starts_ms = from_first(starts_ms, lambda ms: ms >= settings.warmup_ms)
    starts_ms = from_first(starts_ms, lambda ms: (question.end_of(ms) if at_once else ms) >= settled_ms)
    last_ms = settings.duration_ms if query.drop_ms is None else min(settings.duration_ms, query.drop_ms)
    owed_ms = starts_ms[: bisect_right(starts_ms, last_ms, key=question.end_of)]
    return replace(question, owed_starts_ms=owed_ms, first_ms=starts_ms[0])


def from_first(starts_ms: Sequence[int], has_come: Callable[[int], bool]) -> Sequence[int]:
    return starts_ms[bisect_left(starts_ms, True, key=has_come) :]


def _on_the_clock(
    began: datetime, zone: ZoneInfo, size_ms: int, advance_ms: int, offset_ms: int, until_ms: int
) -> tuple[int, dict[int, int]]:
    """The start of the first window. And each window's end, unless they come evenly whatever the clocks do.

    Python adds to a time in a zone, and subtracts two of them, by the clock on the wall."""
    advance, origin = advance_ms * _MS, datetime(2000, 1, 3, tzinfo=zone) + offset_ms * _MS
    first = origin + (began.astimezone(zone) - origin) // advance * advance
    days = range(until_ms // UNIT_MS["DAY"] + 2)
    shown = {(first + timedelta(days=day)).utcoffset() or timedelta() for day in days}
    if len({each % advance for each in shown}) == 1:
        return (first - began) // _MS % advance_ms, {}
    starts, size = [first + count * advance for count in range(until_ms // advance_ms + 3)], size_ms * _MS
    may_be_skipped = size <= max(shown) - min(shown)
    ends = (start - began + size if may_be_skipped else start + size - began for start in starts)
    return 0, {(start - began) // _MS: end // _MS for start, end in zip(starts, ends, strict=True)}


def _zone(name: str) -> ZoneInfo:
    for known in available_timezones():
        if known.lower() == name.lower():
            return ZoneInfo(known)
    raise NotAQuestion(f"there is no time zone {name}")


def _span_ms(count: str, unit: str) -> int:
    if not int(count):
        raise NotAQuestion("its window is empty")
    return int(count) * UNIT_MS[unit.upper()]
