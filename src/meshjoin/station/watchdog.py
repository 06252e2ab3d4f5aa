"""Tells systemd that the base is alive, so that one whose loop hangs is restarted, and a standby can act."""

import os
import socket
import time
from contextlib import suppress

EVERY_S = 1.0


class Watchdog:
    """Does nothing unless systemd has started the process."""

    def __init__(self) -> None:
        address = os.environ.get("NOTIFY_SOCKET", "")
        self._address = "\0" + address[1:] if address.startswith("@") else address
        self._due_s = 0.0

    def feed(self) -> None:
        if self._address and (now_s := time.monotonic()) >= self._due_s:
            self._due_s = now_s + EVERY_S
            with suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as line:
                line.sendto(b"WATCHDOG=1", socket.MSG_DONTWAIT, self._address)
