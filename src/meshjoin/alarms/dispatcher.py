"""Empties the outbox. Each attempt has a thread of its own, so a receiver that hangs delays no other."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass

from meshjoin.alarms.outbox import Outbox, Waiting
from meshjoin.alarms.transports import PartlyDelivered, Undelivered, deliver

FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.5, 30.0  # after a failure, in real time. It doubles, and never gives up


@dataclass
class _Attempt:
    waiting: Waiting
    outcome: Future[None]
    pause_s: float  # that follows, if it fails
    retry_at_s: float | None = None  # once its failure is on record


class Dispatcher:
    def __init__(self, outbox: Outbox, check_lease: Callable[[], None], log: Callable[..., None]) -> None:
        self._outbox, self._check_lease, self._log = outbox, check_lease, log
        self._attempts: dict[str, _Attempt] = {}  # by channel

    def step(self, now_ms: int) -> None:
        """Records the attempts that have ended, and begins those that are due. It never waits."""
        for name, attempt in list(self._attempts.items()):
            if attempt.retry_at_s is None and attempt.outcome.done():
                self._record(now_ms, name, attempt)
        for name in self._outbox.failures():
            last = self._attempts.get(name)
            if last and (last.retry_at_s is None or time.monotonic() < last.retry_at_s):
                continue
            if waiting := self._outbox.oldest_waiting(name):
                self._check_lease()
                pause_s = min(2 * last.pause_s, LONGEST_PAUSE_S) if last else FIRST_PAUSE_S
                self._attempts[name] = attempt = _Attempt(waiting, Future(), pause_s)
                threading.Thread(target=_make, args=[attempt], daemon=True).start()

    def _record(self, now_ms: int, name: str, attempt: _Attempt) -> None:
        """If the store cannot be written, this is tried again. The message is not resent meanwhile."""
        error = attempt.outcome.exception()
        is_delivered = error is None or isinstance(error, PartlyDelivered)
        is_explained = isinstance(error, Undelivered | PartlyDelivered)  # any other's text may quote the URL
        failure = None if error is None else str(error) if is_explained else type(error).__name__
        self._outbox.note_attempt(now_ms, name, attempt.waiting.number, is_delivered, failure)
        self._log(
            "message", channel=name, id=attempt.waiting.message.id, delivered=is_delivered, failure=failure
        )
        if is_delivered:
            del self._attempts[name]
        else:
            attempt.retry_at_s = time.monotonic() + attempt.pause_s


def _make(attempt: _Attempt) -> None:
    try:
        deliver(attempt.waiting.channel, attempt.waiting.message)
    except Exception as error:  # no receiver, however odd, may stop the base
        attempt.outcome.set_exception(error)
    else:
        attempt.outcome.set_result(None)
