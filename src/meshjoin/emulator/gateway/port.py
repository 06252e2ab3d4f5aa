"""The gateway's end of the protocol in docs/gateway.md, on a TCP port or a pseudo-terminal.

One base holds the radio at a time. A claim with a lower fence than any before is refused. Any other ends the
present session at once, so nothing that the former base has sent, or will send, is obeyed after that.
Nothing here blocks: a base that stops reading cannot hold up the mesh.
"""

import os
import pty
import secrets
import socket
import tty
from contextlib import suppress
from pathlib import Path
from typing import Protocol

from meshjoin.station.gateway import packets as p
from meshjoin.station.gateway.address import READ_BYTES, Address, SerialAddress, TcpAddress
from meshjoin.station.gateway.session import Session, greeting, greeting_in

MOST_STRANGERS = 16  # connections that have not proved themselves. The oldest makes way
MOST_UNSENT_BYTES = 1 << 25


class Listener(Protocol):
    def claimed(self) -> None:
        """A base holds the radio, and waits for its `Accept`."""

    def received(self, message: p.Message) -> None: ...

    def lost(self) -> None: ...


class _Connection:
    def __init__(self, descriptor: int) -> None:
        os.set_blocking(descriptor, False)
        self.descriptor, self.deframer = descriptor, p.Deframer()
        self.offered: Session | None = None  # by the latest challenge
        self.unsent = bytearray()


class Port:
    def __init__(self, address: Address, key: bytes, fence_path: Path) -> None:
        """The highest fence is kept in that file, as a gateway keeps it in flash."""
        self._key, self._fence_path = key, fence_path
        self._fence = int(fence_path.read_text()) if fence_path.exists() else 0
        self._connections: list[_Connection] = []
        self._holder: tuple[_Connection, Session] | None = None
        self._server: socket.socket | None = None
        self.address = self._listen(address) if isinstance(address, TcpAddress) else self._plug_in(address)

    @property
    def descriptors(self) -> list[int]:
        """To wait on."""
        return [each.descriptor for each in self._connections] + (
            [self._server.fileno()] if self._server else []
        )

    def send(self, message: p.Message) -> int:
        """To the base that holds the radio, if one does. Returns the sequence number."""
        if not self._holder:
            return 0
        connection, session = self._holder
        self._write(connection, session.seal(message))
        return session.sent

    def attend(self, listener: Listener) -> None:
        if self._server:
            self._admit(self._server)
        for connection in self._connections[::-1]:  # a new base's claim goes before an old one's frames
            if connection in self._connections and not self._read(connection, listener):
                was_holder = self._holder and self._holder[0] is connection
                self._hang_up(connection)
                if was_holder:
                    listener.lost()

    def dismiss(self) -> None:
        """Ends the present session."""
        if self._holder:
            self._hang_up(self._holder[0])

    def close(self) -> None:
        for connection in self._connections:
            os.close(connection.descriptor)
        self._connections, self._holder = [], None
        if self._server:
            self._server.close()
        else:
            os.close(self._far_end)
            self._link.unlink(missing_ok=True)

    def _listen(self, address: TcpAddress) -> Address:
        family = socket.AF_INET6 if ":" in address.host else socket.AF_INET
        try:
            self._server = socket.create_server(address, family=family)
        except OSError as error:
            raise OSError(
                f"the gateway cannot listen on {address}: {os.strerror(error.errno or 0)}"
            ) from None
        self._server.setblocking(False)
        return TcpAddress(*self._server.getsockname()[:2])

    def _plug_in(self, address: SerialAddress) -> Address:
        """The path becomes a link to a new pseudo-terminal."""
        self._link = link = Path(address.path)
        if link.is_symlink() and str(link.readlink()).startswith("/dev/pts/"):
            link.unlink()
        near_end, self._far_end = pty.openpty()
        tty.setraw(self._far_end)
        link.symlink_to(os.ttyname(self._far_end))
        self._connections.append(_Connection(near_end))
        return address

    def _admit(self, server: socket.socket) -> None:
        with suppress(OSError):
            accepted, _ = server.accept()
            accepted.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._connections.append(_Connection(accepted.detach()))
            strangers = [each for each in self._connections if not (self._holder and self._holder[0] is each)]
            if len(strangers) > MOST_STRANGERS:
                self._hang_up(strangers[0])

    def _read(self, connection: _Connection, listener: Listener) -> bool:
        """False if the connection is of no more use."""
        self._write(connection, b"")
        try:
            data = os.read(connection.descriptor, READ_BYTES)
        except BlockingIOError:
            return len(connection.unsent) <= MOST_UNSENT_BYTES
        except OSError:
            return False
        for packet in connection.deframer.feed(data):
            if connection in self._connections:
                self._take(connection, packet, listener)
        return bool(data)

    def _take(self, connection: _Connection, packet: p.Packet, listener: Listener) -> None:
        """A hello may be a replay, so it ends no session."""
        if self._holder and self._holder[0] is connection and (message := self._holder[1].open(packet)):
            listener.received(message)
        elif isinstance(hello := greeting_in(self._key, packet), p.Hello):
            challenge = p.Challenge(p.VERSION, secrets.token_bytes(p.NONCE_BYTES))
            connection.offered = Session(self._key, hello, challenge, is_gateway=True)
            self._write(connection, greeting(self._key, challenge))
        elif (session := connection.offered) and isinstance(claim := session.open(packet), p.Claim):
            connection.offered = None
            if claim.fence < self._fence:
                self._write(connection, session.seal(p.Refuse(self._fence)))
            else:
                self._hand_over(connection, session, claim.fence, listener)

    def _hand_over(self, connection: _Connection, session: Session, fence: int, listener: Listener) -> None:
        if fence > self._fence:
            self._fence = fence
            self._fence_path.with_suffix(".new").write_text(f"{fence}\n")
            self._fence_path.with_suffix(".new").replace(self._fence_path)
        if former := self._holder:
            self._holder = None
            if former[0] is not connection:
                self._hang_up(former[0])
            listener.lost()
        self._holder = connection, session
        listener.claimed()

    def _write(self, connection: _Connection, data: bytes) -> None:
        connection.unsent += data
        if connection.unsent:
            with suppress(OSError):  # a connection that is broken shows when it is read
                del connection.unsent[: os.write(connection.descriptor, connection.unsent)]

    def _hang_up(self, connection: _Connection) -> None:
        """A serial line stays, whoever is at its other end."""
        if self._holder and self._holder[0] is connection:
            self._holder = None
        connection.unsent.clear()
        if self._server:
            self._connections.remove(connection)
            os.close(connection.descriptor)
