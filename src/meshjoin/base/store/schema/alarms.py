"""Alarms, and the outbox of messages about them. A `record` is a value of `meshjoin.alarms.model`, as JSON.
The other columns repeat those parts of it that are searched."""

from sqlalchemy import Column, Index, Table, Text, select

from meshjoin.base.store.schema import Json, Number, metadata

rules = Table(
    "alarm_rules",
    metadata,
    Column("name", Text, primary_key=True),
    Column("record", Text),  # NULL once it is deleted, so that alarms.toml does not bring it back
    Column("after_report", Number, nullable=False),  # the last that it has taken in
)

windows = Table(
    "alarm_windows",
    metadata,
    Column("rule", Text, primary_key=True),
    Column("start_ms", Number, primary_key=True),
    Column("record", Json, nullable=False),
)

alarms = Table(
    "alarms",
    metadata,
    Column("id", Number, primary_key=True),
    Column("rule", Text, nullable=False),
    Column("kind", Text, nullable=False),
    Column("urgency", Number, nullable=False),
    Column("raised_ms", Number, nullable=False),
    Column("acknowledged_ms", Number),
    Column("ended_ms", Number),
    Column("record", Text, nullable=False),
    Index("alarms_by_end", "ended_ms"),
    info={"expired": lambda table, before_ms: table.c.ended_ms < before_ms},
)


def _is_of_an_expired_alarm(table: Table, before_ms: int) -> object:
    kept = select(alarms.c.id).where(alarms.c.ended_ms.is_(None) | (alarms.c.ended_ms >= before_ms))
    return table.c.alarm.not_in(kept)


events = Table(
    "alarm_events",
    metadata,
    Column("event", Number, primary_key=True),
    Column("alarm", Number, nullable=False),
    Column("at_ms", Number, nullable=False),
    Column("type", Text, nullable=False),
    Column("kind", Text, nullable=False),
    Column("urgency", Number, nullable=False),
    Column("record", Text, nullable=False),
    Index("alarm_events_by_alarm", "alarm"),
    info={"expired": _is_of_an_expired_alarm},
)

channels = Table(
    "channels",
    metadata,
    Column("name", Text, primary_key=True),
    Column("record", Text, nullable=False),
    Column("after_event", Number, nullable=False),  # the last that has gone into a message
    Column("written_ms", Number),  # of its latest message about alarms
    Column("urgency", Number, nullable=False),  # of the worst alarm that that message raised
    Column("reminded_ms", Number, nullable=False),
    Column("delivered_ms", Number),
)

messages = Table(
    "messages",
    metadata,
    Column("number", Number, primary_key=True),
    Column("id", Text, nullable=False),
    Column("channel", Text, nullable=False),
    Column("subject", Text, nullable=False),
    Column("created_ms", Number, nullable=False),
    Column("delivered_ms", Number),
    Column("attempts", Number, nullable=False),
    Column("failure", Text),
    Column("record", Text, nullable=False),
    Index("messages_by_delivery", "delivered_ms"),
    info={"expired": lambda table, before_ms: table.c.delivered_ms < before_ms},
)

mentions = Table(
    "message_alarms",
    metadata,
    Column("alarm", Number, primary_key=True),
    Column("message", Number, primary_key=True),
    info={"expired": _is_of_an_expired_alarm},
)
