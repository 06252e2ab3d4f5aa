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
UNDOUBTED = "users not in doubt"  # another, unless none is in doubt: their salts
USERS_NAME = "users.id"
REPEAT_WITHIN = timedelta(minutes=10)


class StoredUser(User):
    salt: str


_LIST = TypeAdapter(list[StoredUser])


def stored_users(db: sqlite3.Connection) -> list[StoredUser]:
    return _LIST.validate_python(state_of(db, USERS) or [])


def put_users(store: Store, users: Sequence[StoredUser]) -> None:
    store.put_state(USERS, _LIST.dump_python(list(users), mode="json"))


def doubt_users(store: Store) -> None:
    """Shuts out all but those who are added from now on, since a lost commit may have removed them."""
    store.put_state(UNDOUBTED, [])


def settle_doubt(store: Store, are_vouched_for: bool) -> None:
    """Lets them in again, or removes them. A notice names them. Inside a transaction."""
    if (salts := store.state(UNDOUBTED)) is None:
        return
    users = store.read(stored_users)
    store.put_state(UNDOUBTED, None)
    if not (names := ", ".join(f"{user.name} ({user.role})" for user in users if user.salt not in salts)):
        return
    if are_vouched_for:
        store.add_notice(f"The gateways show that these users still have access: {names}")
    else:
        put_users(store, [user for user in users if user.salt in salts])
        why = "no gateway knows who was removed after the backup"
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


class AccessWithUsers(Access):
    """Its users change only on the base's loop, once the store has the change, or are read from the store."""

    def __init__(self, access: Access) -> None:
        super().__init__(*astuple(access))
        self._take([])

    @property
    def users(self) -> Sequence[User]:
        return self._users

    def load_users(self, state_of: Callable[[str], Any]) -> None:
        users, salts = _LIST.validate_python(state_of(USERS) or []), state_of(UNDOUBTED)
        self._take([user for user in users if salts is None or user.salt in salts])

    def add(self, store: Store, new: NewUser) -> UserWithToken:
        """A repeat gets the same token, as the first answer may be lost. Raises ValueError, or StoreError."""
        self.load_users(store.state)
        if old := _named(self._users, new.name):
            if (old.name, old.role) == (new.name, new.role) and datetime.now(UTC) < old.added + REPEAT_WITHIN:
                return UserWithToken(name=old.name, role=old.role, added=old.added, token=self._token_of(old))
            raise ValueError(
                f"there is already a user {new.name}: to change a role or a token, remove it first"
            )
        stored = store.read(stored_users)
        doubted = _named(stored, new.name)
        if len(others := [user for user in stored if user is not doubted]) >= MOST_USERS:
            raise ValueError(f"a deployment has at most {MOST_USERS} users")
        added = datetime.now(UTC).replace(microsecond=0)
        user = StoredUser(name=new.name, role=new.role, added=added, salt=secrets.token_hex(16))
        with store.transaction():
            put_users(store, [*others, user])
            if (salts := store.state(UNDOUBTED)) is not None:
                store.put_state(UNDOUBTED, [*salts, user.salt])
        self.load_users(store.state)
        return UserWithToken(name=user.name, role=user.role, added=added, token=self._token_of(user))

    def remove(self, store: Store, name: str) -> User | None:
        """Raises StoreError."""
        if user := _named(stored := store.read(stored_users), name):
            put_users(store, [each for each in stored if each is not user])
        self.load_users(store.state)
        return user

    def _holders(self) -> Mapping[str, Holder]:
        return self._all_holders

    def _token_of(self, user: StoredUser) -> str:
        return proof(self.operator_token, f"user {user.salt}")

    def _take(self, users: list[StoredUser]) -> None:
        holders = dict(super()._holders())
        for user in users:
            temporary = proof(token := self._token_of(user), self.nonce)
            holders |= dict.fromkeys((token, temporary), Holder(user.role, temporary, user.name))
        self._users, self._all_holders = users, holders


def _named(users: Sequence[StoredUser], name: str) -> StoredUser | None:
    return next((user for user in users if user.name.lower() == name.lower()), None)
