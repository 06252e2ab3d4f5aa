"""Rules, alarms and their events, and the one table of an alarm's states.

An alarm is one time of trouble at one place. Once it has ended it never opens again: the next is
another alarm. Whether anything is known of the place now is no state, as it can be so in any of them.
"""

from enum import StrEnum
from itertools import pairwise
from typing import Annotated, Literal

from pydantic import AfterValidator, BaseModel, BeforeValidator, ConfigDict, Field

MOST_WINDOWS = 60  # that a rule may count
LAST_NUMBER = 2**53

Cell = bool | int | float | str | None
WHOLE = BeforeValidator(lambda n: int(n) if type(n) is float and n.is_integer() else n)  # 7.0 is 7 in JSON
Windows = Annotated[int, Field(ge=1, le=MOST_WINDOWS, strict=True), WHOLE]
Number = Annotated[int, Field(ge=0, le=LAST_NUMBER, strict=True), WHOLE]
ColumnName = Annotated[str, Field(min_length=1, max_length=200)]
Level = Annotated[float, Field(allow_inf_nan=False, strict=True)]


class Severity(StrEnum):
    ADVISORY = "advisory"
    WARNING = "warning"
    SEVERE = "severe"
    EXTREME = "extreme"


RANKS = {severity: rank for rank, severity in enumerate(Severity)}
IN_ORDER = AfterValidator(lambda levels: {each: levels[each] for each in Severity if each in levels})


class State(StrEnum):
    RAISED = "raised"
    ACKNOWLEDGED = "acknowledged"
    SHELVED = "shelved"
    CLEARED = "cleared"  # the trouble is proved to be over
    WITHDRAWN = "withdrawn"  # a person has ended it, with no such proof


class Change(StrEnum):
    RAISED = "raised"
    ESCALATED = "escalated"
    ACKNOWLEDGED = "acknowledged"
    SHELVED = "shelved"
    UNSHELVED = "unshelved"
    UNKNOWN = "unknown"
    KNOWN = "known"
    CLEARED = "cleared"
    WITHDRAWN = "withdrawn"


OPEN = State.RAISED, State.ACKNOWLEDGED, State.SHELVED
TRANSITIONS = {
    (State.RAISED, Change.ACKNOWLEDGED): State.ACKNOWLEDGED,
    (State.SHELVED, Change.UNSHELVED): State.RAISED,
    **{(state, Change.ESCALATED): State.RAISED for state in OPEN},
    (State.CLEARED, Change.ESCALATED): State.CLEARED,  # a revision shows that it was worse than was told
    **{(state, Change.SHELVED): State.SHELVED for state in OPEN},
    **{(state, Change.UNKNOWN): state for state in OPEN},
    **{(state, Change.KNOWN): state for state in OPEN},
    **{(state, Change.CLEARED): State.CLEARED for state in OPEN},
    **{(state, Change.WITHDRAWN): State.WITHDRAWN for state in OPEN},
}
"""Nothing else can happen to an alarm."""


class AlarmRefused(Exception):
    """What was asked is not possible, and nothing has changed."""


class Rule(BaseModel):
    """Makes a query an alarm: a place matches in a window that has a row for it, at a threshold if any."""

    model_config = ConfigDict(frozen=True, extra="forbid")

    place: tuple[ColumnName, ...] = Field(
        default=(), max_length=8, description="With none, the mesh is one place."
    )
    value: ColumnName | None = Field(default=None, description="A column of numbers that says how bad it is.")
    worst: Literal["highest", "lowest"] = "highest"
    severity: Severity = Field(
        default=Severity.WARNING, description="Unless `severity_column` names another."
    )
    severity_column: ColumnName | None = None
    raise_after: Windows = Field(default=1, description="Matching windows, with no quiet between.")
    clear_after: Windows = Field(default=2, description="The newest windows, all proved quiet.")
    thresholds: Annotated[dict[Severity, Level], IN_ORDER] = Field(
        default={},
        description="The `value` from which a place has each severity. Short of all, it does not match.",
    )
    clear_at: Level | None = Field(
        default=None,
        description="With `thresholds`: the `value` to which a place must come back to be quiet.",
    )
    covered_by: tuple[ColumnName, ...] = Field(
        default=(), max_length=8, description="Lookup tables that must have a row for every reading."
    )
    covers: Annotated[str, Field(min_length=1, max_length=2_000)] | None = Field(
        default=None,
        description="A condition in SQL on one reading: that the query's tables reach it, or that it is on "
        "their safe side. No other reading clears an alarm. By default it follows from a plain join, "
        "and a place is not quiet if lower readings would match.",
    )

    def contradiction(self) -> str | None:
        """What is wrong with its fields together, which a schema cannot state."""
        if self.thresholds and (not self.value or self.severity_column):
            return "thresholds need a `value`, and take the place of a `severity_column`"
        if self.clear_at is not None and not self.thresholds:
            return "`clear_at` needs thresholds"
        levels = [("clear_at", self.clear_at), *((each, self.thresholds.get(each)) for each in Severity)]
        for (one, mild), (other, bad) in pairwise((name, at) for name, at in levels if at is not None):
            if self.sign * mild >= self.sign * bad:
                side = "above" if self.worst == "highest" else "below"
                return f"the threshold of {other}, {bad:g}, must lie {side} that of {one}, {mild:g}"
        return None

    @property
    def sign(self) -> int:
        """Times a value, it is higher for a worse one."""
        return 1 if self.worst == "highest" else -1

    def severity_of(self, value: float) -> Severity | None:
        """By its thresholds."""
        reached = (each for each, level in self.thresholds.items() if self.sign * value >= self.sign * level)
        return max(reached, key=RANKS.__getitem__, default=None)


