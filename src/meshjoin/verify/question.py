"""A CREATE QUERY statement, split into its SELECT and the windows that it is asked of.

The SELECT is kept as it was written. DuckDB gives it its meaning, so the truth owes nothing to the
engine's own parser or to the rules that push work into the mesh.
"""

import re
from dataclasses import dataclass

from meshjoin.deployment import Settings
from meshjoin.scenario.model import ScheduledQuery

SETTLING_MS = 120_000  # a query owes no window that starts sooner than this after its submission
UNIT_MS = {"SECOND": 1000, "MINUTE": 60_000, "HOUR": 3_600_000, "DAY": 86_400_000}

_SPAN = rf"(\d+)\s+({'|'.join(UNIT_MS)})S?"
_QUOTED_OR_COMMENT = re.compile(r"""('[^']*'|"[^"]*")|--[^\n]*|/\*.*?\*/""", re.DOTALL)
_STATEMENT = re.compile(
    rf"\s*CREATE\s+QUERY\s+\S+\s+AS\b(.*)\bWINDOW\s+(?:TUMBLING|HOPPING)\s*"
    rf"\(\s*SIZE\s+{_SPAN}\s*(?:,\s*ADVANCE\s+BY\s+{_SPAN}\s*)?\)[\s;]*",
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
    owed_starts_ms: range


def understand(query: ScheduledQuery, settings: Settings, at_once: bool = False) -> Question:
    match = _STATEMENT.fullmatch(_QUOTED_OR_COMMENT.sub(lambda found: found[1] or " ", query.sql))
    if not match:
        raise NotAQuestion("it is not CREATE QUERY ... AS SELECT ... WINDOW ...")
    size_ms = _span_ms(match[2], match[3])
    advance_ms = _span_ms(match[4], match[5]) if match[4] else size_ms
    first_ms = max(settings.warmup_ms, query.submit_ms + SETTLING_MS - size_ms * at_once)
    last_ms = settings.duration_ms if query.drop_ms is None else min(settings.duration_ms, query.drop_ms)
    owed_starts_ms = range(first_ms + -first_ms % advance_ms, last_ms - size_ms + 1, advance_ms)
    return Question(query.name, match[1].strip(), size_ms, advance_ms, owed_starts_ms)


def _span_ms(count: str, unit: str) -> int:
    if not int(count):
        raise NotAQuestion("its window is empty")
    return int(count) * UNIT_MS[unit.upper()]
