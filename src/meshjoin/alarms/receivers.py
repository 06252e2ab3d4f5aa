"""Where alarms are sent, and how far each receiver has got in the events.

An address holds passwords, so the store has it only encrypted, under a key made from the mesh's.

A message's span of events is committed before it is first sent, and stays until it has been taken. So
whichever base sends it again, and however much has happened since, it has the same id and the same events.
"""

import sqlite3
from base64 import urlsafe_b64encode
from hashlib import blake2s
from typing import Any

from cryptography.fernet import Fernet

from meshjoin.alarms import records
from meshjoin.alarms.model import AlarmRefused, Choice
from meshjoin.store.file import require_whole
from meshjoin.store.store import Store
from meshjoin.store.tables import state_of

RECEIVERS = "receivers"  # a key of the state
MOST_RECEIVERS = 32  # each has a thread


class StoredReceiver(Choice):
    name: str
    scheme: str
    sealed_url: str
    done: int  # the last event that it has taken, or did not want
    sending: int  # the last of the message that is on its way, if that is later
    greeting: int = 0  # until its first message is taken: the last event before it was added
    failure: str | None = None


def stored_receivers(db: sqlite3.Connection) -> list[StoredReceiver]:
    require_whole(db, "state")
    return [StoredReceiver.model_validate(each) for each in state_of(db, RECEIVERS) or ()]


class Receivers:
    """Changed only on the base's loop. Any thread may read `current`."""

    def __init__(self, store: Store, key: bytes) -> None:
        self._store = store
        self._cipher = Fernet(urlsafe_b64encode(blake2s(key, person=b"receiver").digest()))
        self.current = {each.name: each for each in store.read(stored_receivers)}

    def url_of(self, receiver: StoredReceiver) -> str:
        return self._cipher.decrypt(receiver.sealed_url).decode()

    def put(self, name: str, url: str, choice: Choice) -> StoredReceiver:
        """One that is changed keeps its place, so what waited for a wrong address goes to the right one."""
        if name not in self.current and len(self.current) >= MOST_RECEIVERS:
            raise AlarmRefused(f"a base has at most {MOST_RECEIVERS} receivers")
        last, old = self._store.read(records.last_event), self.current.get(name)
        fields = old.model_dump() if old else {"name": name, "done": last, "sending": last, "greeting": last}
        fields |= {"scheme": url.partition(":")[0], "sealed_url": self._cipher.encrypt(url.encode()).decode()}
        receiver = StoredReceiver.model_validate(fields | choice.model_dump() | {"failure": None})
        self._save(self.current | {name: receiver})
        return receiver

    def remove(self, name: str) -> StoredReceiver | None:
        if receiver := self.current.get(name):
            self._save({other: each for other, each in self.current.items() if other != name})
        return receiver

    def note(self, receiver: StoredReceiver, **progress: Any) -> None:
        """Unless it has been changed or removed since it was read."""
        if self.current.get(receiver.name) is receiver:
            self._save(self.current | {receiver.name: receiver.model_copy(update=progress)})

    def _save(self, receivers: dict[str, StoredReceiver]) -> None:
        self._store.put_state(RECEIVERS, [each.model_dump(mode="json") for each in receivers.values()])
        self.current = receivers
