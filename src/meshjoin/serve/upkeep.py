"""Has the base remove what is older than the period kept, in short turns of its loop."""

import threading
import time
from contextlib import suppress
from datetime import UTC, datetime, timedelta

from meshjoin.base.retention import Keeping
from meshjoin.serve.backend import Backend
from meshjoin.serve.logs import Audit
from meshjoin.serve.mqtt import Publisher
from meshjoin.store.errors import StoreError

EVERY_S = 60.0
REST = 9  # times as long as a turn took, while there is more to remove


def keep_up(
    backend: Backend, publisher: Publisher | None, audit: Audit, keep_ms: int, stop: threading.Event
) -> None:
    def take_a_turn() -> bool:
        keeping = Keeping(keep_ms, publisher.unsent_ms() if publisher else None)
        return backend.host.call(lambda base, now_ms: base.retention.step(now_ms, keeping))

    rest_s = EVERY_S
    while not stop.wait(rest_s):
        rest_s, began_s = EVERY_S, time.monotonic()
        with suppress(StoreError):  # as on a full disk, or a standby
            if take_a_turn():
                rest_s = min(REST * (time.monotonic() - began_s), EVERY_S)
        audit.remove_before(datetime.now(UTC) - timedelta(milliseconds=keep_ms))
