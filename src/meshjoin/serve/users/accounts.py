"""Named users and their tokens.

They are kept in the store, so a standby has them, and in memory, so a request costs no read. Only the active
base serves, and it changes its memory after each commit, so a revocation holds from the very next request.

The users and tokens of api.json need no row until a token is revoked. So they open a store that is new, full
or lost, and whoever owns the base's folder can always get back in.
"""

import secrets
import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from hashlib import sha256
from typing import NamedTuple

from sqlalchemy import select

from meshjoin.base.program import Base
from meshjoin.base.store import Database, StoreError
from meshjoin.base.store.schema import access as tables
from meshjoin.serve.access import ACCESS_NAME, Access, Role, User
from meshjoin.serve.errors import Refused
from meshjoin.serve.host import Host

SESSION_S = 14 * 3600  # a long shift
SECRET_BYTES = 24
SECRET_PREFIX = "mj_"  # so that a scanner can find one that has leaked
ID_DIGITS = 12


class Account(NamedTuple):
    name: str
    role: str
    password_hash: str | None = None
    created_unix_s: int | None = None
    removed_unix_s: int | None = None


class Token(NamedTuple):
    digest: str  # a secret is long and random, so a quick hash protects it as well as a slow one
    user_name: str
    label: str
    is_session: bool = False  # it was given for a password
    created_unix_s: int | None = None
    expires_unix_s: int | None = None
    revoked_unix_s: int | None = None

    @property
    def id(self) -> str:
        return self.digest[:ID_DIGITS]

    @property
    def has_expired(self) -> bool:
        return self.expires_unix_s is not None and self.expires_unix_s <= time.time()

    @property
    def is_valid(self) -> bool:
        return self.revoked_unix_s is None and not self.has_expired


class NoSuchAccount(LookupError):
    """No user has that name, or no token that id."""


class Accounts:
    """Any thread may call it. A change raises Refused, NoSuchAccount or StoreError, and is then not made."""

    def __init__(self, host: Host, database: Database, access: Access) -> None:
        self._host, self._changing = host, threading.Lock()
        accounts = [Account(role.value, role.value) for role in Role]
        accounts += map(Account._make, database.rows(select(tables.users)))
        tokens = [Token(_digest(secret), role.value, ACCESS_NAME) for role, secret in access.tokens.items()]
        stored = map(Token._make, database.rows(select(tables.tokens)))
        # Both are replaced whole and never changed, so reading needs no lock.
        self._accounts = {account.name: account for account in accounts}
        self._tokens = {token.digest: token for token in (*tokens, *stored)}

    def user_of(self, secret: str) -> User | None:
        token = self._tokens.get(_digest(secret))
        account = self._accounts.get(token.user_name) if token and token.is_valid else None
        return User(account.name, Role(account.role)) if account and not account.removed_unix_s else None

    def accounts(self) -> list[Account]:
        return sorted(self._accounts.values())

    def tokens_of(self, name: str) -> list[Token]:
        own = (token for token in self._tokens.values() if token.user_name == name)
        return sorted(own, key=lambda token: token.created_unix_s or 0)

    def password_hash(self, name: str) -> str | None:
        return self._accounts[name].password_hash if name in self._accounts else None

    def put(self, name: str, role: Role | None, password_hash: str | None = None) -> Account:
        """Adds a user, or changes what is given. A new password ends the sessions of the old one."""
        with self._changing:
            account = self._accounts.get(name) or Account(name, role or Role.VIEWER, None, _now_s())
            if account.removed_unix_s:
                raise Refused(f"{name} was removed, and the audit log may name them: choose another name")
            if name in list(Role) and (password_hash or role not in (None, name)):
                raise Refused(
                    f"{name} stands for a token in {ACCESS_NAME}, and has a fixed role and no password"
                )
            account = account._replace(
                role=str(role or account.role), password_hash=password_hash or account.password_hash
            )
            sessions = (token for token in self.tokens_of(name) if token.is_session and password_hash)
            self._commit([account], _revoked(sessions))
            return account

    def remove(self, name: str) -> Account:
        with self._changing:
            if name in list(Role):
                raise Refused(f"{name} stands for a token in {ACCESS_NAME}: revoke that instead")
            account = self._known(name)
            account = account._replace(password_hash=None, removed_unix_s=account.removed_unix_s or _now_s())
            self._commit([account], _revoked(self.tokens_of(name)))
            return account

    def issue(self, name: str, label: str, lasts_s: int | None) -> tuple[Token, str]:
        """A token and its secret."""
        with self._changing:
            if self._known(name).removed_unix_s:
                raise Refused(f"{name} was removed")
            token, secret = _new_token(name, label, lasts_s)
            self._commit([], [token])
            return token, secret

    def begin_session(self, name: str, password_hash: str) -> tuple[Token, str] | None:
        """For a password that matched this hash, unless it has been changed since.

        A full disk must not keep the night shift out, so then the session lasts until the base restarts."""
        with self._changing:
            if self.password_hash(name) != password_hash:
                return None
            token, secret = _new_token(name, "password", SESSION_S, is_session=True)
            with suppress(StoreError):
                self._commit([], [token])
            self._tokens = self._tokens | {token.digest: token}
            return token, secret

    def end_session(self, secret: str) -> None:
        """Any other token is left alone: it may be a wall display's too."""
        if (token := self._tokens.get(_digest(secret))) and token.is_session:
            self.revoke(token.id)

    def revoke(self, token_id: str) -> Token:
        with self._changing:
            if not (found := [token for token in self._tokens.values() if token.id == token_id]):
                raise NoSuchAccount(f"there is no token {token_id}")
            self._commit([], revoked := _revoked(found))
            return revoked[0]

    def _known(self, name: str) -> Account:
        if name not in self._accounts:
            raise NoSuchAccount(f"there is no user named {name}")
        return self._accounts[name]

    def _commit(self, accounts: list[Account], tokens: list[Token]) -> None:
        """It also forgets the sessions that have expired."""
        over = {token.digest for token in self._tokens.values() if token.is_session and token.has_expired}

        def write(base: Base, _: int) -> None:
            with base.store.transaction() as db:
                for table, rows in ((tables.users, accounts), (tables.tokens, tokens)):
                    for row in rows:
                        db.execute(base.store.database.upsert(table), row._asdict())
                db.execute(tables.tokens.delete().where(tables.tokens.c.digest.in_(over)))

        self._host.call(write)
        self._accounts = self._accounts | {account.name: account for account in accounts}
        every = (*self._tokens.values(), *tokens)
        self._tokens = {token.digest: token for token in every if token.digest not in over}


def _new_token(name: str, label: str, lasts_s: int | None, is_session: bool = False) -> tuple[Token, str]:
    secret, now_s = SECRET_PREFIX + secrets.token_hex(SECRET_BYTES), _now_s()
    return Token(_digest(secret), name, label, is_session, now_s, lasts_s and now_s + lasts_s), secret


def _revoked(tokens: Iterable[Token]) -> list[Token]:
    return [token._replace(revoked_unix_s=token.revoked_unix_s or _now_s()) for token in tokens]


def _digest(secret: str) -> str:
    return sha256(secret.encode()).hexdigest()


def _now_s() -> int:
    return int(time.time())
