"""What the service must know where a deployment has several bases, and what it then keeps in the store."""

import ssl
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Protocol

from meshjoin.base.results.published import Published
from meshjoin.serve.host import Host
from meshjoin.store.errors import NotActive, StoreError

BROKER_CURSOR = "mqtt cursor"  # a key of the store's state
BROKER_NAME = "mqtt.cursor"  # a file of the base's folder
LOOK_EVERY_S = 0.1


class Bases(Protocol):
    """It can be pickled, and works in any of a base's processes."""

    urls: list[str]  # of every base's API

    def tls(self) -> ssl.SSLContext:
        """Which trusts those."""

    def catch_up(self) -> str | None:
        """Returns once the store holds all that was confirmed before the call: None if this base is the
        active one, or else that one's URL, which is empty if there is none. Raises NotActive."""


def once_active(host: Host, part: Callable[[threading.Event], None], stop: threading.Event) -> None:
    """A base that has become active stays so for as long as its process runs."""
    while not stop.is_set():
        try:
            host.call(lambda *_: None)
        except NotActive:
            stop.wait(LOOK_EVERY_S)
        else:
            return part(stop)
    return None


def acknowledged_in(folder: Path) -> int:
    """The last report that the broker has taken. One whose cursor cannot be read has had nothing."""
    with suppress(FileNotFoundError, ValueError):
        return int((folder / BROKER_NAME).read_text())
    return 0


class SharedCursor:
    """The MQTT broker's, so that a base which takes over, or is restored, goes on from there."""

    def __init__(self, host: Host, archive: Published, bases: Bases | None) -> None:
        self._host, self._archive, self._bases = host, archive, bases

    def is_active(self) -> bool:
        with suppress(NotActive):
            return not self._bases or self._bases.catch_up() is None
        return False

    def load(self) -> int:
        return self._archive.state(BROKER_CURSOR) or 0

    def save(self, number: int) -> None:
        with suppress(StoreError):  # it then lags, and more is repeated
            if number > self.load():
                self._host.call(lambda base, _: base.store.put_state(BROKER_CURSOR, number))
