"""Passes a dispatch down its source route, and gathers the replies on their way back (an echo).

A node waits a little for the branches that owe a reply, and sends all that they said in one packet. A branch
that cannot be reached is reported in its place. Whatever comes late, or cannot go back the way it came or in
one packet, takes a detour.
"""

from dataclasses import dataclass, field

from meshjoin.net.coalescing import deliver_coalesced
from meshjoin.net.link import PING_TRIES, TRIES
from meshjoin.net.ports import NEVER
from meshjoin.net.transport import Transport
from meshjoin.node.detours import PACKET_FRAMES, Detours
from meshjoin.wire.facts import held_bytes, size_bytes
from meshjoin.wire.messages import Dispatch, Fact, Reply

TRIES_PER_HOP = 5  # down and back, with some losses
COMPANY_TRIES, BURSTY_COMPANY_TRIES = 24, 5  # for which facts wait for the other branches
_ECHO_BYTES = 40


@dataclass(slots=True)
class _Echo:
    upstream: int
    awaited: set[int]
    until_ms: int
    facts: list[Fact] = field(default_factory=list)
    size_bytes: int = 0
    flush_ms: int = NEVER


class Replies:
    def __init__(self, transport: Transport, detours: Detours) -> None:
        self.wake_at_ms = NEVER
        self._transport, self._detours, self._pool = transport, detours, transport.memory.queue
        self._packet_bytes = min(PACKET_FRAMES * transport.payload_bytes // 2, self._pool.capacity_bytes // 8)
        self._echoes: dict[int, _Echo] = {}  # by the time at which the dispatch was issued

    def pass_on(self, now_ms: int, src: int, dispatch: Dispatch, own: list[Fact]) -> None:
        transport, branch, awaited = self._transport, dispatch.branch, set()
        for node, onward in branch.onward.items():
            tries = PING_TRIES if dispatch.is_ping and onward.order else TRIES
            if (
                transport.deliver(now_ms, node, dispatch._replace(branch=onward), tries)
                and onward.wants_reply
            ):
                awaited.add(node)
        if branch.wants_reply and dispatch.issued_ms not in self._echoes and self._pool.take(_ECHO_BYTES):
            hop_ms = TRIES_PER_HOP * transport.timing.try_ms * (1 + 2 * transport.is_bursty(now_ms))
            wait_ms = transport.give_up_ms(now_ms, dispatch.is_ping) + hop_ms * branch.height
            self._echoes[dispatch.issued_ms] = _Echo(src, awaited, now_ms + wait_ms)
        self.add(now_ms, None, Reply(dispatch.issued_ms, False, own))

    def add(self, now_ms: int, src: int | None, reply: Reply) -> None:
        echo, reply_bytes = self._echoes.get(reply.issued_ms), sum(map(size_bytes, reply.facts))
        if echo is None:
            self._detours.post(now_ms, reply.facts)
            return
        if self._pool.take(sum(map(held_bytes, reply.facts))):
            echo.facts += reply.facts
            echo.size_bytes += reply_bytes
        elif reply.facts:  # they cannot wait here, but a packet may borrow room
            self._send(now_ms, echo.upstream, reply._replace(last=False))
        if reply.last:
            echo.awaited.discard(src)  # type: ignore[arg-type]
        if echo.facts and src is not None:
            tries = BURSTY_COMPANY_TRIES if self._transport.is_bursty(now_ms) else COMPANY_TRIES
            is_alone = echo.awaited == {src}
            echo.flush_ms = min(
                echo.flush_ms, now_ms + tries * self._transport.timing.try_ms * (not is_alone)
            )
        if not echo.awaited or echo.size_bytes >= self._packet_bytes or echo.flush_ms <= now_ms:
            self._flush(now_ms, reply.issued_ms, last=not echo.awaited)
        self._rearm()

    def on_timer(self, now_ms: int) -> None:
        for issued_ms, echo in list(self._echoes.items()):
            if min(echo.until_ms, echo.flush_ms) <= now_ms:
                self._flush(now_ms, issued_ms, last=echo.until_ms <= now_ms)
        self._rearm()

    def _flush(self, now_ms: int, issued_ms: int, last: bool) -> None:
        echo = self._echoes.pop(issued_ms) if last else self._echoes[issued_ms]
        self._pool.give_back(sum(map(held_bytes, echo.facts)) + _ECHO_BYTES * last)
        self._send(now_ms, echo.upstream, Reply(issued_ms, last, echo.facts))
        echo.facts, echo.size_bytes, echo.flush_ms = [], 0, NEVER

    def _send(self, now_ms: int, upstream: int, reply: Reply) -> None:
        if not deliver_coalesced(self._transport, now_ms, upstream, reply):
            self._detours.post(now_ms, reply.facts)

    def _rearm(self) -> None:
        self.wake_at_ms = min(
            (min(echo.until_ms, echo.flush_ms) for echo in self._echoes.values()), default=NEVER
        )
