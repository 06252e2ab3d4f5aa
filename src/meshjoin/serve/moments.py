"""A moment as people write it, on the mesh's clock. The command line loads this, so it needs no library."""

import re
from datetime import datetime, timedelta

UNIT_MS = {"s": 1000, "m": 60_000, "h": 3_600_000, "d": 86_400_000}
_LIKE_A_DATE = r"(19|2\d)\d\d(0[1-9]|1[0-2])(0[1-9]|[12]\d|3[01])"
TIMES = "now, a time ago (-90s, -30m, -2h, -1d), the run's clock (1:30:00, or seconds), or an ISO time"


def moment_ms(text: str, now_ms: int, began: datetime | None, any_date: bool = False) -> int:
    """An ISO time with no zone is in that of the run's start. Raises ValueError."""
    if text == "now":
        return now_ms
    if ago := re.fullmatch(r"-(\d{1,9})([smhd])", text):
        return max(0, now_ms - int(ago[1]) * UNIT_MS[ago[2]])
    if re.fullmatch(r"\d{10,}", text) or (began and re.fullmatch(_LIKE_A_DATE, text)):
        raise ValueError(f"{text} may be a date or seconds: write it as 2026-03-01, or as the clock, 1:30:00")
    if re.fullmatch(r"\d+|\d{1,5}:[0-5]\d:[0-5]\d", text):
        return 1000 * sum(int(part) * 60**place for place, part in enumerate(reversed(text.split(":"))))
    try:
        moment = datetime.fromisoformat(text)
    except ValueError:
        raise ValueError(f"{text} is none of: {TIMES}") from None
    if began is None:
        raise ValueError("this mesh has no calendar time: use its clock, or a time ago")
    since_ms = (moment.replace(tzinfo=moment.tzinfo or began.tzinfo) - began) // timedelta(milliseconds=1)
    if not (any_date or 0 <= since_ms <= now_ms):
        raise ValueError(f"{text} is not between the mesh's start, {began.isoformat()}, and now")
    return since_ms
