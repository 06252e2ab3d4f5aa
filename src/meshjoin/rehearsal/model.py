"""What a rehearsal gives. The client loads this, so it needs no heavy library."""

from datetime import datetime

from pydantic import BaseModel, Field

from meshjoin.alarms.model import Cell, Rule, Severity

LONGEST_S = 600  # that a base gives to one


class CannotRehearse(Exception):
    """The message is one sentence for the user."""


class RehearsedAlarm(BaseModel):
    """Each time is the end of a window."""

    place: dict[str, Cell]
    name: str
    catchment: str | None
    severity: Severity = Field(description="The highest that it had.")
    since_ms: int = Field(description="The first match that led to it.")
    raised_ms: int
    last_match_ms: int
    cleared_ms: int | None = Field(default=None, description="Null if it was still open.")
    peak: float | None = Field(description="The worst value.")
    peak_ms: int
    unknown_because: str | None = Field(default=None, description="The last reason that held it open.")
    in_both: bool = Field(default=False, description="The other rule had an alarm there at the same time.")


class Outcome(BaseModel):
    query: str
    rule: Rule
    windows: int
    rows: int
    failed_windows: int = 0
    failure: str | None = Field(default=None, description="Why the first of them failed.")
    warning: str | None = None
    alarms: list[RehearsedAlarm] = Field(description="In the order of their raising.")


class Rehearsal(BaseModel):
    began: datetime | None = Field(description="When the mesh's clock showed 0.")
    from_ms: int
    to_ms: int
    tried: Outcome
    running: Outcome | None = Field(description="The running rule on the same readings, if it is another.")
