"""A switchboard whose datagrams are sent, repeated and checked by further processes, its *exchanges*.

On the wall clock, datagrams would be most of a large mesh's medium. Each exchange is an ordinary switchboard
for some of the nodes, and talks with the medium in one batch for each turn, over a stream that loses nothing.
"""

import socket
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

from meshjoin import compiled
from meshjoin.emulator.processes.children import Child
from meshjoin.emulator.processes.datagrams import Address, Streams, encoded
from meshjoin.emulator.processes.switchboard import Event, Line, Switchboard
from meshjoin.emulator.processes.worker import ASK, Answer, Rendezvous
from meshjoin.net.ports import NEVER
from meshjoin.wire.frame import Frame

CONNECT, DISCONNECT, SEND, BROADCAST = 0, 1, 2, 3  # from the medium
ANSWERED, REACTED, FAILED, SILENCE = 0, 1, 2, 3  # to it
TURN_S = 0.002
READ_BYTES = 1 << 16


class Trunk:
    """One end of that stream. It never waits."""

    def __init__(self, stream: socket.socket) -> None:
        stream.setblocking(False)
        self.stream, self._streams, self._unsent = stream, Streams(), bytearray()
        self.batch: list[Any] = []

    def swap(self) -> list[Any]:
        """Sends the batch, and returns the records that have come. Raises ConnectionError."""
        if self.batch:
            self._unsent += encoded(tuple(self.batch))
            self.batch.clear()
        records: list[Any] = []
        with suppress(BlockingIOError):
            if self._unsent:
                del self._unsent[: self.stream.send(self._unsent)]
        with suppress(BlockingIOError):
            while data := self.stream.recv(READ_BYTES):
                for batch in self._streams.receive(data):
                    records += batch
            raise ConnectionResetError
        return records


class Exchanges(Switchboard):
    """The medium's end."""

    def __init__(self, address: Address, secret: bytes, count: int) -> None:
        super().__init__(address, secret, holds_time=False)
        self._children: list[Child] = []
        self._trunks: list[Trunk] = []
        self._places: list[Rendezvous] = []
        self._hearers: list[list[int]] = []  # of the latest broadcast, by exchange
        for _ in range(count):
            ours, theirs = socket.socketpair()
            with theirs:
                child = Child("meshjoin.emulator.processes.exchange", compiled.is_in_use(), [theirs.fileno()])
                child.tell((address, secret, theirs.fileno()))
            self._children.append(child)
            self._places.append(Rendezvous((address[0], int.from_bytes(ours.recv(2))), secret))
            self._trunks.append(Trunk(ours))

    def divide(self, nodes: Sequence[int]) -> dict[Rendezvous, list[int]]:
        count = len(self._places)
        shares = {place: [n for n in nodes if n % count == at] for at, place in enumerate(self._places)}
        return {place: share for place, share in shares.items() if share}

    def connect(self, line: Line) -> None:
        self._lines[line.node] = line
        self._batch_of(line).append((CONNECT, line.node, line.life, line.patience_s))

    def disconnect(self, line: Line) -> None:
        del self._lines[line.node]
        self._batch_of(line).append((DISCONNECT, line.node))

    def send(self, line: Line, event: Event) -> None:
        line.unanswered.append(event)
        self._batch_of(line).append((SEND, line.node, event.sent_us, event.method, event.now_ms, event.args))

    def hold_broadcast(self, line: Line, now_us: int, frame: Frame) -> None:
        if frame is not self._broadcast or now_us != self._broadcast_us:
            self._broadcast, self._broadcast_us, fields = frame, now_us, tuple(frame)
            self._hearers = [[] for _ in self._trunks]
            for at, trunk in enumerate(self._trunks):
                trunk.batch.append((BROADCAST, self._hearers[at], now_us, fields))
        self._hearers[line.node % len(self._trunks)].append(line.node)

    def listen(self, timeout_s: float) -> float:
        self._broadcast, is_quiet = None, True
        for trunk in self._trunks:
            try:
                records = trunk.swap()
            except ConnectionError:
                raise ChildProcessError(
                    "a process of the medium has ended: start the emulator again"
                ) from None
            for record in records:
                self._take(record)
                is_quiet = False
        if not (is_quiet and timeout_s):
            return 0.0
        time.sleep(waited_s := min(timeout_s, TURN_S))
        return waited_s

    def close(self) -> None:
        super().close()
        for child, trunk in zip(self._children, self._trunks, strict=True):
            child.process.kill()
            child.reap()
            trunk.stream.close()

    def _batch_of(self, line: Line) -> list[Any]:
        return self._trunks[line.node % len(self._trunks)].batch

    def _take(self, record: Any) -> None:
        kind, node, life, sent_us, news = record
        line = self._lines.get(node)
        if line is None or line.life != life:
            return
        if kind == ANSWERED:
            line.subscriber.answered(line.unanswered.popleft(), news)
        elif kind == REACTED:
            line.subscriber.answered(Event(sent_us, NEVER, ASK, sent_us // 1000, ()), news)
        elif kind == FAILED:
            line.subscriber.failed(news)
        else:
            line.silent = news
            line.subscriber.silence_changed(news)


class _Forwarder:
    """A line's subscriber in an exchange."""

    def __init__(self, node: int, life: int, batch: list[Any]) -> None:
        self._node, self._life, self._batch = node, life, batch
        self._told: object = None  # the wake time and the usage

    def answered(self, event: Event, answer: Answer) -> None:
        state = answer[1], answer[2]
        if event.method != ASK:
            self._tell(ANSWERED, 0, answer)
        elif answer[0] or state != self._told:
            self._tell(REACTED, event.sent_us, answer)
        self._told = state

    def failed(self, traceback: str) -> None:
        self._tell(FAILED, 0, traceback)

    def silence_changed(self, silent: bool) -> None:
        self._tell(SILENCE, 0, silent)

    def _tell(self, kind: int, sent_us: int, news: object) -> None:
        self._batch.append((kind, self._node, self._life, sent_us, news))


def run_exchange(address: Address, secret: bytes, descriptor: int) -> None:
    """Relays between the medium and a share of the nodes, until the medium has gone."""
    switchboard, stream = Switchboard(address, secret, holds_time=False), socket.socket(fileno=descriptor)
    stream.sendall(switchboard.rendezvous.address[1].to_bytes(2))
    trunk, now_us, has_more = Trunk(stream), 0, False
    lines: dict[int, Line] = {}
    while True:
        switchboard.listen(0 if has_more else TURN_S)
        for record in trunk.swap():
            kind: int = record[0]
            if kind == SEND:
                _, node, now_us, method, now_ms, args = record
                switchboard.send(lines[node], Event(now_us, NEVER, method, now_ms, args))
            elif kind == BROADCAST:
                now_us, frame = record[2], Frame(*record[3])
                for node in record[1]:
                    switchboard.hold_broadcast(lines[node], now_us, frame)
            elif kind == CONNECT:
                _, node, life, patience_s = record
                lines[node] = Line(node, life, _Forwarder(node, life, trunk.batch), patience_s)
                switchboard.connect(lines[node])
            else:
                switchboard.disconnect(lines.pop(record[1]))
        has_more = switchboard.release_broadcasts(now_us, has_time=True)
