"""When the hellos that a roll call has asked for will come.

They take a third of the channel near the base for minutes. After the warm-up, as when the store has been
wiped, windows may need that air time. So each replay then puts off the hellos that its zone has yet to send.
"""

from collections import Counter

from meshjoin.net.timing import HELLO_PAUSE_MS

MOST_PAUSES = (
    4  # after which none is asked for. Without hellos, routes rest on the map and no tree is repaired
)


class Hellos:
    def __init__(self, warmup_ms: int, until_ms: int) -> None:
        self._warmup_ms, self._until_ms = warmup_ms, until_ms
        self._pauses, self._resumed_ms = Counter[int](), Counter[int]()  # by zone

    @property
    def put_off_ms(self) -> int:
        """By which the last of them has been."""
        return HELLO_PAUSE_MS * max(self._pauses.values(), default=0)

    def are_coming_late(self, now_ms: int, zone: int = 0) -> bool:
        """Some have yet to be sent, although the warm-up is over."""
        return now_ms > self._warmup_ms and self._left_ms(now_ms, zone) > 0

    def are_worth_a_pause(self, now_ms: int, zone: int) -> bool:
        are_coming = now_ms > max(self._warmup_ms, self._resumed_ms[zone] - 1)
        return (
            are_coming and self._left_ms(now_ms, zone) > HELLO_PAUSE_MS and self._pauses[zone] < MOST_PAUSES
        )

    def note_replay(self, now_ms: int, zone: int) -> None:
        if self.are_coming_late(now_ms, zone):
            self._pauses[zone] += 1
            self._resumed_ms[zone] = max(self._resumed_ms[zone], now_ms) + HELLO_PAUSE_MS

    def _left_ms(self, now_ms: int, zone: int) -> int:
        return self._until_ms + HELLO_PAUSE_MS * self._pauses[zone] - now_ms
