"""Sessions between a gateway and a base, over TLS or a serial port. This is the gateway's only I/O.

Each end tends its wires on a thread of its own, and hands its loop what comes through `Wires.inbox`: first
the other end's greeting, then its messages in order and with none missing, and last a `Goodbye`.
Whatever goes wrong ends the session, and the gateway then asks for another.
"""

import asyncio
import logging
import os
import secrets
import socket
import ssl
import threading
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Sequence
from contextlib import AbstractAsyncContextManager, asynccontextmanager, suppress
from functools import partial
from queue import SimpleQueue
from typing import Any

import serial

from meshjoin.doorway import Visitor, keep_door
from meshjoin.gateway import messages as g
from meshjoin.gateway.framing import COUNTS, Deframer, framed
from meshjoin.wire.bits import Malformed

PING_EVERY_S, SILENCE_S = 1.0, 5.0
REDIAL_S, WATCH_EVERY_S = 0.5, 0.1
SLOWEST_BYTES_S = 250  # of a wire: a long frame has so much more time than silence has
RECORD_BYTES = 1_024  # TLS shows nothing of what is written at once until all of it has come
BAUD = 115_200
MOST_STRANGERS = 32  # connections that have yet to show a token. The oldest makes way
MOST_WAITING = 4_096  # messages that the loop has yet to take. Then reading waits
MOST_UNSENT_BYTES = 1 << 21
_GREETINGS = (g.Hello, g.Welcome, g.Goodbye)  # their count is 0, and the next message's is 1

log = logging.getLogger(__name__)


