"""Keeps an Alertmanager's alerts firing until their alarms have ended and it has had the time to page.

It looks at a group of alerts 30 s after the first comes, and then every 5 minutes. One that has come and gone
between two looks pages nobody. So a message only makes alerts fire, and a second cursor, `paged`, follows
the first at that distance. An alarm's alerts end once it has ended and `paged` has passed what raised them.

How long they have fired is kept in the store, so no restart begins that anew. The time in which no base ran
does not count, as Alertmanager may have been down with it.
"""

import math
import time
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

from meshjoin.alarms import records
from meshjoin.alarms.model import LAST_NUMBER, OPEN, Alarm, Event
from meshjoin.alarms.receivers import FormerReceiver, StoredReceiver
from meshjoin.alarms.told import PUT_BACK
from meshjoin.serve.callouts.courier import Courier, Outbox
from meshjoin.serve.callouts.senders import (
    ALERT_LIFE,
    FIRING,
    PAGING,
    alerts_of,
    end_alerts,
    send_alerts,
    started_unix_s,
)
from meshjoin.store.epochs import epochs_of
from meshjoin.store.tables import state_of

LEAST_PAGING_S = 35.0  # of real time, since an emulated mesh's clock may be fast
NOTE_EVERY_MS = 10_000  # so a restart loses no more of that time


class Delivery(NamedTuple):
    """Alertmanager has had the events up to `last` since then."""

    last: int
    at_ms: int
    at_s: float

    def has_paged(self, now_ms: int) -> bool:
        is_old = now_ms - self.at_ms >= 1000 * PAGING.total_seconds()
        return is_old and time.monotonic() - self.at_s >= LEAST_PAGING_S


class _ToAlertmanager(Courier):
    def _show(self, receiver: StoredReceiver, firing: Sequence[Alarm], ended: Sequence[Alarm]) -> bool:
        both = [*map(self._board.alarm, firing)], [*map(self._board.alarm, ended)]
        return self._try(receiver, lambda url, wait_s: send_alerts(url, *both, wait_s))


class AlertCourier(_ToAlertmanager):
    def __init__(self, outbox: Outbox, receiver: StoredReceiver, repeat_s: float) -> None:
        super().__init__(outbox, receiver)
        self._repeat_s, self._repeated_s = repeat_s, -math.inf
        self._deliveries, self._noted_ms = deque[Delivery](), 0
        self._fired_before = receiver.fired
        self._losses: object = [[], None]  # of the store, as it last saw them
        self._lost: Delivery | None = None  # when that was, until it has ended all their alerts
        self._has_swept = False  # since then
        self._shown = -1, -1  # the two cursors, as its alerts stand

    def _step(self, receiver: StoredReceiver) -> bool:
        has_moved = super()._step(receiver)
        if not has_moved and receiver.sending <= receiver.done:
            self._bring_up_to_date(receiver)
            if not self._failures:
                self._end_strays(receiver)
        if self._failures:
            self._begin_anew()
        if not self._fired_before:
            self._note_times(receiver)
        return has_moved

    def _end_strays(self, receiver: StoredReceiver) -> None:
        """After a loss of the store, no event that is owed may end some alerts. That of an alarm which it has
        never heard of ends only once its flood, if that goes on, has had the time to be raised again."""
        read, now_ms = self._board.read, self._outbox.host.now_ms
        if (losses := read(lambda db: [epochs_of(db), state_of(db, PUT_BACK)])) != self._losses:
            self._losses, self._lost, self._has_swept = losses, Delivery(0, now_ms, time.monotonic()), False
        if not self._lost or (not (is_last := self._lost.has_paged(now_ms)) and self._has_swept):
            return
        if is_last and not self._has_heard_a_node(self._lost.at_ms):
            self._lost = Delivery(0, now_ms, time.monotonic())
            return
        alike = (each for each in self._outbox.receivers.current.values() if each.kind == receiver.kind)
        paged = min(each.paged for each in [receiver, *alike])

        def sweep(url: str, wait_s: float) -> None:
            alerts = alerts_of(url, self._board.run_id, wait_s)
            known = read(records.as_of, dict(alerts), LAST_NUMBER)
            is_over = {each.alarm: each.state not in OPEN and each.event <= paged for each in known}
            if strays := [labels for number, labels in alerts if is_over.get(number, is_last)]:
                end_alerts(url, strays, wait_s)

        if self._try(receiver, sweep):
            self._lost, self._has_swept = None if is_last else self._lost, True

    def _has_heard_a_node(self, since_ms: int) -> bool:
        """Or no flood could be raised again, and this may be a copy that runs beside the real base."""
        nodes = self._outbox.host.call(lambda base, now_ms: base.catalog_api.status(now_ms)["nodes"])
        return any((each["heard_ms"] or 0) > since_ms for each in nodes)

    def _begin_anew(self) -> None:
        """Alertmanager may have forgotten all."""
        self._deliveries.clear()
        self._shown, self._fired_before = (-1, -1), ()

    def _has_kept_running(self, receiver: StoredReceiver) -> bool:
        """It can restart between two deliveries, and then waits anew before it pages."""
        said_s: list[float] = []
        if not self._try(receiver, lambda url, wait_s: said_s.append(started_unix_s(url, wait_s))):
            return False
        if has_restarted := 0 < receiver.started_unix_s < said_s[0]:
            self._begin_anew()
            self._repeated_s = -math.inf
        if receiver.started_unix_s < said_s[0]:
            self._note(receiver, started_unix_s=said_s[0], fired=() if has_restarted else receiver.fired)
        return not has_restarted

    def _note_times(self, receiver: StoredReceiver) -> None:
        now_ms, now_s = self._outbox.host.now_ms, time.monotonic()
        fired = tuple(
            (last, now_ms - at_ms, round(now_s - at_s, 1)) for last, at_ms, at_s in self._deliveries
        )
        if fired != receiver.fired and (not fired or now_ms - self._noted_ms >= NOTE_EVERY_MS):
            self._noted_ms = now_ms
            self._note(receiver, fired=fired)

    def _bring_up_to_date(self, receiver: StoredReceiver) -> None:
        now_ms, deliveries = self._outbox.host.now_ms, self._deliveries
        paged = max([receiver.paged, *(each.last for each in deliveries if each.has_paged(now_ms))])
        is_repeat = time.monotonic() - self._repeated_s >= self._repeat_s
        if not is_repeat and self._shown == (paged, receiver.done):
            return
        events = self._board.read(records.events_between, receiver.paged, receiver.done, receiver.added)
        events = [each for each in events if receiver.wants(each.alarm)]
        unpaged = _raised_after(paged, events)
        ended = {each.alarm.alarm: each.alarm for each in events if each.alarm.state not in OPEN}
        firing = [ended.pop(number) for number in unpaged if number in ended]
        if is_repeat:
            firing += filter(receiver.wants, self._board.read(records.open_alarms))
        if is_repeat or firing or ended:
            if (is_repeat or firing) and not self._show(receiver, firing, []):
                return
            if not self._has_kept_running(receiver):
                return
            if ended and not self._show(receiver, [], [*ended.values()]):
                return
            if not receiver.is_well:
                self._note(receiver, failure=None, has_taken=True)
        if is_repeat:
            self._repeated_s = time.monotonic()
        paged = paged if unpaged else receiver.done
        if paged != receiver.paged:
            self._note(receiver, paged=paged)
        now_ms, now_s = self._outbox.host.now_ms, time.monotonic()
        deliveries += (Delivery(last, now_ms - ms, now_s - s) for last, ms, s in self._fired_before)
        self._fired_before = ()
        if not deliveries or deliveries[-1].last < receiver.done:
            deliveries.append(Delivery(receiver.done, now_ms, now_s))
        while deliveries and deliveries[0].last <= paged:
            deliveries.popleft()
        self._shown = paged, receiver.done


