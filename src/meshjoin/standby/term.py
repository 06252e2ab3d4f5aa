"""One base's time as the active one. Once another has begun, it can never commit again.

Safety rests on one transaction: an entry goes in only if `active` still has this term's token, and `head` is
what the entry follows. No clock comes into that. Clocks decide only when a standby may try to take over:
once it has seen no heartbeat for `LEASE_S`. So for that long after sending a heartbeat that was taken, this
base knows that it is the only one, and only then does it give orders.

An outcome that is unknown is never guessed. The same bytes are sent until etcd answers.
"""

import math
import secrets
import threading
import time
import zlib
from collections.abc import Callable, Sequence
from contextlib import suppress

from meshjoin.standby import log as keys
from meshjoin.standby.bequest import Bequest, beliefs_in
from meshjoin.standby.etcd import Json, NoAnswer, Outcome, delete, get, holds, is_unchanged, put
from meshjoin.standby.handover import STARTING_S, Patience
from meshjoin.standby.log import (
    ACTIVE,
    HEAD,
    PATIENCE,
    Active,
    EtcdLog,
    Head,
    Sight,
    packed,
    split,
)
from meshjoin.standby.roster import Roster
from meshjoin.store import migrations
from meshjoin.store.entries import SharedEntry
from meshjoin.store.errors import UncertainCommit

LEASE_S = (
    4.0  # longer than etcd takes to choose a leader, so that the loss of a standby's machine moves nothing
)
SURE_SHARE = 0.9  # of that, since two machines' clocks do not run quite alike
BEAT_EVERY_S, RETRY_EVERY_S, TRIM_EVERY_S = 0.5, 0.05, 5.0
BLOCKED_S = 5.0  # the heartbeats stop once the loop has used no CPU for so long, as on a disk that hangs


class Deposed(UncertainCommit):
    """The term is over, so nothing that the base has in memory may be used again."""


