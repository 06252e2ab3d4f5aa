"""Finds out from the gateways that the whole store has gone back, and says what it has lost.

Nothing on a disk can show that the disk is old. So the base leaves a receipt with each gateway: a commit of
its store, and the inventory as of that commit. A store whose history lacks that commit has gone back.
A receipt is left after its commit, so it can be out of date, but is never false.
"""

import time
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime
from typing import NamedTuple

from meshjoin.deployment import DAY_MS
from meshjoin.serve.bases import BROKER_SPANS
from meshjoin.serve.users import remove_users, stored_users
from meshjoin.service.disowned import DISOWNED
from meshjoin.service.inventory import Digests, Inventory
from meshjoin.standby.roster import Roster
from meshjoin.store.lineage import life_of_commit
from meshjoin.store.store import Store

RENEW_EVERY_MS = 600_000  # while only reports are added. A gateway writes each receipt to its flash
WARN_FOR_MS = 7 * DAY_MS  # since an operator may not want a lost change back
NAMED_AT_MOST = 20  # in the warning. The notice has all
_FOUND = "rollback"  # a key of the state


class Receipt(NamedTuple):
    epoch: int
    number: int  # of the commit
    life: str  # in which that was made
    unix_s: int
    digests: Digests | None  # None if the gateway had no room for them
    is_of_several: bool = False  # bases
    cluster: str = ""  # of their log
    taken: Sequence[Sequence[int]] | None = None  # by the MQTT broker: see `serve.bookmark`
    disowned: Sequence[Sequence[int]] | None = None


class _Found(NamedTuple):
    epoch: int
    number: int  # of the latest receipt that the store has been found to lack
    at_ms: int
    stale: dict[str, str | None]  # what the store then had, of each thing that was otherwise
    lost: dict[str, str | None] | None = None  # and what the receipt had


class Rollback:
    def __init__(self, store: Store, epoch: int, first_queries: Iterable[str], roster: Roster | None) -> None:
        """Those queries are submitted by the base itself, so they are no operator's later word."""
        self._first_queries = {f"query {name}" for name in first_queries}
        self._bases = bool(roster), roster.cluster if roster else ""
        self._store, self.epoch, self._inventory = store, epoch, Inventory()
        self._at_first = self._digests = store.read(self._inventory.of)
        self._found = _Found(*store.state(_FOUND) or (0, 0, 0, {}))
        self._receipt: Receipt | None = None
        self._spans = store.state(BROKER_SPANS), store.state(DISOWNED)
        self._seen, self._renew_ms = store.position, 0

    def receipt(self, now_ms: int) -> Receipt:
        """The same one, until there is cause for another. Raises StoreError."""
        store, digests = self._store, self._as_last_set(now_ms)
        last, spans = self._receipt, self._spans
        if (
            not last
            or (last.digests, last.taken, last.disowned) != (digests, *spans)
            or now_ms >= self._renew_ms
        ):
            life = self._life_of(number := store.position.number)
            last = Receipt(self.epoch, number, life, int(time.time()), digests, *self._bases, *spans)
            self._receipt, self._renew_ms = last, now_ms + RENEW_EVERY_MS
        return last

    def is_shown_by(self, receipt: Receipt) -> bool:
        """Unless that has been dealt with."""
        has_it = (
            receipt.number <= self._store.position.number and self._life_of(receipt.number) == receipt.life
        )
        return not has_it and (receipt.epoch, receipt.number) > (self._found.epoch, self._found.number)

    def note(self, now_ms: int, receipt: Receipt) -> None:
        """One that shows it. Raises StoreError, and then nothing has changed."""
        store, stale = self._store, self._stale_by(receipt)
        when = f"{datetime.fromtimestamp(receipt.unix_s, UTC):%F %T} UTC"
        text = f"The store has gone back: it lacks commits that a gateway saw at {when}"
        if stale:
            how = "may have been" if receipt.digests is None else "were"
            text += f". These {how} otherwise then: {', '.join(sorted(stale))}"
        with store.transaction(now_ms):
            users = [user for user in store.read(stored_users) if f"user {user.name}" in stale]
            remove_users(store, users, "a lost commit may have done so")
            store.add_notice(text)
            own = store.read(self._inventory.of)
            stale -= {f"user {user.name}" for user in users}
            left = {name: own.get(name) for name in sorted(stale | self._unrepeated(now_ms))}
            theirs = dict.fromkeys(stale, "?") if receipt.digests is None else receipt.digests
            lost = (self._found.lost or {}) | {name: theirs.get(name) for name in stale}
            store.put_state(_FOUND, found := _Found(receipt.epoch, receipt.number, now_ms, left, lost))
        self._found = found

    def _stale_by(self, receipt: Receipt) -> set[str]:
        """What is otherwise there, unless it is known to have been set since."""
        own, theirs = self._present(), receipt.digests
        names = {name for name in own | (theirs or {}) if theirs is None or own.get(name) != theirs.get(name)}
        latest = {each.name: each for each in self._store.queries() if each.admitted}.values()
        by_itself = self._first_queries | {f"query {e.name}" for e in latest if e.paused and e.reason}
        touched = {name for name in names - by_itself if own.get(name) != self._at_first.get(name)}
        added_s = {f"user {user.name}": user.added.timestamp() for user in self._store.read(stored_users)}
        names -= {name for name, at_s in added_s.items() if at_s > receipt.unix_s or name in touched}
        return names if names & added_s.keys() else names - touched  # a removed user may have touched them

    def warnings(self, now_ms: int) -> list[str]:
        if not (names := sorted(self._unrepeated(now_ms))):
            return []
        more = f" and {len(names) - NAMED_AT_MOST} more" if len(names) > NAMED_AT_MOST else ""
        return [
            f"the store has gone back: repeat the lost changes to {', '.join(names[:NAMED_AT_MOST])}{more}"
        ]

    def _unrepeated(self, now_ms: int) -> set[str]:
        stale = self._found.stale if now_ms < self._found.at_ms + WARN_FOR_MS else {}
        return {name for name, digest in stale.items() if self._digests.get(name) == digest}

    def _as_last_set(self, now_ms: int) -> Digests:
        """With the lost changes that are yet to be repeated, so that a second restore hears of them too."""
        own, lost = self._present(), self._found.lost or {}
        both = own | {name: lost[name] for name in self._unrepeated(now_ms) & lost.keys()}
        return {name: digest for name, digest in both.items() if digest}

    def _present(self) -> Digests:
        if (position := self._store.position) != self._seen:
            self._spans = self._store.state(BROKER_SPANS), self._store.state(DISOWNED)
            self._digests, self._seen = self._store.read(self._inventory.of), position
        return self._digests

    def _life_of(self, number: int) -> str:
        return self._store.read(lambda db: life_of_commit(db, number))
