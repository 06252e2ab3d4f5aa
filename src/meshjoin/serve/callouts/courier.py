"""Takes one receiver through the events, in order and at least once, until it is set again or removed.

No new message leaves before its span has been committed, which only the active base can do. What is sent
again needs no commit, so a base that may have been superseded asks first.
"""

import logging
import math
import secrets
import threading
import time
from collections.abc import Callable
from concurrent.futures import wait
from contextlib import suppress
from typing import Any, NamedTuple

from meshjoin.alarms import records
from meshjoin.alarms.model import RANKS, Change, State
from meshjoin.alarms.receivers import Receivers, StoredReceiver
from meshjoin.serve.alarms import Event, Message
from meshjoin.serve.board import Board
from meshjoin.serve.callouts.senders import SENDERS, why_not
from meshjoin.serve.callouts.wording import RAISING
from meshjoin.serve.host import Host
from meshjoin.serve.logs import log
from meshjoin.serve.parts import in_a_thread
from meshjoin.store.errors import StoreError

EVENTS_AT_ONCE = 500  # under half a megabyte, which proxies let through
EVENTS_IN_A_DIGEST = 20_000
ANSWER_S = 20.0  # after which a receiver counts as failing, and a program's try is given up
RESUMED_ANSWER_S = 2.0  # the former, if an earlier base had no answer either
PEOPLE_ANSWER_S = 120.0  # people cannot drop a repeat by its id
LONGEST_ANSWER_S = 600.0  # RFC 5321 lets a mail server take so long over a mail
PATIENCE_FACTOR = 4  # after a try that ran out of time


class Outbox(NamedTuple):
    """What all couriers share."""

    host: Host
    board: Board
    receivers: Receivers
    is_active: Callable[[], bool]
    stop: threading.Event
    poll_s: float
    longest_retry_s: float


class Courier:
    def __init__(self, outbox: Outbox, receiver: StoredReceiver) -> None:
        self.name, self._sealed_url = receiver.name, receiver.sealed_url
        self._outbox, self._board = outbox, outbox.board
        self._taken = ""  # the id of the last message, which the store may have had no room to note
        self._sent_s = -math.inf
        self._sent_rank = -1  # of the worst alarm that the last message raised
        self._looked_to = 0  # up to this event, none is a reason to cut the wait short
        self._retry_s, self._failures, self._took_s = 0.0, 0, 0.0
        self._failing_s = RESUMED_ANSWER_S if receiver.sending > receiver.done else ANSWER_S

    def run(self) -> None:
        while receiver := self._receiver():
            has_moved = False
            with suppress(StoreError):
                has_moved = time.monotonic() >= self._retry_s and self._step(receiver)
            self._outbox.stop.wait(0 if has_moved else self._outbox.poll_s)

    def _receiver(self) -> StoredReceiver | None:
        """While this is its courier."""
        now = self._outbox.receivers.current.get(self.name)
        is_same = now and now.sealed_url == self._sealed_url
        return now if is_same and not self._outbox.stop.is_set() else None

    def _step(self, receiver: StoredReceiver) -> bool:
        """Returns whether there may be more to do at once."""
        if receiver.sending > receiver.done:
            return self._send(receiver)
        most = EVENTS_IN_A_DIGEST if receiver.kind == "apprise" else EVENTS_AT_ONCE
        if not (waiting := self._board.read(records.numbers_after, receiver.done, most)):
            return False
        if len(waiting) < most and receiver.done >= receiver.added and self._may_wait(receiver, waiting[-1]):
            return False
        self._note(receiver, sending=waiting[-1], message=f"{secrets.token_hex(6)}-{waiting[-1]}")
        return True

    def _may_wait(self, receiver: StoredReceiver, last: int) -> bool:
        """To gather a digest, unless an event up to `last` is worse than all that the last message raised."""
        if receiver.kind in ("mqtt", "alertmanager") or time.monotonic() - self._sent_s >= receiver.digest_s:
            return False
        for event in self._board.read(records.events_between, max(receiver.done, self._looked_to), last):
            is_worse = event.change in RAISING and RANKS[event.alarm.severity] > self._sent_rank
            if is_worse and receiver.wants(event.alarm):
                return False
            self._looked_to = event.event
        return True

    def _send(self, receiver: StoredReceiver) -> bool:
        events, id_ = self._events(receiver), f"{self._board.run_id}-{receiver.name}-{receiver.message}"
        if events and id_ != self._taken:
            message = Message(id=id_, mesh=self._outbox.host.deployment.settings.name, events=events)
            if not self._try(receiver, lambda url, wait_s: SENDERS[receiver.kind](url, message, wait_s)):
                return False
            log("receiver told", receiver=receiver.name, message=id_, events=len(events))
            self._taken, self._sent_s = id_, time.monotonic()
            self._sent_rank = max(
                (RANKS[e.alarm.severity] for e in events if e.change in RAISING), default=-1
            )
        proof = {"failure": None, "has_taken": True} if events else {}
        paged = receiver.paged if receiver.kind == "alertmanager" else receiver.sending
        self._note(receiver, done=receiver.sending, paged=paged, **proof)
        return True

    def _events(self, receiver: StoredReceiver) -> list[Event]:
        """Those of the message on its way. People get none of an alarm that it would leave on the shelf."""
        events = self._board.read(records.events_between, receiver.done, receiver.sending, receiver.added)
        events = [each for each in events if receiver.wants(each.alarm)]
        if receiver.kind == "apprise":
            last = max(receiver.sending, receiver.added)
            alarms = self._board.read(records.as_of, {each.alarm.alarm for each in events}, last)
            shelved = {alarm.alarm for alarm in alarms if alarm.state == State.SHELVED}
            events = [
                each
                for each in events
                if each.change != Change.KNOWN
                if each.alarm.state != State.SHELVED and each.alarm.alarm not in shelved
            ]
        return [*map(self._board.event, events)]

    def _try(self, receiver: StoredReceiver, send: Callable[[str, float], None]) -> bool:
        """Each try is given some times as long as the last one took, so a slow receiver gets through."""
        if not self._outbox.is_active():
            return False
        least_s = PEOPLE_ANSWER_S if receiver.kind == "apprise" else ANSWER_S
        wait_s = min(max(least_s, PATIENCE_FACTOR * self._took_s), LONGEST_ANSWER_S)
        began_s = time.monotonic()
        outcome = in_a_thread(lambda: send(self._outbox.receivers.url_of(receiver), wait_s))
        while not wait([outcome], self._outbox.poll_s).done:
            if time.monotonic() - began_s > PATIENCE_FACTOR * wait_s:  # it sends a byte now and then
                break
            if not (now := self._receiver()):
                return False
            if time.monotonic() - began_s > self._failing_s and not now.failure:
                self._note_failure(f"it has not answered for {self._failing_s:g} s")
        self._took_s, self._failing_s = time.monotonic() - began_s, ANSWER_S
        if error := outcome.exception() if outcome.done() else TimeoutError():
            self._retry_s = time.monotonic() + min(2**self._failures, self._outbox.longest_retry_s)
            self._note_failure(why_not(error))
        self._failures = self._failures + 1 if error else 0
        return not error

    def _note_failure(self, why: str) -> None:
        if (receiver := self._receiver()) and why != receiver.failure:
            with suppress(StoreError):
                self._note(receiver, failure=why)
                log("receiver failed", logging.ERROR, receiver=receiver.name, reason=why)

    def _note(self, receiver: StoredReceiver, **progress: Any) -> None:
        if not self._outbox.stop.is_set():
            self._outbox.host.call(lambda *_: self._outbox.receivers.note(receiver, **progress))