class Term:
    """A `SharedLog`."""

    def __init__(self, roster: Roster, log: EtcdLog) -> None:
        self.name, self.ending = roster.name, ""
        self.give_up_s = math.inf
        """When it stops waiting for a quorum."""
        self.absent: list[str] = []
        """The other bases that are not following."""
        self._roster, self._log = roster, log
        self._token = secrets.token_hex(8)
        self._active = packed(Active(roster.name, self._token))
        self._sure_until_s, self._alive_s = 0.0, uptime_s()
        self.bequest = Bequest(log, self._token, holds(ACTIVE, self._active))
        self._loop_clock: int | None = None
        self._patience = Patience(0, uptime_s())
        self._used = 0.0, 0.0  # the loop's CPU time, and when that was first seen

    def begin(self, sight: Sight) -> bool:
        """Claims the term, unless anything has changed since that sight. The store must be at its head."""
        self._head = sight.head._replace(version=migrations.SCHEMA_VERSION)
        conditions = is_unchanged(ACTIVE, sight.beat), holds(HEAD, packed(sight.head))
        outcome = self._insist(
            conditions, [put(ACTIVE, self._active), put(HEAD, packed(self._head)), get(PATIENCE)]
        )
        with suppress(KeyError, NoAnswer):
            self._patience = Patience(self._log.unpacked(outcome.values[PATIENCE].data), uptime_s())
        if has_begun := outcome.has_succeeded or outcome.values[ACTIVE].data == self._active:
            for chore, every_s in (self._beat, BEAT_EVERY_S), (self._trim, TRIM_EVERY_S):
                threading.Thread(target=self._repeat, args=(chore, every_s), name="term", daemon=True).start()
        return has_begun

    def append(self, shared: SharedEntry) -> None:
        """Raises Deposed."""
        (position, data), version, total = shared
        first, *others = split(zlib.compress(data, 1))
        for index, part in enumerate(others):
            self._insist([holds(ACTIVE, self._active)], [put(keys.part_key(position, index), packed(part))])
        head, entry = Head(*position, version), packed((position, version, total, len(others), first))
        conditions = holds(ACTIVE, self._active), holds(HEAD, packed(self._head))
        outcome = self._insist(
            conditions, [put(keys.entry_key(position.number), entry), put(HEAD, packed(head))]
        )
        if not (outcome.has_succeeded or outcome.values[HEAD].data == packed(head)):
            self.abandon("another base has taken over")
            raise Deposed(self.ending)
        self._head = head

    def abandon(self, reason: str) -> None:
        self.ending = self.ending or reason

    def resign(self) -> None:
        """Gives up the term, so that a standby need not wait for the lease. Call it once the base has given
        its last order."""
        self.abandon("this base is stopping")
        with suppress(NoAnswer):
            self._log.etcd.transact([holds(ACTIVE, self._active)], [put(ACTIVE, packed(Active("", "")))])

    def watch_loop(self) -> None:
        """On the loop, once it has started. From now on it must never wait for long."""
        self._alive_s = uptime_s()
        self._loop_clock = time.pthread_getcpuclockid(threading.get_ident())

    def make_sure(self) -> None:
        """On the loop. Returns once no other base can be active. Raises Deposed."""
        while self._go_on() >= self._sure_until_s:
            time.sleep(RETRY_EVERY_S / 5)

    def beliefs(self) -> bytes:
        """That the last active base has left. Raises Deposed."""
        while True:
            self._go_on()
            with suppress(NoAnswer):
                return beliefs_in(self._log.beliefs() or b"")
            time.sleep(RETRY_EVERY_S)

    def _insist(self, conditions: Sequence[Json], steps: Sequence[Json]) -> Outcome:
        while True:
            self._go_on()
            with suppress(NoAnswer):
                return self._log.etcd.transact(conditions, steps, [get(ACTIVE), get(HEAD), get(PATIENCE)])
            time.sleep(RETRY_EVERY_S)

    def _go_on(self) -> float:
        if uptime_s() > self.give_up_s:
            self.abandon("this base is stopping")
        if self.ending:
            raise Deposed(self.ending)
        began_s, self._alive_s = self._alive_s, uptime_s()
        if self._loop_clock is not None:
            self._patience.note_turn(began_s, self._alive_s)
        return self._alive_s

    def _repeat(self, chore: Callable[[], None], every_s: float) -> None:
        try:
            while not self.ending:
                try:
                    chore()
                    time.sleep(every_s)
                except NoAnswer:
                    time.sleep(every_s / 10)
        finally:
            self.abandon("one of its threads has failed")

    def _beat(self) -> None:
        sent_s, is_active, patience_s = uptime_s(), holds(ACTIVE, self._active), self._patience.seconds
        if self._is_blocked(sent_s):
            return
        if sent_s - self._alive_s > max(patience_s, STARTING_S if self._loop_clock is None else 0):
            self._log.etcd.transact([is_active], [put(PATIENCE, packed(2 * patience_s))])
        elif self._log.etcd.transact(
            [is_active], [put(ACTIVE, self._active), put(PATIENCE, packed(patience_s))]
        ).has_succeeded:
            self._sure_until_s = sent_s + SURE_SHARE * LEASE_S
        else:
            self.abandon("another base has taken over")

    def _is_blocked(self, now_s: float) -> bool:
        used_s = now_s if self._loop_clock is None else time.clock_gettime(self._loop_clock)
        if used_s != self._used[0]:
            self._used = used_s, now_s
        return now_s - self._used[1] > BLOCKED_S

    def _trim(self) -> None:
        """Removes old entries from the shared log: those that two bases hold on their disks, and that no base
        which is copying a store will need."""
        holdings, revision = self._log.holdings()
        held = {name: each.number for name, each in holdings.items() if not each.is_copying}
        self.absent = [each.name for each in self._roster.bases if each.name not in (*held, self.name)]
        if len(held) >= 2:
            needed = (each.number for each in holdings.values() if each.is_copying)
            floor = max(
                min(sorted(held.values())[-2], self._head.number - self._roster.kept_commits, *needed), 0
            )
            steps = [delete(key(0), key(floor + 1)) for key in (keys.entry_key, keys.parts_key)]
            self._log.etcd.transact([holds(ACTIVE, self._active)], steps)
        self._log.etcd.call("kv/compaction", {"revision": revision})  # nobody reads an earlier one


def uptime_s() -> float:
    """It goes on while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)
