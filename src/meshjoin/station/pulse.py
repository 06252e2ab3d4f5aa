"""Tells a process that has been stopped from a loop that was only busy. Either makes a timer late."""

import threading
import time

BEAT_S = 0.1
STOPPED_S = 1.0


class Pulse:
    """A thread that goes on beating however busy the loop is."""

    def __init__(self) -> None:
        self._beat_s, self._has_missed, self._lock = time.monotonic(), False, threading.Lock()

    def run(self, done: threading.Event) -> None:
        while not done.wait(BEAT_S):
            with self._lock:
                self._beat()

    def was_stopped(self) -> bool:
        """Since this was last asked."""
        with self._lock:
            self._beat()
            has_missed, self._has_missed = self._has_missed, False
        return has_missed

    def _beat(self) -> None:
        now_s = time.monotonic()
        self._has_missed |= now_s - self._beat_s > STOPPED_S
        self._beat_s = now_s
