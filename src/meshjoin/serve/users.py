"""Named users, each with a role and a token that can be revoked.

They are in the store, so a change is as safe as any other. The store holds no secret: a user's token is made
from a random salt that is stored, and the owner's token in `api.json`, which is not.
"""

import secrets
import sqlite3
from collections.abc import Callable, Mapping, Sequence
from dataclasses import astuple
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

from pydantic import TypeAdapter

from meshjoin.serve.access import Access, Holder, proof
from meshjoin.serve.schemas import NewUser, User, UserWithToken
from meshjoin.store.store import Store
from meshjoin.store.tables import state_of

MOST_USERS = 200  # every request is searched for all their tokens
USERS = "users by name"  # a key of the state
USERS_NAME = "users.id"
REPEAT_WITHIN = timedelta(minutes=10)


class StoredUser(User):
    salt: str


_LIST = TypeAdapter(list[StoredUser])


def stored_users(db: sqlite3.Connection) -> list[StoredUser]:
    return _LIST.validate_python(state_of(db, USERS) or [])


def remove_users(store: Store, users: Sequence[StoredUser], why: str) -> None:
    """Those that may have been removed by a commit which is lost. A notice names them. Raises StoreError."""
    if users:
        names = ", ".join(f"{user.name} ({user.role})" for user in users)
        with store.transaction():
            _put(store, [user for user in store.read(stored_users) if user not in users])
            store.add_notice(f"These users are removed, since {why}: {names}. Add again those that you want")


def upgrade_users(store: Store, folder: Path) -> None:
    """Until version 11 of the store, their key was named by a file. Raises StoreError."""
    if store.state(USERS) is not None:
        return
    keys = store.read(lambda db: db.execute("SELECT key FROM state WHERE key GLOB 'users *'").fetchall())
    if path := min(folder.glob(f"{USERS_NAME}*"), default=None):
        users = store.state(f"users {path.read_bytes().strip().hex()}")
    else:
        users = None if keys else store.state("users")  # from before there was that file
    store.put_state(USERS, users or [])


def _put(store: Store, users: list[StoredUser]) -> None:
    store.put_state(USERS, _LIST.dump_python(users, mode="json"))


class AccessWithUsers(Access):
    """Its users change only on the base's loop, once the store has the change, or are read from the store."""

    def __init__(self, access: Access) -> None:
        super().__init__(*astuple(access))
        self._take([])

    @property
    def users(self) -> Sequence[User]:
        return self._users

    def load_users(self, state_of: Callable[[str], Any]) -> None:
        self._take(_LIST.validate_python(state_of(USERS) or []))

    def add(self, store: Store, new: NewUser) -> UserWithToken:
        """A repeat gets the same token, as the first answer may be lost. Raises ValueError, or StoreError."""
        if old := self._find(new.name):
            if (old.name, old.role) == (new.name, new.role) and datetime.now(UTC) < old.added + REPEAT_WITHIN:
                return UserWithToken(name=old.name, role=old.role, added=old.added, token=self._token_of(old))
            raise ValueError(
                f"there is already a user {new.name}: to change a role or a token, remove it first"
            )
        if len(self._users) >= MOST_USERS:
            raise ValueError(f"a deployment has at most {MOST_USERS} users")
        added = datetime.now(UTC).replace(microsecond=0)
        user = StoredUser(name=new.name, role=new.role, added=added, salt=secrets.token_hex(16))
        self._save(store, [*self._users, user])
        return UserWithToken(name=user.name, role=user.role, added=added, token=self._token_of(user))

    def remove(self, store: Store, name: str) -> User | None:
        """Raises StoreError."""
        if user := self._find(name):
            self._save(store, [each for each in self._users if each is not user])
        return user

    def _holders(self) -> Mapping[str, Holder]:
        return self._all_holders

    def _find(self, name: str) -> StoredUser | None:
        return next((user for user in self._users if user.name.lower() == name.lower()), None)

    def _token_of(self, user: StoredUser) -> str:
        return proof(self.operator_token, f"user {user.salt}")

    def _save(self, store: Store, users: list[StoredUser]) -> None:
        _put(store, users)
        self._take(users)

    def _take(self, users: list[StoredUser]) -> None:
        holders = dict(super()._holders())
        for user in users:
            temporary = proof(token := self._token_of(user), self.nonce)
            holders |= dict.fromkeys((token, temporary), Holder(user.role, temporary, user.name))
        self._users, self._all_holders = users, holders
