"""Where a running mesh is served, and the tokens that open it.

They are chosen once for a run and kept in its folder, readable by its owner alone. So they outlive
any restart of the base, and the command line needs only the folder to find them.

Once the run has stopped, anyone may take its port and hear what a client sends. So each role also has a
temporary token, which a resumed run does not honour. The console and the command line send only that.
A client that has only a lasting token sends a `proof` of it instead, which ends with the run too.
A page at the printed address has no lasting token. So an operator may fetch the `display_key`, whose proof
lets it go on reading after a resumption. The key itself is no token.
"""

import hmac
import json
import secrets
import socket
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import asdict, dataclass, field
from enum import StrEnum
from functools import cached_property
from pathlib import Path
from typing import NamedTuple, Self

from meshjoin import disk

ACCESS_NAME = "api.json"
LOOPBACK = "127.0.0.1"


class Role(StrEnum):
    VIEWER = "viewer"  # may only read
    OPERATOR = "operator"


class Holder(NamedTuple):
    """Of a token."""

    role: Role
    temporary_token: str
    user: str | None = None  # for the tokens in the folder


def _new_token() -> str:
    return secrets.token_hex(16)


def proof(token: str, nonce: str) -> str:
    """Stands for the token where that nonce is asked for, and tells nothing of it."""
    return hmac.new(token.encode(), nonce.encode(), "sha256").hexdigest()


@dataclass(frozen=True)
class Access:
    host: str
    port: int
    run_id: str
    operator_token: str
    viewer_token: str
    temporary_operator_token: str = field(default_factory=_new_token, compare=False)
    temporary_viewer_token: str = field(default_factory=_new_token, compare=False)
    bases: str = field(default="", compare=False)  # if there are several: their URLs, with commas between
    certificates: str = field(default="", compare=False)  # that those may show, as PEM

    @classmethod
    def new(cls, host: str, port: int) -> Self:
        return cls(host, port, secrets.token_hex(4), _new_token(), _new_token())

    def resumed(self, host: str, port: int) -> Self:
        """With new temporary tokens."""
        return type(self)(host, port, self.run_id, self.operator_token, self.viewer_token)

    @classmethod
    def load(cls, run_folder: Path) -> Self:
        if not (path := run_folder / ACCESS_NAME).exists():
            raise FileNotFoundError(f"{run_folder} has no {ACCESS_NAME}: is it the --out of `meshjoin run`?")
        with suppress(ValueError, TypeError):
            saved = dict(json.loads(path.read_text()))  # a later release may add to it
            access = cls(**{name: saved[name] for name in saved.keys() & cls.__annotations__})
            if all(type(value) is cls.__annotations__[name] for name, value in vars(access).items()):
                return access
        raise OSError(f"{path} is damaged: it should hold the run's address and tokens")

    def save(self, run_folder: Path) -> None:
        disk.put(run_folder / ACCESS_NAME, json.dumps(asdict(self), indent=1).encode(), mode=0o600)

    def without_tokens(self, text: str) -> str:
        """For a log. A client may have put one where it does not belong."""
        for token in self._holders():
            text = text.replace(token, "[token]")
        return text

    @property
    def nonce(self) -> str:
        """Anyone may know it, but nobody can tell that of the next resumption."""
        return proof(self.temporary_operator_token, "nonce")

    @property
    def display_key(self) -> str:
        return proof(self.operator_token, "display key")  # no client takes two words for a nonce

    def _holders(self) -> Mapping[str, Holder]:
        """By all that is accepted as a token."""
        return self._own_holders

    @cached_property
    def _own_holders(self) -> dict[str, Holder]:
        lasting = {self.operator_token: Role.OPERATOR, self.viewer_token: Role.VIEWER}
        roles = lasting | {self.temporary_token(role): role for role in Role}
        display = Holder(Role.VIEWER, self.temporary_viewer_token)
        return {proof(self.display_key, self.nonce): display} | {
            form: Holder(role, self.temporary_token(role))
            for each, role in roles.items()
            if each
            for form in (each, proof(each, self.nonce))
        }

    @property
    def url(self) -> str:
        return f"http://{LOOPBACK if self.host == '0.0.0.0' else self.host}:{self.port}"

    @property
    def console_url(self) -> str:
        """Browsers never send the part after `#`, so the token reaches no log."""
        return f"{self.url}/#token={self.temporary_operator_token}"

    def temporary_token(self, role: Role) -> str:
        return self.temporary_operator_token if role == Role.OPERATOR else self.temporary_viewer_token

    def holder_in(self, headers: Mapping[str, str]) -> Holder | None:
        scheme, _, token = headers.get("authorization", "").partition(" ")
        for known, holder in self._holders().items():
            if scheme.lower() == "bearer" and secrets.compare_digest(token.encode(), known.encode()):
                return holder
        return None

    def role_in(self, headers: Mapping[str, str]) -> Role | None:
        return holder.role if (holder := self.holder_in(headers)) else None


def reserve_port(host: str, port: int) -> socket.socket:
    """Bound but not listening: the port stays ours while the base is down, and the base can still take it.

    Linux lets anyone listen beside a socket that has SO_REUSEADDR, but only its owner beside one that has
    SO_REUSEPORT. Listening for a moment first proves that nobody has the port, not even another run.
    """
    try:
        with socket.create_server((host, port)) as first:
            first.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
            reserved = take_port(*first.getsockname())
    except (OSError, TypeError) as error:  # the latter for a name that cannot be encoded
        raise OSError(f"cannot serve on {host}:{port}: {str(error).partition(' (while')[0]}") from None
    reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 0)
    return reserved


def take_port(host: str, port: int) -> socket.socket:
    """One that this user has reserved."""
    taken = socket.socket()
    for option in (socket.SO_REUSEADDR, socket.SO_REUSEPORT):
        taken.setsockopt(socket.SOL_SOCKET, option, 1)
    taken.bind((host, port))
    return taken
