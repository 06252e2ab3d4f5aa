"""Where alarms are sent, and how far each receiver has got in the events.

An address holds passwords, so the store has it only encrypted, under a key made from the mesh's.

A receiver's queue is a cursor into the events. A new one's begins with the oldest alarm that is open, so its
greeting is sent like anything else. A message's span and id are committed before it is first sent, and stay
until it has been taken. So whichever base sends it again, it has the same id and the same events.
"""

import sqlite3
import time
from base64 import urlsafe_b64encode
from collections.abc import Iterable, Iterator
from hashlib import blake2s
from typing import Any

from cryptography.fernet import Fernet

from meshjoin.alarms import records
from meshjoin.alarms.model import AlarmRefused, Choice
from meshjoin.store.file import require_whole
from meshjoin.store.store import Store
from meshjoin.store.tables import state_of

RECEIVERS, FORMER_RECEIVERS = "receivers", "former receivers"  # keys of the state
MOST_RECEIVERS = 32  # each has a thread


class StoredReceiver(Choice):
    name: str
    scheme: str
    sealed_url: str  # another each time that it is set
    added: int  # it is owed nothing of the alarms that were over by this event
    done: int  # the last event that it has taken, or did not want
    sending: int  # the last of the message that is on its way, if that is later
    message: str = ""  # the end of that one's id
    failure: str | None = None  # only a delivery ends it
    has_taken: bool = False
    paged: int  # an Alertmanager has had the time to tell people of the events up to this one
    fired: tuple[tuple[int, int, float], ...] = ()
    """Later events, each with how long it has had them: in the mesh's ms, and in real seconds."""
    started_unix_s: float = 0  # an Alertmanager's latest start, as far as is known

    @property
    def is_well(self) -> bool | None:
        return False if self.failure else self.has_taken or None


class FormerReceiver(StoredReceiver):
    """An Alertmanager as it was before it was changed or removed. Its alerts have yet to be ended."""

    left: int  # the last event before that
    left_ms: int
    left_unix_s: float = 0


def stored_receivers(db: sqlite3.Connection) -> list[StoredReceiver]:
    require_whole(db, "state")
    return [StoredReceiver.model_validate(_upgraded(each)) for each in state_of(db, RECEIVERS) or ()]


def _upgraded(stored: dict[str, Any]) -> dict[str, Any]:
    """Early releases kept a greeting that was still owed apart from the queue."""
    if "added" in stored:
        return stored
    if greeting := stored.get("greeting"):
        return stored | {"added": greeting, "done": 0, "sending": 0, "paged": 0}
    return stored | {
        "added": 0,
        "message": str(stored["sending"]),
        "has_taken": True,
        "paged": stored["done"],
    }


class Receivers:
    """Changed only on the base's loop. Any thread may read `current` and `former`."""

    def __init__(self, store: Store, key: bytes) -> None:
        self._store = store
        self._cipher = Fernet(urlsafe_b64encode(blake2s(key, person=b"receiver").digest()))
        self.current = {each.name: each for each in store.read(stored_receivers)}
        self.former = [*map(FormerReceiver.model_validate, store.state(FORMER_RECEIVERS) or ())]

    def url_of(self, receiver: StoredReceiver) -> str:
        return self._cipher.decrypt(receiver.sealed_url).decode()

    def warnings(self, rules: Iterable[str]) -> Iterator[str]:
        """Says who is not being told. `rules` are the names of all that there are."""
        names = {*map(str.lower, rules)}
        for name, receiver in self.current.items():
            if receiver.failure:
                yield f"the receiver {name} is not being told of alarms: {receiver.failure}"
            if unknown := [each for each in receiver.rules if each.lower() not in names]:
                yield f"the receiver {name} is set for {', '.join(unknown)}, and there is no such rule"

    def put(self, now_ms: int, name: str, url: str, choice: Choice) -> StoredReceiver:
        """One that is changed keeps its place, so what waited for a wrong address goes to the right one."""
        if name not in self.current and len(self.current) >= MOST_RECEIVERS:
            raise AlarmRefused(f"a base has at most {MOST_RECEIVERS} receivers")
        alarms = self._store.read(records.open_alarms)
        if old := self.current.get(name):
            fields = old.model_dump()
            if is_changed := any(
                fields[each] != getattr(choice, each) for each in ("kind", "least_severity", "rules")
            ):
                untold = (each for each in alarms if choice.wants(each) and not old.wants(each))
                done = min([old.done, *(each.alarm - 1 for each in untold)])
                fields |= {"added": max(old.added, old.paged), "done": done, "paged": min(old.paged, done)}
                fields["sending"] = done  # with other events, it is another message
            if is_changed or self.url_of(old) != url:
                fields |= {"fired": (), "started_unix_s": 0}
        else:
            last = self._store.read(records.last_event)
            done = min((alarm.alarm - 1 for alarm in alarms), default=last)
            fields = {"name": name, "added": last, "done": done, "sending": done, "paged": done}
        fields |= {"scheme": url.partition(":")[0], "sealed_url": self._cipher.encrypt(url.encode()).decode()}
        receiver = StoredReceiver.model_validate(fields | choice.model_dump())
        self._save(self.current | {name: receiver}, self._former_with(now_ms, old))
        return receiver

    def remove(self, now_ms: int, name: str) -> StoredReceiver | None:
        if receiver := self.current.get(name):
            others = {other: each for other, each in self.current.items() if other != name}
            self._save(others, self._former_with(now_ms, receiver))
        return receiver

    def note(self, receiver: StoredReceiver, **progress: Any) -> None:
        """Unless it has been set again or removed since it was read."""
        if (now := self.current.get(receiver.name)) and now.sealed_url == receiver.sealed_url:
            self._save(self.current | {receiver.name: now.model_copy(update=progress)}, self.former)

    def forget(self, former: FormerReceiver) -> None:
        self._save(self.current, [each for each in self.former if each is not former])

    def _former_with(self, now_ms: int, old: StoredReceiver | None) -> list[FormerReceiver]:
        if not old or old.kind != "alertmanager":
            return self.former
        former = FormerReceiver(
            **old.model_dump(),
            left=self._store.read(records.last_event),
            left_ms=now_ms,
            left_unix_s=time.time(),
        )
        return [*self.former, former][-MOST_RECEIVERS:]

    def _save(self, receivers: dict[str, StoredReceiver], former: list[FormerReceiver]) -> None:
        with self._store.transaction():
            self._store.put_state(RECEIVERS, [each.model_dump(mode="json") for each in receivers.values()])
            if former != self.former:
                self._store.put_state(FORMER_RECEIVERS, [each.model_dump(mode="json") for each in former])
        self.current, self.former = receivers, former
