"""Where a running mesh is served, and the first tokens that open it: one for each role.

They are chosen once for a run and kept in its folder, readable by its owner alone. So they outlive
any restart of the base, and the command line needs only the folder to find them.
"""

import json
import os
import secrets
import socket
from dataclasses import asdict, dataclass, field
from enum import StrEnum
from ipaddress import ip_address
from pathlib import Path
from typing import Self

ACCESS_NAME = "api.json"
LOOPBACK = "127.0.0.1"


class Role(StrEnum):
    VIEWER = "viewer"  # may only read
    OPERATOR = "operator"  # may also change queries, tables and the fleet
    ADMINISTRATOR = "administrator"  # may also manage users, and read the audit log


@dataclass(frozen=True)
class User:
    name: str
    role: Role

    def may(self, role: Role) -> bool:
        """Each role may do all that those before it may."""
        return list(Role).index(self.role) >= list(Role).index(role)


@dataclass(frozen=True)
class Access:
    host: str
    port: int
    run_id: str
    operator_token: str
    viewer_token: str
    administrator_token: str = field(default_factory=lambda: secrets.token_hex(16))
    tls_cert: str | None = None  # the path of a certificate chain in PEM. Without one, it is plain HTTP
    tls_key: str | None = None  # the path of its private key, unless the same file holds that

    @classmethod
    def new(cls, host: str, port: int) -> Self:
        return cls(host, port, secrets.token_hex(4), secrets.token_hex(16), secrets.token_hex(16))

    @classmethod
    def load(cls, run_folder: Path) -> Self:
        if not (path := run_folder / ACCESS_NAME).exists():
            raise FileNotFoundError(f"{run_folder} has no {ACCESS_NAME}: is it the --out of `meshjoin run`?")
        return cls(**json.loads(path.read_text()))

    def save(self, run_folder: Path) -> None:
        draft = run_folder / f"{ACCESS_NAME}.new"
        with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as file:
            json.dump(asdict(self), file, indent=1)
        draft.replace(run_folder / ACCESS_NAME)

    @property
    def is_loopback(self) -> bool:
        return ip_address(socket.gethostbyname(self.host)).is_loopback

    @property
    def url(self) -> str:
        scheme = "https" if self.tls_cert else "http"
        return f"{scheme}://{LOOPBACK if self.host == '0.0.0.0' else self.host}:{self.port}"

    @property
    def console_url(self) -> str:
        """Browsers never send the part after `#`, so the token reaches no log."""
        return f"{self.url}/#token={self.administrator_token}"

    @property
    def tokens(self) -> dict[Role, str]:
        """Each belongs to a user who is named after the role."""
        return dict(
            zip(Role, (self.viewer_token, self.operator_token, self.administrator_token), strict=True)
        )


def reserve_port(host: str, port: int) -> socket.socket:
    """Bound but not listening: the port stays ours while the base is down, and the base can still take it."""
    reserved = socket.socket()
    reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    try:
        reserved.bind((host, port))
    except OSError as error:
        reserved.close()
        raise OSError(f"cannot serve on {host}:{port}: {error.strerror}") from None
    return reserved
