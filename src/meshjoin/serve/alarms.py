"""What the API takes and gives of alarms and their receivers. Messages to receivers use the same shapes."""

from datetime import datetime
from typing import Annotated

from pydantic import BaseModel, ConfigDict, Field, StrictBool

from meshjoin.alarms import model
from meshjoin.alarms.model import WHOLE, Choice, Number, Rule, Seen
from meshjoin.serve.schemas import LONGEST_SQL

LONGEST_SHELF_S = 30 * 86_400
RECEIVER_NAME = "^[a-z][a-z0-9_-]{0,63}$"


class Alarm(model.Alarm):
    id: str = Field(description="The run's and the alarm's. No other alarm ever has it.")
    since: datetime | None
    last_match: datetime | None
    severity_at: datetime | None = None
    again_at: datetime | None = None
    peak_at: datetime | None = None
    raised: datetime | None
    unknown_since: datetime | None
    shelved_until: datetime | None
    ended: datetime | None
    latitude: float | None = Field(description="Of its first node.")
    longitude: float | None


class Event(model.Event):
    id: str
    epoch: int = Field(default=0, description="As a report's. In a new one, a flood may be told again.")
    at: datetime | None
    alarm: Alarm


class Message(BaseModel):
    """What a receiver is sent. If it comes again, it has the same id."""

    id: str
    mesh: str
    events: list[Event]


class NamedRule(Rule):
    query: str
    warning: str | None = Field(
        default=None,
        description="From setting it: of its admission, what it cannot watch, and what clears it.",
    )


class NewRule(Rule):
    sql: str | None = Field(default=None, max_length=LONGEST_SQL, description="To submit the query as well.")
    version: str | None = Field(
        default=None,
        max_length=64,
        description="That of the text which `sql` replaces. If the query has another, the answer is 409.",
    )
    at_once: StrictBool = Field(default=True, description="Begin with the next window to end.")
    override_energy: StrictBool = False
    replaces: Rule | None = Field(
        default=None,
        description="The rule that was edited, or null if there was none. If this is sent, and the query has "
        "been given another since, the answer is 409.",
    )


class Action(BaseModel):
    model_config = ConfigDict(extra="forbid")

    alarms: list[Number] = Field(min_length=1, max_length=5_000)
    seen: list[Seen] = Field(
        default=[],
        description="Each as it was seen, or else as it was raised. If it is worse, it is refused.",
    )
    user: str | None = Field(default=None, max_length=64, description="Who, if the token is no user's own.")
    note: str | None = Field(default=None, max_length=500)


class Shelving(Action):
    for_s: Annotated[int, Field(ge=1, le=LONGEST_SHELF_S, strict=True), WHOLE]


class NewReceiver(Choice):
    model_config = ConfigDict(extra="forbid")

    url: str = Field(max_length=2_000, description="It is never shown again, nor logged.")


class Receiver(Choice):
    name: str
    scheme: str = Field(description="All that is shown of its address.")
    done: int = Field(description="It has taken all that it wants of the events up to this one.")
    waiting: int = Field(description="The events after that.")
    failure: str | None = Field(description="Why a try has failed, until it next takes a message.")


def warnings(*some: str | None) -> str | None:
    return ". ".join(filter(None, some)) or None
