"""What keeps any base from answering out of a store that is behind. It works in any of a base's processes.

Before each answer, etcd is asked for the log's head, and the store must reach that. So whatever one base has
confirmed, every base shows. That goes for the active base too, which may have been deposed unawares.
"""

import ssl
import threading
import time
from pathlib import Path

from meshjoin.standby.confirmed import stored_number
from meshjoin.standby.etcd import Etcd, NoAnswer
from meshjoin.standby.log import EtcdLog
from meshjoin.standby.roster import Roster
from meshjoin.standby.term import uptime_s
from meshjoin.store.copies import Copies
from meshjoin.store.errors import NotActive

PATIENCE_S, RETRY_EVERY_S = 3.0, 0.01


class Barrier:
    def __init__(self, roster: Roster, store_path: Path) -> None:
        self.urls = [each.api_url for each in roster.bases]
        self._roster, self._path, self._log = roster, store_path, EtcdLog(Etcd(roster))
        self._lock = threading.Lock()
        self._asked_s, self._active, self._reached = 0.0, "", -1

    def __reduce__(self) -> tuple[object, ...]:
        return Barrier, (self._roster, self._path)

    def tls(self) -> ssl.SSLContext:
        """For the other bases' APIs."""
        tls = self._roster.tls()
        tls.check_hostname = False  # it trusts one certificate, which all of them show
        return tls

    def catch_up(self) -> str | None:
        """Returns once the store holds all that was confirmed before the call: None if this base is the
        active one, or else that one's URL, which is empty if there is none. Raises NotActive.

        Those who wait together share one question to etcd."""
        called_s = uptime_s()
        if self._lock.acquire(timeout=PATIENCE_S):
            try:
                while self._asked_s < called_s and uptime_s() < called_s + PATIENCE_S:
                    self._ask(called_s + PATIENCE_S)
            finally:
                self._lock.release()
        if self._asked_s < called_s:
            raise NotActive("this base is cut off from the others, or has yet to catch up with them")
        if (active := self._active) == self._roster.name:
            return None
        return active and self._roster.machine(active).api_url

    def _ask(self, until_s: float) -> None:
        asked_s = uptime_s()
        try:
            sight = self._log.look()
        except NoAnswer:
            return time.sleep(5 * RETRY_EVERY_S)
        while not self._has_reached(sight.head.number):
            if uptime_s() > until_s:
                return None
            time.sleep(RETRY_EVERY_S)
        self._active, self._asked_s = sight.active.name, asked_s

    def _has_reached(self, number: int) -> bool:
        if copies := Copies.of(self._path):
            self._reached = copies.position.number
        elif self._reached < number:
            self._reached = stored_number(self._path)
        return self._reached >= number
