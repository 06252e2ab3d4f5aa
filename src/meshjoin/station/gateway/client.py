"""The base's end of the line to its gateway: a thread that connects, listens, and connects again.

Whatever goes wrong, the cure is the same: close the stream, and begin a new session. The base's loop is only
told that the gateway has gone, and later that it is back.
"""

import logging
import secrets
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import closing
from typing import Any, NamedTuple

from meshjoin.serve.logs import log
from meshjoin.station.gateway import packets as p
from meshjoin.station.gateway.address import Address, Stream
from meshjoin.station.gateway.session import Session, greeting, greeting_in

HEARTBEAT_S = 1.0
SILENCE_S = 5.0  # after which a gateway is taken to have gone, or restarted
RETRY_S = 0.5
LISTEN_S = 0.25


class Received(NamedTuple):
    """The first of each session is its `Accept`."""

    message: p.Message
    sequence: int
    at_s: float  # by the monotonic clock
    session: Session


class Lost(NamedTuple):
    """The session has ended."""


class Client:
    def __init__(
        self,
        address: Address,
        key: bytes,
        fence: int,
        silence_s: float,
        deliver: Callable[[Received | Lost], None],
        time_ms: Callable[[], int],
    ) -> None:
        self._address, self._key, self._fence, self._silence_s = address, key, fence, silence_s
        self._deliver, self._time_ms = deliver, time_ms
        self.trouble: str | None = f"the gateway at {address} has not answered yet"
        self.damaged_packets = 0
        self._writing = threading.Lock()
        self._line: tuple[Stream, Session] | None = None

    def run(self, stop: threading.Event) -> None:
        while not stop.is_set():
            try:
                with closing(self._address.open()) as stream:
                    self._converse(_Reader(stream, stop, self._silence_s), stream)
            except OSError as error:
                if not stop.is_set():
                    self._note_trouble(f"the gateway at {self._address} is out of reach: {error}")
            stop.wait(RETRY_S)

    def send(self, session: Session | None, *messages: p.Message) -> None:
        """From any thread. What is meant for a session that has ended is dropped."""
        with self._writing:
            if self._line and self._line[1] is session:
                try:
                    self._line[0].write(b"".join(map(session.seal, messages)))
                except OSError:
                    self._line = None

    def _converse(self, reader: "_Reader", stream: Stream) -> None:
        session, accept = self._shake_hands(reader, stream)
        self._line, self.trouble = (stream, session), None
        log("gateway connected", gateway=str(self._address), fence=self._fence, emulated=accept.is_emulated)
        self._deliver(Received(accept, session.received, time.monotonic(), session))
        try:
            self._listen(reader, session, accept.is_paced)
        finally:
            with self._writing:
                self._line = None
            self._deliver(Lost())

    def _shake_hands(self, reader: "_Reader", stream: Stream) -> tuple[Session, p.Accept]:
        hello = p.Hello(p.VERSION, secrets.token_bytes(p.NONCE_BYTES))
        stream.write(greeting(self._key, hello))
        challenge = reader.await_one(lambda packet: greeting_in(self._key, packet), p.Challenge)
        if challenge.version != p.VERSION:
            raise ConnectionError(f"it speaks version {challenge.version} of the protocol, not {p.VERSION}")
        session = Session(self._key, hello, challenge, is_gateway=False)
        stream.write(session.seal(p.Claim(self._fence)))
        answer = reader.await_one(session.open, p.Accept | p.Refuse)
        if isinstance(answer, p.Refuse):
            raise ConnectionError(f"it obeys a later base, with fence {answer.fence}. Ours is {self._fence}")
        return session, answer

    def _listen(self, reader: "_Reader", session: Session, is_paced: bool) -> None:
        """An emulator that sets the pace may be silent for as long as it waits for some process."""
        beat_at_s = 0.0
        reader.silent_s = 0
        while self._line:
            if time.monotonic() >= beat_at_s:
                self.send(session, p.Time(self._time_ms()))
                beat_at_s = time.monotonic() + HEARTBEAT_S
            if (packet := reader.next()) and (message := session.open(packet)):
                reader.silent_s = 0
                self._deliver(Received(message, session.received, time.monotonic(), session))
            elif reader.silent_s > self._silence_s and not is_paced:
                raise TimeoutError(f"it has been silent for {self._silence_s:g} s")
            self.damaged_packets += reader.take_damaged()
        raise ConnectionError("it takes no more bytes")

    def _note_trouble(self, trouble: str) -> None:
        if trouble != self.trouble:
            log("gateway lost", logging.WARNING, reason=trouble)
        self.trouble = trouble


class _Reader:
    def __init__(self, stream: Stream, stop: threading.Event, patience_s: float) -> None:
        self._stream, self._stop, self._patience_s = stream, stop, patience_s
        self._deframer, self._packets = p.Deframer(), deque[p.Packet]()
        self.silent_s = 0.0
        """Time for which this process was itself stopped is not held against the gateway."""

    def next(self) -> p.Packet | None:
        if self._stop.is_set():
            raise ConnectionError("the base is stopping")
        if not self._packets:
            began_s = time.monotonic()
            self._packets += self._deframer.feed(self._stream.read(LISTEN_S))
            self.silent_s += min(time.monotonic() - began_s, 2 * LISTEN_S)
        return self._packets.popleft() if self._packets else None

    def await_one(self, read: Callable[[p.Packet], p.Message | None], kind: Any) -> Any:
        self.silent_s = 0
        while self.silent_s <= self._patience_s:
            if (packet := self.next()) and isinstance(message := read(packet), kind):
                return message
        raise TimeoutError("it does not answer. Does it have the same gateway.key?")

    def take_damaged(self) -> int:
        damaged, self._deframer.damaged = self._deframer.damaged, 0
        return damaged
