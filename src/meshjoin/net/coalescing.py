"""Small messages that wait for the same link become one, as in Nagle's algorithm.

A frame and its acknowledgement take the air time of 40 bytes, whatever they hold. Near a busy base each also
waits for seconds, so a queue of one-fact packets drains far more slowly than their bytes would.
"""

from meshjoin.net.transport import Transport
from meshjoin.net.urgency import rank_of
from meshjoin.wire.facts import size_bytes
from meshjoin.wire.messages import Enrol, Reply, Upward

MOST_FRAMES = 3


def deliver_coalesced(transport: Transport, now_ms: int, dst: int, message: Enrol | Reply | Upward) -> bool:
    """As `Transport.deliver`. It takes the place of the latest of its like that has yet to be sent."""
    if not transport.is_busy(dst):
        return transport.deliver(now_ms, dst, message)
    live_from_ms, most_bytes = transport.timing.live_from_ms(now_ms), MOST_FRAMES * transport.payload_bytes
    for earlier in reversed(transport.unsent(dst)):
        both = _combined(earlier, message, live_from_ms)
        if isinstance(both, Reply | Upward) and sum(map(size_bytes, both.facts)) > most_bytes:
            break
        if both is not None and transport.deliver(now_ms, dst, both):
            transport.cancel(dst, earlier)
            return True
    return transport.deliver(now_ms, dst, message)


def _combined(earlier: object, later: object, live_from_ms: int) -> Enrol | Reply | Upward | None:
    if isinstance(earlier, Enrol) and isinstance(later, Enrol) and earlier.end_ms == later.end_ms:
        return later
    if isinstance(earlier, Reply) and isinstance(later, Reply) and earlier.issued_ms == later.issued_ms:
        return Reply(later.issued_ms, earlier.last or later.last, earlier.facts + later.facts)
    if not (isinstance(earlier, Upward) and isinstance(later, Upward)):
        return None
    is_as_urgent = rank_of(earlier, live_from_ms) == rank_of(later, live_from_ms)
    return Upward(max(earlier.hops, later.hops), earlier.facts + later.facts) if is_as_urgent else None
