"""What a backup of one of several bases must hold: all that any of them had confirmed when it began."""

import sqlite3
import time
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from typing import TypeVar

from meshjoin.standby.etcd import Etcd, NoAnswer
from meshjoin.standby.log import EtcdLog
from meshjoin.standby.roster import Roster
from meshjoin.store.entries import Position, position_of
from meshjoin.store.file import connect_to_read

PATIENCE_S, RETRY_EVERY_S = 15.0, 0.1  # longer than a failover

T = TypeVar("T")


class Confirmed:
    def __init__(self, roster: Roster, store_path: Path) -> None:
        """Asks etcd what that is now, and gives the store some time to get there. Raises OSError."""
        self._log = EtcdLog(Etcd(roster))
        self._advice = (
            "so no backup has been made. Make it on another machine. If the others are lost for good, "
            f"move {roster.home} away first"
        )
        self._head = self._insist(self._log.look).head.position
        give_up_s = time.monotonic() + PATIENCE_S
        while stored_number(store_path) < self._head.number and time.monotonic() < give_up_s:
            time.sleep(RETRY_EVERY_S)

    def require_in(self, copy: Position) -> None:
        """Raises OSError unless a store at that position holds it all, and nothing that the log lacks."""
        if (lacking := self._head.number - copy.number) > 0:
            raise OSError(f"this base is behind the others by {lacking:,} of their commits, {self._advice}")
        if copy != self._head:
            logged = self._insist(lambda: list(self._log.read(copy.number - 1, copy.number)))
            if [each.entry.position for each in logged] != [copy]:
                raise OSError(f"this base holds commits that the others' log lacks, {self._advice}")

    def _insist(self, ask: Callable[[], T]) -> T:
        give_up_s = time.monotonic() + PATIENCE_S
        while True:
            with suppress(NoAnswer):
                return ask()
            if time.monotonic() > give_up_s:
                raise OSError(f"without a quorum of etcd this base may be behind the others, {self._advice}")
            time.sleep(RETRY_EVERY_S)


def stored_number(store_path: Path) -> int:
    """Of its last commit, or -1 if it cannot be read."""
    with suppress(sqlite3.Error, OSError), closing(connect_to_read(store_path)) as db:
        db.execute("BEGIN")
        return position_of(db).number
    return -1
