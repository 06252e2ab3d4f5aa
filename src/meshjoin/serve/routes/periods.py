"""A span of time in a request: each end on the mesh's clock, or as a calendar time."""

from dataclasses import dataclass
from datetime import datetime
from typing import Annotated

from fastapi import Depends, HTTPException, Query

from meshjoin.query.model import TS_LIMIT_MS
from meshjoin.scenario.model import Origin
from meshjoin.serve.data.stations import Period
from meshjoin.serve.routes.needs import Served, problems

LATEST_MS = TS_LIMIT_MS
BAD_PERIOD = problems(http_409="A time cannot be read, or the span ends before it begins.")
BUSY = problems(http_429="Too many exports are running.")
CALENDAR = "In place of `{}_ms`: an ISO 8601 time. With no offset, it is in the deployment's time zone."


@dataclass(frozen=True)
class _Ends:
    from_ms: int | None
    to_ms: int

    def period(self, usual_ms: int) -> Period:
        """`usual_ms` is its length if no start was given."""
        from_ms = max(0, self.to_ms - usual_ms if self.from_ms is None else self.from_ms)
        return Period(min(from_ms, self.to_ms), self.to_ms)


def _ends(
    backend: Served,
    from_ms: Annotated[int, Query(ge=-1, le=LATEST_MS, description="-1 is the default.")] = -1,
    to_ms: Annotated[
        int, Query(ge=0, le=LATEST_MS, description="Left out, and never later than now.")
    ] = LATEST_MS,
    from_time: Annotated[str, Query(alias="from", description=CALENDAR.format("from"))] = "",
    to_time: Annotated[str, Query(alias="to", description=CALENDAR.format("to"))] = "",
) -> _Ends:
    origin = backend.results.origin
    from_ms = _time_ms(from_time, origin) if from_time else from_ms
    to_ms = _time_ms(to_time, origin) if to_time else to_ms
    if from_ms > to_ms:
        raise HTTPException(409, "the span ends before it begins")
    return _Ends(from_ms if from_ms >= 0 else None, min(to_ms, backend.host.now_ms))


def _time_ms(text: str, origin: Origin | None) -> int:
    if origin is None:
        raise HTTPException(409, "this mesh has no calendar time: use from_ms and to_ms")
    try:
        time = datetime.fromisoformat(text)
        return max(0, origin.ts_ms_of(time.replace(tzinfo=time.tzinfo or origin.time_of(0).tzinfo)))
    except (ValueError, OverflowError):
        raise HTTPException(
            409, f"{text!r} is not a time such as 2026-03-01T22:00 or 2026-03-01T22:00Z"
        ) from None


Ends = Annotated[_Ends, Depends(_ends)]
