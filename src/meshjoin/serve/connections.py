"""The web server, with bounds on what its connections may hold: open files, and bytes that nobody reads.

Each role has its own share of the connections, and so have those that have shown no token. When a share is
full, an idle one is closed, or else the one whose last request is the oldest. So silence, a slow request or
an unread answer can crowd out only its own kind, a newcomer always gets in, and files are left for the store.
"""

import asyncio
import resource
import select
import socket
import ssl
import threading
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple, cast

import uvicorn
from starlette.datastructures import Headers
from starlette.types import ASGIApp
from uvicorn.protocols.http.h11_impl import H11Protocol

from meshjoin.doorway import Visitor, keep_door
from meshjoin.serve.access import Access, Role

SHARES = {None: 1 / 8, Role.VIEWER: 1 / 4, Role.OPERATOR: 1 / 8}  # of the files that the process may open
MOST_FILES = 4_096  # however many that is, since a connection takes memory too
MOST_UNREAD_BYTES = 64 << 20  # in each share
UNSENT_BYTES = 65_536  # in the kernel: with megabytes there, a slow reader would seem to have stopped
ACCEPTED_AT_ONCE = 16  # so few that each is read before the next ones can push it out
FIRST_BYTES_S = 5  # the kernel keeps a connection to itself until it speaks, or for this long
MOST_HANDSHAKES = 256  # after a restart, all clients come at once
CLOSING_S = 86_400  # for a slow reader to get its last answer over TLS. Only the pool cuts one short
IDLE_S = 620  # longer than clients and proxies keep one, or a request could cross its closing
TCP_NOTSENT_LOWAT = 25  # Linux's number, for which some builds of Python have no name


class Https(NamedTuple):
    listener: socket.socket
    make_tls: Callable[[], ssl.SSLContext]  # which can be pickled, as a context cannot


def listen(listener: socket.socket) -> socket.socket:
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, FIRST_BYTES_S)
    listener.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, UNSENT_BYTES)
    listener.listen(socket.SOMAXCONN)
    return listener


class Server(uvicorn.Server):
    def __init__(self, app: ASGIApp, access: Access, stop: threading.Event, https: Https | None) -> None:
        self._stop, self._door = stop, list[asyncio.Task[None]]()
        self._https = https and (https.listener, https.make_tls())
        protocol: Any = partial(_Connection, _Pool(access))
        self._protocol: Callable[..., asyncio.Protocol] = protocol
        super().__init__(
            uvicorn.Config(
                app,
                http=protocol,
                ws="none",
                proxy_headers=False,  # or any local client could choose its address in the audit log
                backlog=ACCEPTED_AT_ONCE,
                log_config=None,
                lifespan="off",
                timeout_keep_alive=IDLE_S,
                timeout_graceful_shutdown=1,
            )
        )

    async def startup(self, sockets: list[socket.socket] | None = None) -> None:
        await super().startup(sockets)
        for listener in sockets or ():
            listen(listener)  # asyncio takes `backlog` for the kernel's queue as well
        if self._https:
            self._https[0].setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, UNSENT_BYTES)
            self._door.append(asyncio.create_task(keep_door(*self._https, MOST_HANDSHAKES, self._receive)))

    async def on_tick(self, counter: int) -> bool:
        for door in (door for door in self._door if door.done()):
            door.result()
        return await super().on_tick(counter) or self._stop.is_set()

    async def _receive(self, visitor: Visitor) -> None:
        """After its handshake, a connection is in the pool like any other."""
        state = {"config": self.config, "server_state": self.server_state, "app_state": self.lifespan.state}
        await visitor.secured(partial(self._protocol, **state), CLOSING_S)

    async def shutdown(self, sockets: list[socket.socket] | None = None) -> None:
        """As when the base is killed. No status would be true of a change that may yet be made."""
        for door in self._door:
            door.cancel()
        for server in self.servers:
            server.close()
        for connection in list(self.server_state.connections):
            connection.transport.abort()
        await super().shutdown(sockets)


class _Pool:
    """Its dictionaries serve as queues, with the oldest first."""

    def __init__(self, access: Access) -> None:
        self.access = access
        self._files = min(resource.getrlimit(resource.RLIMIT_NOFILE)[0], MOST_FILES)
        self._open: dict[Role | None, dict[asyncio.Transport, None]] = {role: {} for role in SHARES}
        self.unread: dict[asyncio.Transport, None] = {}

    def admit(self, transport: asyncio.Transport, role: Role | None) -> None:
        self.forget(transport)
        peers = self._open[role]
        if len(peers) >= self._files * SHARES[role]:
            self._close(next(filter(_is_idle, peers), next(iter(peers))))
        peers[transport] = None

    def hold(self, transport: asyncio.Transport) -> None:
        """Its client has stopped reading, perhaps only for a moment."""
        self.unread = dict.fromkeys(filter(_unread_bytes, self.unread))
        peers = next((peers for peers in self._open.values() if transport in peers), {})
        stalled = [each for each in self.unread if each in peers and each is not transport]
        while sum(_unread_bytes(each) for each in stalled) > MOST_UNREAD_BYTES:
            self._close(stalled.pop(0))
        self.unread[transport] = None

    def forget(self, transport: asyncio.Transport) -> None:
        for peers in self._open.values():
            peers.pop(transport, None)

    def _close(self, transport: asyncio.Transport) -> None:
        self.forget(transport)
        self.unread.pop(transport, None)
        transport.abort()


def _is_idle(transport: asyncio.Transport) -> bool:
    cycle = getattr(transport.get_protocol(), "cycle", None)
    return bool(cycle and cycle.response_complete and not _unread_bytes(transport))


def _unread_bytes(transport: asyncio.Transport) -> int:
    """asyncio's TLS hands a whole answer down to the socket's transport, and then counts none of it."""
    if (tls := getattr(transport, "_ssl_protocol", transport)) is None:  # it has been closed twice
        return 0
    below = getattr(tls, "_transport", None)
    return transport.get_write_buffer_size() + (below.get_write_buffer_size() if below else 0)


class _Connection(H11Protocol):
    def __init__(self, pool: _Pool, **options: Any) -> None:
        super().__init__(**options)
        self._pool = pool

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(cast(asyncio.Transport, transport))
        self.transport.set_write_buffer_limits(UNSENT_BYTES)  # that of TLS is eight times as much
        self._pool.admit(self.transport, None)

    def handle_events(self) -> None:
        before = self.headers
        super().handle_events()
        if self.headers is not before:
            self._pool.admit(self.transport, self._pool.access.role_in(Headers(raw=self.headers)))
            self.scope["state"]["has_hung_up"] = self._has_hung_up

    def _has_hung_up(self) -> bool:
        """It asks the kernel, since after a freeze the event loop has yet to read that far."""
        if self.transport.is_closing() or not (held := self.transport.get_extra_info("socket")):
            return True
        (poll := select.poll()).register(held, select.POLLRDHUP)
        return bool(poll.poll(0))

    def pause_writing(self) -> None:
        super().pause_writing()
        self._pool.hold(self.transport)

    def on_response_complete(self) -> None:
        if _unread_bytes(self.transport) > UNSENT_BYTES:
            self._pool.hold(self.transport)
        super().on_response_complete()

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._pool.forget(self.transport)
        self._pool.unread.pop(self.transport, None)
