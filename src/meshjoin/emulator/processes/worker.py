"""The loop inside each program's process: take the medium's events in order, and answer each.

The process has no clock of its own. Every event carries the mesh time, so the clocks of the
machines do not matter.
"""

import socket
import traceback
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from meshjoin.emulator.board import Board, Usage
from meshjoin.emulator.processes.datagrams import DATAGRAM_BYTES, Address, Seal, Streams
from meshjoin.net.ports import Program
from meshjoin.node.join import witness
from meshjoin.wire.frame import Frame

HELLO_EVERY_S = 0.5
HEAR = "hear"  # a frame that gets no answer of its own. Its effects are in the next
ASK = "ask"  # for those, if there is no other event

Answer = tuple[list[tuple[Any, ...]], int, tuple[int, ...], list[tuple[int, ...]], Any]
"""The outbox, the wake time, the usage since boot, the matches found, and the event's own result."""


@dataclass(frozen=True)
class Rendezvous:
    """Where the medium listens, and the secret that it accepts."""

    address: Address
    secret: bytes


def serve(medium: Rendezvous, node: int, life: int, respond: Callable[..., Answer | None]) -> None:
    """Call `respond(method, now_ms, *args)` once for each event, until killed.

    Once it has raised it is not called again, and its traceback is the answer to everything.
    """
    events, answers = Seal.both_ways(medium.secret)
    streams, exchange, failure = Streams(), 0, ""
    reply = answers.pack(node, life, exchange, b"")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as line:
        line.connect(medium.address)
        line.settimeout(HELLO_EVERY_S)
        while True:
            with suppress(OSError):  # to us, a network that is down only loses datagrams
                line.send(reply)
            datagram = events.unpack(_receive(line))
            if datagram and datagram[:3] == (node, life, exchange + 1):
                if exchange == 0:
                    line.settimeout(None)
                exchange += 1
                for event in streams.receive(datagram.chunk):
                    try:
                        if outcome := failure or respond(*event):
                            streams.put(outcome)
                    except Exception:
                        streams.put(failure := traceback.format_exc())
                reply = answers.pack(node, life, exchange, streams.next_chunk())


def _receive(line: socket.socket) -> bytes:
    while True:
        try:
            return line.recv(DATAGRAM_BYTES)
        except TimeoutError:
            return b""
        except OSError:
            continue  # the network's complaint about an earlier datagram


def deliver(program: Program, method: str, now_ms: int, args: tuple[Any, ...]) -> None:
    if method == "on_frame":
        program.on_frame(now_ms, Frame(*args))
    else:
        getattr(program, method)(now_ms, *args)


def answer(program: Program, usage: Usage, found: list[tuple[int, ...]], result: object) -> Answer:
    outbox = [
        (int(f.src), int(f.dst), int(f.counter), f.payload, f.tag, f.wants_ack, f.key) for f in program.outbox
    ]
    program.outbox.clear()
    return outbox, int(program.wake_at_ms), tuple(usage), found, result


def respond_or_hear(board: Board, method: str, now_ms: int, *args: Any) -> Answer | None:
    """No record is kept of a match that is found on hearing."""
    if method != HEAR:
        return respond_as_node(board, method, now_ms, *args)
    board.chip.now_ms = now_ms
    board.program.on_frame(now_ms, Frame(*args))
    return None


def respond_as_node(board: Board, method: str, now_ms: int, *args: Any) -> Answer:
    """The result of a sample is whether it saved a reading. Where readings got stamps, it is those."""
    saved, found = False, list[tuple[int, ...]]()
    witness.set(found.append)
    if method == "boot":
        board.boot(now_ms)
    elif method == "sample":
        saved = board.sample(now_ms, *args)
    elif method == "sample_as_power_fails":
        saved = board.sample_as_power_fails(now_ms, *args)
    elif method != ASK:
        board.chip.now_ms = now_ms
        deliver(board.program, method, now_ms, args)
    return answer(board.program, board.usage(), found, board.take_dated() or saved)
