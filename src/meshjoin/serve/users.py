"""Named users, each with a role and a token that can be revoked.

They are in the store, so a change is as safe as any other. The store holds no secret: a user's token is made
from a random salt that is stored, and the owner's token in `api.json`, which is not.

They are stored under a random name, which is in a file that no backup holds. So a restored deployment has no
users, since its backup cannot know who has been removed since.
"""

import secrets
from collections.abc import Callable, Mapping, Sequence
from dataclasses import astuple
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

from pydantic import TypeAdapter

from meshjoin import disk
from meshjoin.serve.access import Access, Holder, proof
from meshjoin.serve.schemas import NewUser, User, UserWithToken
from meshjoin.store.store import Store

MOST_USERS = 200  # every request is searched for all their tokens
USERS_NAME = "users.id"
REPEAT_WITHIN = timedelta(minutes=10)


class _Stored(User):
    salt: str


_LIST = TypeAdapter(list[_Stored])


class AccessWithUsers(Access):
    """Its users change only on the base's loop, once the store has the change, or are read from the store."""

    def __init__(self, access: Access) -> None:
        super().__init__(*astuple(access))
        self._state = ""  # the key under which they are stored
        self._take([])

    @property
    def users(self) -> Sequence[User]:
        return self._users

    def load_users(self, state_of: Callable[[str], Any], folder: Path) -> None:
        if not self._state:
            if not (path := folder / USERS_NAME).exists():
                disk.put(path, f"{secrets.token_hex(8)}\n".encode())
            self._state = f"users {path.read_bytes().strip().hex()}"
        self._take(_LIST.validate_python(state_of(self._state) or []))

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
        user = _Stored(name=new.name, role=new.role, added=added, salt=secrets.token_hex(16))
        self._save(store, [*self._users, user])
        return UserWithToken(name=user.name, role=user.role, added=added, token=self._token_of(user))

    def remove(self, store: Store, name: str) -> User | None:
        """Raises StoreError."""
        if user := self._find(name):
            self._save(store, [each for each in self._users if each is not user])
        return user

    def _holders(self) -> Mapping[str, Holder]:
        return self._all_holders

    def _find(self, name: str) -> _Stored | None:
        return next((user for user in self._users if user.name.lower() == name.lower()), None)

    def _token_of(self, user: _Stored) -> str:
        return proof(self.operator_token, f"user {user.salt}")

    def _save(self, store: Store, users: list[_Stored]) -> None:
        store.put_state(self._state, _LIST.dump_python(users, mode="json"))
        self._take(users)

    def _take(self, users: list[_Stored]) -> None:
        holders = dict(super()._holders())
        for user in users:
            temporary = proof(token := self._token_of(user), self.nonce)
            holders |= dict.fromkeys((token, temporary), Holder(user.role, temporary, user.name))
        self._users, self._all_holders = users, holders