class Wire:
    """A stream of frames. On a serial port, it carries one session after another."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.WriteTransport) -> None:
        self._reader, self._writer = reader, writer
        self._deframer, self._frames = Deframer(), deque[tuple[int, bytes]]()

    def write(self, data: bytes) -> None:
        """What the other end does not read is dropped, and then missed by its count."""
        if not self._writer.is_closing() and self._writer.get_write_buffer_size() < MOST_UNSENT_BYTES:
            for at in range(0, len(data), RECORD_BYTES):
                self._writer.write(data[at : at + RECORD_BYTES])

    def greet(self, message: g.Hello | g.Welcome | g.Goodbye) -> None:
        self.write(framed(0, g.encode(message)))

    async def read(self, patience: asyncio.Timeout | None = None) -> tuple[int, g.Message]:
        """What has no meaning in this version counts as a ping. Raises OSError.

        `patience` is put off while a long frame is still coming."""
        due_s, now_s = patience and patience.when(), asyncio.get_running_loop().time
        while not self._frames:
            if not (data := await self._reader.read(1 << 16)):
                raise ConnectionError("the other end has hung up")
            self._frames += self._deframer.feed(data)
            if patience and due_s:
                earned_s = self._deframer.unfinished_bytes / SLOWEST_BYTES_S
                patience.reschedule(min(due_s + earned_s, now_s() + SILENCE_S))
        count, message = self._frames.popleft()
        try:
            return count, g.decode(message)
        except Malformed:
            return count, g.Ping()


class Session:
    def __init__(self, wire: Wire) -> None:
        self._wire, self._loop = wire, asyncio.get_running_loop()
        self._sent, self._reason = 0, ""

    def send(self, messages: Sequence[g.Message]) -> None:
        """From any thread. It never waits."""
        if messages:
            self._soon(self._write, [g.encode(message) for message in messages])

    def end(self, reason: str) -> None:
        """From any thread."""
        self._soon(self._end, reason)

    async def run(self, take: Callable[[g.Message], Awaitable[None]]) -> g.Hello | None:
        """Until it ends. Returns the hello that ended it, if one did."""
        pings, count = asyncio.create_task(self._ping()), 0
        try:
            while not self._reason:
                async with asyncio.timeout(SILENCE_S) as patience:
                    its_count, message = await self._wire.read(patience)
                if isinstance(message, _GREETINGS):
                    self._reason = _text(message) if isinstance(message, g.Goodbye) else "it has begun again"
                    return message if isinstance(message, g.Hello) else None
                if its_count != (count := (count + 1) % COUNTS):
                    self._end("a frame was lost or damaged")
                elif not isinstance(message, g.Ping) and not self._reason:
                    await take(message)
        except OSError as error:
            self._end(_cause(error))
        finally:
            pings.cancel()
            self._end("it is stopping")
        return None

    @property
    def goodbye(self) -> g.Goodbye:
        return g.Goodbye(self._reason.encode())

    async def _ping(self) -> None:
        while True:
            await asyncio.sleep(PING_EVERY_S)
            self._write([g.encode(g.Ping())])

    def _soon(self, action: Callable[[Any], None], argument: object) -> None:
        with suppress(RuntimeError):  # its wires have been closed
            self._loop.call_soon_threadsafe(action, argument)

    def _write(self, messages: list[bytes]) -> None:
        if not self._reason:
            self._wire.write(b"".join(framed(n, each) for n, each in enumerate(messages, self._sent + 1)))
            self._sent += len(messages)

    def _end(self, reason: str) -> None:
        if not self._reason:
            self._reason = reason
            self._wire.greet(self.goodbye)


Open = Callable[[], AbstractAsyncContextManager[Wire]]
Judge = Callable[[g.Hello], g.Welcome | g.Goodbye]


class Wires:
    """Its inbox may be shared with other things that the loop waits for. Any failure here is put there."""

    def __init__(self, inbox: SimpleQueue[Any]) -> None:
        self.inbox = inbox
        """Gets (session, message)."""
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="wires", daemon=True)
        self._tasks: set[asyncio.Task[None]] = set()
        self._complaint = ""
        self._thread.start()

    def dial(self, open_wire: Open, hello: Callable[[int], g.Hello | None]) -> None:
        """At a gateway. `hello` is given the number of a session, and gives None while there is no power."""

        @asynccontextmanager
        async def once_able() -> AsyncIterator[Wire]:
            while not hello(0):
                await asyncio.sleep(WATCH_EVERY_S)
            async with open_wire() as wire:
                yield wire

        self._start(self._keep_open(once_able, lambda wire: self._call(wire, hello)))

    def attend(self, open_wire: Open, judge: Judge) -> None:
        """At a base, on a serial port."""

        async def answer(wire: Wire) -> None:
            wire.greet(g.Goodbye(b"it has only just opened the port"))  # so a hello may have been missed
            while True:
                await self._answer(wire, judge, None)

        self._start(self._keep_open(open_wire, answer))

    def listen(self, listener: socket.socket, tls: ssl.SSLContext, judge: Judge) -> None:
        """At a base. The socket is closed with the wires."""
        self._start(keep_door(listener, tls, MOST_STRANGERS, lambda visitor: self._receive(visitor, judge)))

    def close(self) -> None:
        async def wind_up() -> None:
            for task in (tasks := list(self._tasks)):
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

        asyncio.run_coroutine_threadsafe(wind_up(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def _start(self, work: Coroutine[Any, Any, None]) -> None:
        def finished(task: asyncio.Task[None]) -> None:
            self._tasks.remove(task)
            if not task.cancelled() and (error := task.exception()):
                self.inbox.put(error)

        def start() -> None:
            self._tasks.add(task := self._loop.create_task(work))
            task.add_done_callback(finished)

        self._loop.call_soon_threadsafe(start)

    async def _keep_open(self, open_wire: Open, converse: Callable[[Wire], Awaitable[None]]) -> None:
        while True:
            try:
                async with open_wire() as wire:
                    await converse(wire)
            except OSError as error:
                self._complain(_cause(error))
            await asyncio.sleep(REDIAL_S)

    async def _call(self, wire: Wire, make_hello: Callable[[int], g.Hello | None]) -> None:
        while hello := make_hello(secrets.randbits(64)):
            wire.greet(hello)
            async with asyncio.timeout(SILENCE_S):
                while not (isinstance(reply := (await wire.read())[1], g.Welcome) and reply[0] == hello[1]):
                    if isinstance(reply, g.Goodbye) and reply.reason:
                        raise ConnectionRefusedError(f"the base says that {_text(reply)}")
            if (
                reply.generation == g.STANDBY_GENERATION
            ):  # or a standby would count a gateway that it could not have
                await self._stand_by(wire, lambda: not make_hello(0))
            else:
                await self._converse(wire, reply)

    async def _receive(self, visitor: Visitor, judge: Judge) -> None:
        def known(hello: g.Hello) -> g.Welcome | g.Goodbye:
            if isinstance(verdict := judge(hello), g.Welcome):
                visitor.let_in()
            return verdict

        reader = asyncio.StreamReader()
        transport = await visitor.secured(lambda: asyncio.StreamReaderProtocol(reader))
        try:
            await self._answer(Wire(reader, transport), known, SILENCE_S)
        finally:
            transport.abort()

    async def _answer(self, wire: Wire, judge: Judge, patience_s: float | None) -> None:
        """A gateway that speaks outside a session gets an empty goodbye, and so learns of a restart."""
        hello: g.Hello | None = None
        while True:
            async with asyncio.timeout(patience_s):
                while not hello:
                    if isinstance(message := (await wire.read())[1], g.Hello):
                        hello = message
                    elif isinstance(message, g.Ping):
                        wire.greet(g.Goodbye(b""))
            wire.greet(verdict := judge(hello))
            if isinstance(verdict, g.Goodbye):
                self._complain(f"a gateway was turned away, as {_text(verdict)}")
                return
            if verdict.generation == g.STANDBY_GENERATION:
                hello = await self._stand_by(wire, partial(_has_taken_over, judge, hello))
            else:
                hello = await self._converse(wire, hello)

    async def _stand_by(self, wire: Wire, is_over: Callable[[], bool]) -> g.Hello | None:
        """A session of which neither loop hears. It keeps the wire ready for the next."""

        async def watch() -> None:
            while not is_over():
                await asyncio.sleep(WATCH_EVERY_S)
            session.end("it stands by no longer")

        session, watching = Session(wire), asyncio.create_task(watch())
        try:
            return await session.run(lambda _: asyncio.sleep(0))
        finally:
            watching.cancel()

    async def _converse(self, wire: Wire, greeting: g.Message) -> g.Hello | None:
        async def take(message: g.Message) -> None:
            while self.inbox.qsize() >= MOST_WAITING:
                await asyncio.sleep(0.01)
            self.inbox.put((session, message))

        session, self._complaint = Session(wire), ""
        await take(greeting)
        try:
            return await session.run(take)
        finally:
            self.inbox.put((session, session.goodbye))

    def _complain(self, complaint: str) -> None:
        if complaint != self._complaint:
            self._complaint = complaint
            log.warning("No session: %s.", complaint)


def over_tls(host: str, port: int, certificate: str) -> Open:
    """Opens wires only to the base that has this very certificate, so its name does not matter."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.minimum_version = False, ssl.TLSVersion.TLSv1_2
    tls.load_verify_locations(cadata=certificate)

    @asynccontextmanager
    async def open_wire() -> AsyncIterator[Wire]:
        async with asyncio.timeout(SILENCE_S):
            reader, writer = await asyncio.open_connection(host, port, ssl=tls)
        try:
            yield Wire(reader, writer.transport)
        finally:
            writer.transport.abort()

    return open_wire


def over_serial(device: str) -> Open:
    @asynccontextmanager
    async def open_wire() -> AsyncIterator[Wire]:
        loop, reader = asyncio.get_running_loop(), asyncio.StreamReader()
        with serial.Serial(device, BAUD, exclusive=True) as port:
            ends = [os.fdopen(os.dup(port.fileno()), mode, buffering=0) for mode in ("rb", "wb")]
            reading, _ = await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), ends[0])
            writing, _ = await loop.connect_write_pipe(asyncio.Protocol, ends[1])
            try:
                yield Wire(reader, writing)
            finally:
                reading.close()
                if not writing.is_closing():
                    writing.abort()

    return open_wire


def _has_taken_over(judge: Judge, hello: g.Hello) -> bool:
    return judge(hello) != g.Welcome(hello.session, g.STANDBY_GENERATION)


def _text(goodbye: g.Goodbye) -> str:
    """Fit for a log, whatever the other end has sent."""
    return ascii(goodbye.reason[:200].decode(errors="replace"))[1:-1] or "it knows of no session"


def _cause(error: OSError) -> str:
    return str(error) or f"nothing has come for {SILENCE_S:g} s"