class FormerAlertCourier(_ToAlertmanager):
    """Ends the alerts that a receiver was sent before it was changed or removed, each with its alarm."""

    def __init__(self, outbox: Outbox, former: FormerReceiver) -> None:
        super().__init__(outbox, former)
        left_s = time.monotonic() - max(time.time() - former.left_unix_s, 0)
        self._former, self._delivery = former, Delivery(former.left, former.left_ms, left_s)
        self._ended = set[int]()
        self._looked_at: object = None

    def _receiver(self) -> StoredReceiver | None:
        is_kept = self._former in self._outbox.receivers.former
        return self._former if is_kept and not self._outbox.stop.is_set() else None

    def _step(self, receiver: StoredReceiver) -> bool:
        host, receivers = self._outbox.host, self._outbox.receivers
        has_lapsed = host.now_ms - self._former.left_ms > 1000 * ALERT_LIFE.total_seconds()
        if has_lapsed or self._end_alerts():
            host.call(lambda *_: receivers.forget(self._former))
        return False

    def _end_alerts(self) -> bool:
        """Returns whether none is left."""
        former, read, receivers = self._former, self._board.read, self._outbox.receivers
        has_paged = self._delivery.has_paged(self._outbox.host.now_ms)
        if (news := (read(lambda db: [records.last_event(db)]), has_paged)) == self._looked_at:
            return False
        numbers = {each.alarm for each in read(records.open_alarms)}
        events = read(records.events_between, former.paged, LAST_NUMBER, former.added)
        then = read(records.as_of, numbers.union(each.alarm.alarm for each in events), former.left)
        sent = read(
            records.as_of, {each.alarm for each in then if former.wants(each)} - self._ended, LAST_NUMBER
        )
        url = receivers.url_of(former)
        heirs = [e for e in receivers.current.values() if (e.kind, receivers.url_of(e)) == (former.kind, url)]
        left = [alarm for alarm in sent if not any(_will_end(heir, alarm) for heir in heirs)]
        unpaged = _raised_after(LAST_NUMBER if has_paged else former.paged, events)
        ended = [each for each in left if each.state not in OPEN and each.alarm not in unpaged]
        if ended and not self._show(former, [], ended):
            return False
        self._ended.update(each.alarm for each in ended)
        self._looked_at = news
        return len(ended) == len(left)

    def _note_failure(self, why: str) -> None:
        """An address that has been given up may well be dead."""


def _will_end(receiver: StoredReceiver, alarm: Alarm) -> bool:
    return receiver.wants(alarm) and (alarm.state in OPEN or alarm.event > receiver.added)


def _raised_after(last: int, events: Sequence[Event]) -> set[int]:
    return {each.alarm.alarm for each in events if each.change in FIRING and each.event > last}