class Alarm(BaseModel):
    model_config = ConfigDict(frozen=True)

    alarm: int = Field(description="The number of the event that raised it.")
    event: int = Field(default=0, description="The number of its latest.")
    rule: str = Field(description="A query's name, or one that begins with `mesh.`.")
    place: dict[str, Cell]
    name: str
    catchment: str | None
    nodes: list[int] = Field(description="Those that the place names.")
    x: int | None = Field(default=None, description="Where the first stood when the alarm was raised.")
    y: int | None = None
    state: State
    severity: Severity = Field(description="The highest that it has had.")
    earlier_severities: list[Severity] = []
    repeated_severities: list[Severity] = Field(
        default=[], description="Those to which it has escalated though it had been as bad before."
    )
    severity_ms: int | None = Field(default=None, description="The end of the window that gave `severity`.")
    severity_value: float | None = Field(default=None, description="The worst of that window.")
    answered_severity: Severity | None = Field(
        default=None, description="Its last when it was acknowledged or shelved. Anything worse asks again."
    )
    last_severity: Severity | None = Field(default=None, description="Of the last window that matched.")
    worsened_after: int | None = Field(
        default=None, description="Its `event` when `last_severity` last rose."
    )
    again_ms: int | None = Field(
        default=None, description="The end of the window that gave the last of `repeated_severities`."
    )
    measure: str | None = Field(description="What `value` is.")
    worst: Literal["highest", "lowest"]
    value: float | None = Field(description="The worst of the last window that matched.")
    peak: float | None = Field(default=None, description="The worst that any of its windows has had.")
    peak_ms: int | None = Field(default=None, description="The end of the first window that had it.")
    provisional: bool = Field(description="Readings that were missing could change that window's row.")
    late: bool = Field(description="It was raised by a revision, after later windows had been reported.")
    exercise: bool | None = Field(
        default=None, description="An emulator made its readings up. Null if that was not recorded."
    )
    since_ms: int = Field(description="The end of the first matching window that led to it.")
    last_match_ms: int
    raised_ms: int
    unknown_since_ms: int | None = None
    unknown_because: str | None = None
    acknowledged_by: str | None = None
    shelved_by: str | None = None
    shelved_until_ms: int | None = None
    ended_ms: int | None = None

    @property
    def urgency(self) -> tuple[object, ...]:
        """Sorts the worst first: by severity, and then by value, whichever rule it has."""
        value = (self.value or 0) * (-1 if self.worst == "highest" else 1)
        rank = RANKS[self.last_severity or self.severity]
        kind = "." in self.rule, self.value is None, self.worst
        return self.state == State.SHELVED, -rank, kind, value, self.rule, self.alarm


class Seen(BaseModel):
    """An alarm as a person saw it. The fields are the alarm's own, and its others may be sent too."""

    alarm: Number
    event: Number
    last_severity: Severity | None = None


class Event(BaseModel):
    model_config = ConfigDict(frozen=True)

    event: int
    change: Change
    at_ms: int
    user: str | None = None
    note: str | None = None
    report: int | None = Field(default=None, description="The one that caused it.")
    alarm: Alarm = Field(description="As it was just afterwards.")


Kind = Literal["webhook", "apprise", "alertmanager", "mqtt"]


class Choice(BaseModel):
    """What a receiver is sent, and how."""

    kind: Kind
    least_severity: Severity = Severity.ADVISORY
    rules: list[ColumnName] = Field(default=[], max_length=100, description="With none, it gets all.")
    digest_s: Annotated[int, Field(ge=0, le=3_600, strict=True), WHOLE] = Field(
        default=60, description="The usual wait between two messages."
    )

    def wants(self, alarm: Alarm) -> bool:
        is_named = not self.rules or alarm.rule.lower() in map(str.lower, self.rules)
        return is_named and RANKS[alarm.severity] >= RANKS[self.least_severity]
