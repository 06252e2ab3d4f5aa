"""The values that the alarms are made of. The store, the API and the messages all use these shapes.

A **rule** makes a query an alarm. An **alarm** is one episode at one **place**, and its **events** are its
history. A **channel** is somewhere that **messages** about alarms are sent.
"""

from typing import Annotated, Literal, get_args

from pydantic import BaseModel, BeforeValidator, ConfigDict, Field

Severity = Literal["extreme", "severe", "moderate", "minor"]
"""As in the Common Alerting Protocol, the worst first."""
Kind = Literal["query", "health"]
State = Literal["active", "unknown", "cleared", "withdrawn"]
EventType = Literal["raised", "unknown", "known", "acknowledged", "cleared", "withdrawn"]
Cell = bool | int | float | str | None
Key = tuple[Cell, ...]
"""The values of a rule's place columns."""

NAME_PATTERN = "^[A-Za-z_][A-Za-z0-9_]{0,62}$"
ONE_LINE = "^[^\x00-\x1f]*$"
MOST_WINDOWS_IN_A_ROW = 1_000
LARGEST_NUMBER = 2**53

Whole = BeforeValidator(lambda n: int(n) if type(n) is float and n.is_integer() else n)
"""JSON does not tell 7.0 from 7."""
Windows = Annotated[int, Field(ge=1, le=MOST_WINDOWS_IN_A_ROW), Whole]
Line = Annotated[str, Field(max_length=120, pattern=ONE_LINE)]
Paragraph = Annotated[str, Field(max_length=1_000, pattern=ONE_LINE)]
Seconds = Annotated[float, Field(ge=0, le=1e7)]


class Request(BaseModel):
    model_config = ConfigDict(extra="forbid", strict=True, allow_inf_nan=False, frozen=True)


class Rule(Request):
    query: str = Field(
        pattern=NAME_PATTERN, description="A place matches in a window if this has a row for it."
    )
    place: list[Line] = Field(max_length=8, description="The columns that identify a place.")
    value: Line | None = Field(
        default=None, description="The column that ranks places. None: the number of rows."
    )
    worst: Literal["highest", "lowest"] = "highest"
    unit: Line = ""
    severity: Severity = "severe"
    raise_after: Windows = Field(default=1, description="Windows in a row in which the place matches.")
    clear_after: Windows = Field(default=3, description="Windows in a row in which it is known not to.")
    title: Line = Field(default="", description="For people. By default it is made from the rule's name.")
    instruction: Paragraph = Field(default="", description="What whoever is told should do.")

    def title_as(self, name: str) -> str:
        return self.title or name.replace("_", " ").capitalize()


class RuleStatus(Rule):
    name: str
    kind: Kind
    problem: str | None = Field(description="Why the rule can raise and clear nothing at present.")
    open: int = Field(description="How many of its alarms are active or unknown.")


class Place(BaseModel, frozen=True):
    key: dict[str, Cell]
    name: str
    catchment: str | None = None
    nodes: list[int] = Field(default=[], description="The stations that stand there.")
    x: int | None = None
    y: int | None = None
    radius_m: int | None = Field(
        default=None, description="Of the circle round x and y that holds its stations."
    )
    latitude: float | None = None
    longitude: float | None = None


class Alarm(BaseModel, frozen=True):
    id: int
    rule: str
    title: str
    kind: Kind
    query: str | None
    severity: Severity
    instruction: str
    state: State = "active"
    place: Place
    value: float | None = Field(default=None, description="In the newest window that matched.")
    peak: float | None = Field(default=None, description="The worst value so far.")
    value_name: str
    worst: Literal["highest", "lowest"]
    unit: str
    since_ms: int = Field(description="The start of the first window that matched.")
    last_match_ms: int = Field(description="The end of the newest window that matched.")
    raised_ms: int
    late: bool = Field(description="It was raised by a revision, after its windows were first reported.")
    report: int | None = Field(description="The report that raised it.")
    unknown_since_ms: int | None = None
    waiting_for: list[int] = Field(
        default=[], description="The sources that are missing, or took no reading."
    )
    acknowledged_ms: int | None = None
    acknowledged_by: str | None = None
    ended_ms: int | None = None
    last_window_ms: int | None = Field(
        default=None, description="The start of the newest window when it ended."
    )

    @property
    def is_open(self) -> bool:
        return self.ended_ms is None

    @property
    def key(self) -> Key:
        return tuple(self.place.key.values())

    def but(self, **changes: object) -> "Alarm":
        return self.model_copy(update=changes)


class Event(BaseModel, frozen=True):
    event: int
    at_ms: int
    type: EventType
    by: str | None = None
    note: str = ""
    alarm: Alarm = Field(description="As it was just afterwards.")


class Acknowledgement(Request):
    alarms: list[Annotated[int, Field(ge=1, le=LARGEST_NUMBER), Whole]] = Field(max_length=5_000)
    note: Paragraph = ""


class Withdrawal(Request):
    note: Paragraph = Field(min_length=1, description="Why.")


class Channel(Request):
    url: str = Field(max_length=2_000, pattern=ONE_LINE, description="A webhook, SMTP, MQTT or Apprise URL.")
    secret: Line = Field(default="", description="If given, a webhook's requests are signed with it.")
    min_severity: Severity = "minor"
    kinds: list[Kind] = ["query", "health"]
    digest_s: Seconds = Field(default=300, description="After a message, news is gathered for this long.")
    repeat_s: Seconds = Field(
        default=900, description="How often to repeat what is unacknowledged. 0: never."
    )


class ChannelStatus(BaseModel):
    name: str
    url: str = Field(description="Without its secrets.")
    min_severity: Severity
    kinds: list[Kind]
    digest_s: float
    repeat_s: float
    waiting: bool = Field(description="A message has yet to be delivered.")
    failure: str | None = Field(description="Why the latest attempt at that failed.")
    delivered_ms: int | None


class Item(Alarm, frozen=True):
    news: list[EventType | Literal["reminder"]] = Field(description="Since the message before, in order.")


class Message(BaseModel, frozen=True):
    """It is written once, so every attempt to deliver it says the same."""

    id: str
    subject: str
    text: str
    created_ms: int
    alarms: list[Item]


class Delivery(BaseModel):
    message: str
    channel: str
    subject: str
    created_ms: int
    delivered_ms: int | None
    attempts: int
    failure: str | None


class History(BaseModel):
    alarm: Alarm
    events: list[Event]
    told: list[Delivery]


def urgency(severity: Severity) -> int:
    """From 1 for the least, to 4."""
    return get_args(Severity)[::-1].index(severity) + 1


def worst_first(alarm: Alarm) -> tuple[object, ...]:
    """A key to sort by. Values of different rules cannot be compared, so each rule's stay together."""
    sign = -1 if alarm.worst == "highest" else 1
    by_value = alarm.value is None, sign * (alarm.value or 0)
    return -urgency(alarm.severity), alarm.kind != "query", alarm.rule, *by_value, alarm.since_ms, alarm.id
