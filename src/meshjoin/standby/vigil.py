"""Tells a machine that has run all along from one that may have been taken back with its memory.

The latter never starts, so `recovery` does not hold it up. But it has lost time: its uptime has gone on by
less than the others'. So each member notes the others' uptimes while it has a quorum. Once it has none, and a
machine is out of reach, it stops. It may then go on beside just one other, if that has lost no time.
"""

import logging
import math
import secrets
import time
from typing import NamedTuple

from meshjoin.standby.etcd import Etcd, get, no_change, put
from meshjoin.standby.log import LAST, UPTIMES, EtcdLog, packed
from meshjoin.standby.roster import Roster
from meshjoin.standby.term import uptime_s

LOOK_EVERY_S, TELL_EVERY_S = 1.0, 30.0
TOLERATED_S, DRIFT = 2.0, 0.0005

logger = logging.getLogger(__name__)


class Uptime(NamedTuple):
    life: str  # of the member's process
    seconds: float


class Vigil:
    def __init__(self, roster: Roster) -> None:
        self._name, self._log = roster.name, EtcdLog(Etcd(roster, [roster.own]))
        self._life, self._told_s = secrets.token_hex(8), -math.inf
        self._noted: dict[str, tuple[Uptime, float]] = {}  # each with the own uptime when it was first seen
        self.quorum_s = -math.inf
        """When this member last had one, by `time.monotonic`."""

    @property
    def uptime(self) -> Uptime:
        return Uptime(self._life, uptime_s())

    @property
    def knows_another(self) -> bool:
        return bool(self._noted)

    def look(self) -> None:
        """Call it again and again. Raises NoAnswer."""
        if (asked_s := time.monotonic()) < self.quorum_s + LOOK_EVERY_S:
            return
        is_due = asked_s > self._told_s + TELL_EVERY_S
        step = put(UPTIMES + self._name, packed(self.uptime)) if is_due else no_change()
        for key, value in self._log.etcd.transact([], [get(UPTIMES, UPTIMES + LAST), step]).values.items():
            name, told = key.removeprefix(UPTIMES), Uptime(*self._log.unpacked(value.data))
            before = self._noted[name][0] if name in self._noted else None
            if name != self._name and told != before:
                self._noted[name] = told, uptime_s()
                if not before or before.life != told.life:
                    logger.info("This member of etcd is in touch with %s.", name)
        self.quorum_s, self._told_s = asked_s, asked_s if is_due else self._told_s

    def has_lost_no_time(self, name: str, now: Uptime | None) -> bool:
        if not now or name not in self._noted:
            return False
        then, seen_s = self._noted[name]
        least_s = (uptime_s() - seen_s) * (1 - DRIFT) - TOLERATED_S
        return now.life == then.life and now.seconds - then.seconds >= least_s
