"""What each channel is told, and when: a transactional outbox.

A channel has a cursor into the alarms' events. One transaction turns the events that follow it into a
message, and moves the cursor past them. The message is then sent until the receiver accepts it, and only
after that marked as delivered. So a crash or an outage can repeat a message, with the same id and text, but
cannot lose an event.

A channel is given no new message while one is waiting. A receiver that comes back after a night therefore
gets that one, and then a digest of all the rest.
"""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from sqlalchemy import ColumnElement, Row, Table, delete, func, insert, select, update

from meshjoin.alarms import wording
from meshjoin.alarms.errors import NotFound, Refusal
from meshjoin.alarms.model import Alarm, Channel, ChannelStatus, Delivery, Event, Item, Message, urgency
from meshjoin.alarms.records import IS_OPEN, Records, numbers
from meshjoin.alarms.transports import transport_for
from meshjoin.base.store.schema.alarms import alarms, channels, events, mentions, messages
from meshjoin.scenario.model import Origin

MOST_EVENTS = 5_000  # in one message
IS_WAITING = messages.c.delivered_ms.is_(None)
DELIVERY = [messages.c.id.label("message"), *(messages.c[name] for name in list(Delivery.model_fields)[1:])]


class Waiting(NamedTuple):
    number: int
    channel: Channel
    message: Message


