"""bases/bases.toml: the machines that serve a deployment together, and which of them this folder is."""

import json
import socket
import ssl
import tomllib
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Literal, Self
from urllib.parse import urlsplit

from pydantic import BaseModel, ConfigDict, Field, model_validator

BASES_NAME, ROSTER_NAME, KEY_NAME, CERTIFICATE_NAME = "bases", "bases.toml", "tls.pem", "certificate.pem"
KEPT_COMMITS = 2_000  # some hours. A base that has been away for longer copies another's store
CONNECT_S, HANG_UP_S = 4.0, 1.0

Port = Annotated[int, Field(ge=1, le=65_535)]


class Machine(BaseModel):
    model_config = ConfigDict(extra="forbid", frozen=True)

    name: Annotated[str, Field(pattern="^[a-z]$")]
    host: str  # by which the others reach it
    listen: str
    etcd_port: Port
    peer_port: Port  # between the members of etcd
    copy_port: Port
    gateway_port: Port
    api_port: Port
    api_url: str
    has_base: bool = True  # or else it only votes

    def url(self, port: int) -> str:
        return f"https://{self.host}:{port}"


def takes_connections(host: str, port: int, within_s: float = CONNECT_S) -> bool | None:
    """None if its machine is silent. The kernel answers, so a busy or frozen process does.

    So would a proxy with nothing behind it, but that hangs up when it is greeted."""
    try:
        line = socket.create_connection((host, port), within_s)
    except OSError as error:
        return False if isinstance(error, ConnectionRefusedError) else None
    with line:
        try:
            line.settimeout(HANG_UP_S)
            line.sendall(_greeting())
            return bool(line.recv(1))
        except OSError as error:
            return isinstance(error, TimeoutError)


def _greeting() -> bytes:
    """The first message of TLS. A whole handshake would ask a base for its store."""
    with suppress(ssl.SSLWantReadError):
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.wrap_bio(ssl.MemoryBIO(), said := ssl.MemoryBIO(), server_hostname="meshjoin").do_handshake()
    return said.read()


def is_listening(url: str) -> bool:
    address = urlsplit(url)
    return bool(takes_connections(address.hostname or "", address.port or 0))


def lost_roster(folder: Path) -> OSError:
    return OSError(
        f"this deployment has several bases, but {folder} is from before `meshjoin standby init`, or has "
        "lost its list of them. Replace it by one from `meshjoin standby folder` on another of the machines. "
        f"Only if both of those are gone for good, move {folder / BASES_NAME} away"
    )


class Roster(BaseModel):
    model_config = ConfigDict(extra="forbid", frozen=True)

    home: Path  # the folder that holds the file
    version: Literal[1] = 1
    name: str
    cluster: str = ""  # etcd's id for it, which is another at each founding
    kept_commits: Annotated[int, Field(ge=1)] = KEPT_COMMITS
    machines: tuple[Machine, ...]

    @model_validator(mode="after")
    def _is_listed(self) -> Self:
        if [each.name for each in self.machines].count(self.name) != 1:
            raise ValueError(f"exactly one of the machines must be named {self.name}")
        return self

    @classmethod
    def of(cls, folder: Path) -> Self | None:
        """None for a base that runs alone."""
        if not (home := folder.absolute() / BASES_NAME).exists():
            return None
        if not (home / ROSTER_NAME).exists():
            raise lost_roster(folder)
        try:
            return cls.model_validate(
                tomllib.loads((home / ROSTER_NAME).read_text("utf-8-sig")) | {"home": home}
            )
        except ValueError as error:
            raise OSError(f"{home / ROSTER_NAME} is damaged: {error}") from None

    @property
    def own(self) -> Machine:
        return self.machine(self.name)

    @property
    def others(self) -> list[Machine]:
        return [each for each in self.machines if each.name != self.name]

    @property
    def bases(self) -> list[Machine]:
        return [each for each in self.machines if each.has_base]

    def machine(self, name: str) -> Machine:
        return next(each for each in self.machines if each.name == name)

    def tls(self, is_server: bool = False) -> ssl.SSLContext:
        """All the machines have one key, and each end demands it of the other."""
        purpose = ssl.Purpose.CLIENT_AUTH if is_server else ssl.Purpose.SERVER_AUTH
        tls = ssl.create_default_context(purpose, cadata=(self.home / CERTIFICATE_NAME).read_text())
        tls.load_cert_chain(self.home / KEY_NAME, password="")
        tls.verify_mode = ssl.CERT_REQUIRED
        return tls

    def as_toml(self) -> str:
        tables = [self.model_dump(exclude={"home", "machines"}), *(m.model_dump() for m in self.machines)]
        return "\n[[machines]]\n".join(
            "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items()) for table in tables
        )
