"""Alarms, their rules and histories, and the outbox."""

from alembic import op
from sqlalchemy import Column, Index, Text

from meshjoin.base.store.schema import Number

revision = "0003"
down_revision = "0002"


def upgrade() -> None:
    _create_alarms()
    _create_outbox()


def _create_alarms() -> None:
    op.create_table(
        "alarm_rules",
        Column("name", Text, primary_key=True),
        Column("record", Text),
        Column("after_report", Number, nullable=False),
    )
    op.create_table(
        "alarm_windows",
        Column("rule", Text, primary_key=True),
        Column("start_ms", Number, primary_key=True),
        Column("record", Text, nullable=False),
    )
    op.create_table(
        "alarms",
        Column("id", Number, primary_key=True),
        Column("rule", Text, nullable=False),
        Column("kind", Text, nullable=False),
        Column("urgency", Number, nullable=False),
        Column("raised_ms", Number, nullable=False),
        Column("acknowledged_ms", Number),
        Column("ended_ms", Number),
        Column("record", Text, nullable=False),
        Index("alarms_by_end", "ended_ms"),
    )
    op.create_table(
        "alarm_events",
        Column("event", Number, primary_key=True),
        Column("alarm", Number, nullable=False),
        Column("at_ms", Number, nullable=False),
        Column("type", Text, nullable=False),
        Column("kind", Text, nullable=False),
        Column("urgency", Number, nullable=False),
        Column("record", Text, nullable=False),
        Index("alarm_events_by_alarm", "alarm"),
    )


def _create_outbox() -> None:
    op.create_table(
        "channels",
        Column("name", Text, primary_key=True),
        Column("record", Text, nullable=False),
        Column("after_event", Number, nullable=False),
        Column("written_ms", Number),
        Column("urgency", Number, nullable=False),
        Column("reminded_ms", Number, nullable=False),
        Column("delivered_ms", Number),
    )
    op.create_table(
        "messages",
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
    )
    op.create_table(
        "message_alarms",
        Column("alarm", Number, primary_key=True),
        Column("message", Number, primary_key=True),
    )