class Outbox:
    """Any thread may read it or change a channel, but only one may call `write_due`."""

    def __init__(self, records: Records, origin: Origin | None, sender: str, first_number: int) -> None:
        """`sender` tells this deployment's messages from another's."""
        self._records, self._database, self._origin, self._sender = records, records.database, origin, sender
        self._numbers = numbers(self._database, messages.c.number, first_number)

    def channels(self) -> list[ChannelStatus]:
        failures = self.failures()
        return [
            ChannelStatus(
                **channel.model_dump(exclude={"url", "secret"}),
                name=row.name,
                url=transport_for(channel).shown,
                waiting=row.name in failures,
                failure=failures.get(row.name),
                delivered_ms=row.delivered_ms,
            )
            for row in self._database.rows(select(channels).order_by(channels.c.name))
            for channel in [Channel.model_validate_json(row.record)]
        ]

    def failures(self) -> dict[str, str | None]:
        """For each channel that has a message waiting, why the last attempt failed, if there has been one."""
        newest_first = (
            select(messages.c.channel, messages.c.failure)
            .where(IS_WAITING)
            .order_by(messages.c.number.desc())
        )
        return {channel: failure for channel, failure in self._database.rows(newest_first)}

    def deliveries(self, channel: str | None, limit: int) -> list[Delivery]:
        """The most recent, oldest first."""
        return self._deliveries(*[messages.c.channel == channel] * bool(channel), limit=limit)

    def deliveries_about(self, alarm_id: int) -> list[Delivery]:
        return self._deliveries(
            messages.c.number.in_(select(mentions.c.message).where(mentions.c.alarm == alarm_id))
        )

    def put_channel(self, now_ms: int, name: str, channel: Channel) -> ChannelStatus:
        """A new one is first told of the alarms that nobody has acknowledged. Raises Refusal."""
        try:
            transport_for(channel)
        except ValueError as error:
            raise Refusal(str(error)) from None
        with self._database.write():
            if not self._change(name, record=channel.model_dump_json()):
                self._add_channel(now_ms, name, channel)
            return next(status for status in self.channels() if status.name == name)

    def delete_channel(self, name: str) -> None:
        """With the messages that were waiting for it. Raises NotFound."""
        with self._database.write() as db:
            self._require(name)
            db.execute(delete(channels).where(channels.c.name == name))
            db.execute(delete(messages).where(messages.c.channel == name, IS_WAITING))

    def try_channel(self, now_ms: int, name: str, by: str) -> Delivery:
        """Raises NotFound."""
        with self._database.write():
            self._require(name)
            number = self._add(name, lambda id_: wording.trial_message(id_, now_ms, by))
            return self._deliveries(messages.c.number == number)[0]

    def write_due(self, now_ms: int, is_last_chance: bool = False) -> None:
        """Writes a message for each channel that should have one now."""
        waiting = self.failures()
        for row in self._database.rows(select(channels).where(channels.c.name.not_in(waiting))):
            channel = Channel.model_validate_json(row.record)
            is_reminding = self._is_reminder_due(now_ms, row, channel)
            if is_reminding or self._is_news_due(now_ms, row, channel, is_last_chance):
                self._write(now_ms, row, channel, is_reminding)

    def oldest_waiting(self, name: str) -> Waiting | None:
        joined = select(messages.c.number, channels.c.record, messages.c.record).where(
            messages.c.channel == channels.c.name
        )
        oldest = joined.where(channels.c.name == name, IS_WAITING).order_by(messages.c.number).limit(1)
        for number, channel, message in self._database.rows(oldest):
            return Waiting(number, Channel.model_validate_json(channel), Message.model_validate_json(message))
        return None

    def note_attempt(
        self, now_ms: int, name: str, number: int, is_delivered: bool, failure: str | None
    ) -> None:
        outcome = {"delivered_ms": now_ms if is_delivered else None, "failure": failure}
        with self._database.write() as db:
            this = update(messages).where(messages.c.number == number)
            db.execute(this.values(attempts=messages.c.attempts + 1, **outcome))
            if is_delivered:
                self._change(name, delivered_ms=now_ms)

    def _add_channel(self, now_ms: int, name: str, channel: Channel) -> None:
        with self._database.write() as db:
            row = {"name": name, "record": channel.model_dump_json(), "urgency": 0, "reminded_ms": now_ms}
            db.execute(insert(channels), row | {"after_event": self._records.last_event()})
            if items := _items([], self._records.alarms(*_unanswered(channel))):
                self._add(name, lambda id_: wording.message(id_, now_ms, items, self._origin))

    def _is_news_due(self, now_ms: int, row: Row[Any], channel: Channel, is_last_chance: bool) -> bool:
        """News waits for the next digest, unless an alarm is worse than any that the last message raised."""
        news = select(events.c.event).where(events.c.event > row.after_event, *_wanted(events, channel))
        if (
            not is_last_chance
            and row.written_ms is not None
            and now_ms < row.written_ms + 1000 * channel.digest_s
        ):
            news = news.where(events.c.type == "raised", events.c.urgency > row.urgency)
        return bool(self._database.rows(news.limit(1)))

    def _is_reminder_due(self, now_ms: int, row: Row[Any], channel: Channel) -> bool:
        by_ms = now_ms - round(1000 * channel.repeat_s)
        if not channel.repeat_s or row.reminded_ms > by_ms or row.reminded_ms == now_ms:
            return False
        overdue = select(func.count()).where(alarms.c.raised_ms <= by_ms, *_unanswered(channel))
        return bool(self._database.rows(overdue)[0][0])

    def _write(self, now_ms: int, row: Row[Any], channel: Channel, is_reminding: bool) -> None:
        """The message is put together before the transaction, which holds up the base's own."""
        news = self._records.events(
            events.c.event > row.after_event, *_wanted(events, channel), limit=MOST_EVENTS
        )
        if len(news) == MOST_EVENTS:  # a reminder would run ahead of the news that is left over
            is_reminding = False
        current = {alarm.id: alarm for alarm in self._records.alarms(IS_OPEN, *_wanted(alarms, channel))}
        unacknowledged = [alarm for alarm in current.values() if is_reminding and not alarm.acknowledged_by]
        if not (items := [_freshened(item, current) for item in _items(news, unacknowledged)]):
            return
        with self._database.write():
            if self._change(
                row.name,
                after_event=news[-1].event if news else row.after_event,
                written_ms=now_ms,
                urgency=max((urgency(item.severity) for item in items if "raised" in item.news), default=0),
                reminded_ms=now_ms if is_reminding else row.reminded_ms,
            ):
                self._add(row.name, lambda id_: wording.message(id_, now_ms, items, self._origin))

    def _add(self, name: str, compose: Callable[[str], Message]) -> int:
        with self._database.write() as db:
            number = next(self._numbers)
            message = compose(f"{self._sender}-m{number}")
            row = message.model_dump(include={"id", "subject", "created_ms"}) | {
                "number": number,
                "channel": name,
            }
            db.execute(insert(messages), row | {"attempts": 0, "record": message.model_dump_json()})
            if message.alarms:
                db.execute(
                    insert(mentions), [{"alarm": item.id, "message": number} for item in message.alarms]
                )
        return number

    def _change(self, name: str, **values: object) -> bool:
        """False if there is no such channel."""
        with self._database.write() as db:
            return bool(db.execute(update(channels).where(channels.c.name == name).values(values)).rowcount)

    def _require(self, name: str) -> None:
        if not self._database.rows(select(channels.c.name).where(channels.c.name == name)):
            raise NotFound(f"there is no channel named {name}")

    def _deliveries(self, *conditions: ColumnElement[bool], limit: int | None = None) -> list[Delivery]:
        newest = select(*DELIVERY).where(*conditions).order_by(messages.c.number.desc()).limit(limit)
        return [Delivery(**row._asdict()) for row in self._database.rows(newest)[::-1]]


def _wanted(table: Table, channel: Channel) -> list[ColumnElement[bool]]:
    return [table.c.kind.in_(channel.kinds), table.c.urgency >= urgency(channel.min_severity)]


def _unanswered(channel: Channel) -> list[ColumnElement[bool]]:
    return [IS_OPEN, alarms.c.acknowledged_ms.is_(None), *_wanted(alarms, channel)]


def _items(news: Sequence[Event], unacknowledged: Sequence[Alarm]) -> list[Item]:
    """One for each alarm, as it was at the last of its events."""
    told: dict[int, tuple[Alarm, list[Any]]] = {}
    for alarm, word in [*((e.alarm, e.type) for e in news), *((each, "reminder") for each in unacknowledged)]:
        _, words = told.get(alarm.id, (alarm, []))
        told[alarm.id] = alarm, words if word == "reminder" and "raised" in words else [*words, word]
    return [Item(**dict(alarm), news=words) for alarm, words in told.values()]


def _freshened(item: Item, current: dict[int, Alarm]) -> Item:
    """Values change without an event, and a digest may have waited for minutes."""
    newer = (
        current[item.id].model_dump(include={"value", "peak", "last_match_ms"}) if item.id in current else {}
    )
    return item.model_copy(update=newer)
