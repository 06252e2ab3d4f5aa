"""Takes TLS connections from anyone, with a bound on those that have yet to be let in.

When too many are waiting, the oldest is closed. So silence or rubbish can crowd out only its own kind, and a
newcomer always gets its turn.
"""

import asyncio
import socket
import ssl
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any

HANDSHAKE_S = 5.0
RETRY_S = 0.5

Visit = Callable[["Visitor"], Awaitable[None]]


class Visitor:
    def __init__(self, connection: socket.socket, tls: ssl.SSLContext, let_in: Callable[[], object]) -> None:
        self._connection, self._tls, self.let_in = connection, tls, let_in

    async def secured(
        self, protocol: Callable[[], asyncio.BaseProtocol], closing_s: float | None = None
    ) -> asyncio.Transport:
        """After the handshake. What is still unsent `closing_s` after a close is dropped. Raises OSError."""
        self._connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        transport, _ = await asyncio.get_running_loop().connect_accepted_socket(
            protocol,
            self._connection,
            ssl=self._tls,
            ssl_handshake_timeout=HANDSHAKE_S,
            ssl_shutdown_timeout=closing_s,
        )
        return transport


async def keep_door(listener: socket.socket, tls: ssl.SSLContext, most_waiting: int, visit: Visit) -> None:
    """Until it is cancelled, which ends every visit and closes the listener."""
    waiting: dict[socket.socket, asyncio.Task[Any]] = {}

    async def receive(connection: socket.socket) -> None:
        try:
            with suppress(OSError):
                await visit(Visitor(connection, tls, lambda: waiting.pop(connection, None)))
        finally:
            waiting.pop(connection, None)

    with listener:
        listener.setblocking(False)
        async with asyncio.TaskGroup() as visits:
            while True:
                try:
                    connection = await _accepted(listener)
                except OSError:  # as when there are no files left
                    await asyncio.sleep(RETRY_S)
                    continue
                if len(waiting) >= most_waiting:
                    waiting.pop(next(iter(waiting))).cancel()
                waiting[connection] = visits.create_task(receive(connection))
                await asyncio.sleep(0)


async def _accepted(listener: socket.socket) -> socket.socket:
    """asyncio's own takes a connection even as it is being cancelled, and then loses it with a traceback."""
    loop = asyncio.get_running_loop()
    while True:
        with suppress(BlockingIOError):
            (connection := listener.accept()[0]).setblocking(False)
            return connection
        loop.add_reader(listener, (has_come := asyncio.Event()).set)
        try:
            await has_come.wait()
        finally:
            loop.remove_reader(listener)
