"""Tells the children of a failed relay that it has failed.

The relay's neighbours pass the alert on, so it goes round the relay and no further. Each sends it at most
twice, which it notes in its entry for that relay: however many alerts cross, every one of them dies out.
"""

from meshjoin.net.discovery import ENOUGH_COPIES
from meshjoin.net.neighbours import ALERTED_MS
from meshjoin.net.ports import NEVER
from meshjoin.net.transport import Transport
from meshjoin.wire.messages import Alert


class Alerts:
    def __init__(self, transport: Transport) -> None:
        self.wake_at_ms = NEVER
        self._transport = transport

    def on_alert(self, now_ms: int, failed: int) -> bool:
        """Returns whether it may be news."""
        transport = self._transport
        known = transport.neighbours.table.get(failed)
        if known is None:
            return True
        if now_ms < known.alerted_until_ms:
            known.alerts_wanted = max(known.alerts_wanted - 1, 0)
            return False
        known.alerted_until_ms, known.alerts_wanted = now_ms + ALERTED_MS, ENOUGH_COPIES
        wait_ms = transport.random.randrange(transport.timing.exchange_ms)
        self.wake_at_ms = min(self.wake_at_ms, now_ms + wait_ms)
        return True

    def on_timer(self, now_ms: int) -> None:
        self.wake_at_ms = NEVER
        for failed, known in self._transport.neighbours.table.items():
            if known.alerts_wanted:
                is_unechoed = (
                    known.alerts_wanted == ENOUGH_COPIES
                )  # so it goes again, unless it is echoed now
                known.alerts_wanted = int(is_unechoed)
                if is_unechoed:
                    self.wake_at_ms = now_ms + 3 * self._transport.timing.exchange_ms
                self._transport.broadcast(now_ms, Alert(failed))
