"""Whether a gateway's radio is of any use. One that is not must say so, or its nodes would get the blame.

A gateway that gives a neighbour up, and has heard nobody meanwhile, asks all in range for a beacon. It is
deaf once a few such requests have brought nothing, and until it hears any frame.
"""

from meshjoin.net.discovery import SOLICIT_GAP_TRIES, SOLICITS
from meshjoin.net.ports import NEVER
from meshjoin.net.transport import Transport
from meshjoin.wire.messages import Solicit

DEAF_GAP_TRIES = 60  # between the requests of one that is deaf. Its neighbours may hear it, and answer each


class Hearing:
    def __init__(self, transport: Transport) -> None:
        self.wake_at_ms = NEVER
        self._transport, self._unanswered = transport, 0

    @property
    def is_deaf(self) -> bool:
        return self._unanswered > SOLICITS

    def on_heard(self) -> None:
        self.wake_at_ms, self._unanswered = NEVER, 0

    def doubt(self, now_ms: int) -> None:
        if self.wake_at_ms == NEVER:
            self.wake_at_ms = now_ms + self._transport.timing.exchange_ms

    def on_timer(self, now_ms: int) -> None:
        self._transport.broadcast(now_ms, Solicit(has_route=True))
        self._unanswered += 1
        gap_tries = DEAF_GAP_TRIES if self.is_deaf else SOLICIT_GAP_TRIES
        self.wake_at_ms = now_ms + gap_tries * self._transport.timing.crowded_ms
