"""Which times a node believes, and which questions it answers.

Two honest reckonings never differ by more than their bounds. So a time beyond those is a *rival*: it or the
node's own is false, as when a gateway's date is wrong for a moment. The node keeps its own, unless the
rival *insists*: gateways go on feeding it for minutes, while nothing feeds the node's. A false time that no
gateway feeds can therefore spread to nobody who has the true one, and is given up by whoever took it.
"""

from collections import deque

from meshjoin.net.reckoning import Reckoning
from meshjoin.wire.frame import CLOCK_SKEW_MS
from meshjoin.wire.time_frames import CHALLENGE_BYTES

INSISTING_US = 300_000_000
LEEWAY_US = 1000 * CLOCK_SKEW_MS  # by which gateways may differ, or be corrected
MARK_STEP_US, MARK_BYTES = 4_000_000, 2  # of the asker's time, with which a challenge begins
REMEMBERED = 8  # challenges that have been answered
ANSWERS_AT_ONCE = 64
FRESH_EVERY_US, UNDATED_EVERY_US = 1_000_000, 120_000_000  # between answers, beyond those
MOST_ASKERS = 8  # without the time, whose answers are counted
OWN_AT_ONCE, OWN_EVERY_US = 4, 1_200_000_000  # that one of them gets, before it passes for deaf


def agree(one: Reckoning, other: Reckoning, worst_ppb: int) -> bool:
    """Whether both can be true. `other` is the later."""
    ticks_us = other.ticks_us
    allowed_us = one.bound_us(ticks_us, worst_ppb) + other.bound_us(ticks_us, worst_ppb) + LEEWAY_US
    return abs(one.time_at(ticks_us) - other.time_us) <= allowed_us


class Rival:
    def __init__(self, worst_ppb: int) -> None:
        self._worst = worst_ppb
        self._first: Reckoning | None = None

    def forget(self) -> None:
        self._first = None

    def insists(self, told: Reckoning, is_from_gateway: bool) -> bool:
        """It has been told again."""
        first = self._first
        if first is None or not agree(first, told, self._worst):
            self._first = told
            return False
        is_fed = is_from_gateway or told.origin_us > first.origin_us
        return is_fed and told.ticks_us - first.ticks_us >= INSISTING_US


def mark_of(time_us: int) -> bytes:
    return (time_us // MARK_STEP_US % (1 << 8 * MARK_BYTES)).to_bytes(MARK_BYTES)


class Ration:
    """Of answers, so that recorded questions cannot drain a battery. One from a node that lacks the time
    cannot show that it is fresh, so those have a small ration of their own. An asker that goes on without
    the time, however often it is answered, may use only half of that. The rest is for nodes that can hear."""

    def __init__(self) -> None:
        self._answered: deque[bytes] = deque(maxlen=REMEMBERED)
        self._spent_until_us = [0, 0]
        self._own_until_us: dict[int, int] = {}  # by asker

    def allows(self, ticks_us: int, time_us: int, asker: int, challenge: bytes) -> bool:
        """Takes one if it does."""
        marks = [mark_of(time_us + steps * MARK_STEP_US) for steps in (-2, -1, 0, 1)]
        is_fresh, known = int(challenge[:MARK_BYTES] in marks), challenge[CHALLENGE_BYTES // 2 :]
        every_us, until_us = FRESH_EVERY_US if is_fresh else UNDATED_EVERY_US, self._spent_until_us[is_fresh]
        own_us = max(self._own_until_us.get(asker, 0) - ticks_us, 0)
        is_deaf = not is_fresh and own_us > (OWN_AT_ONCE - 1) * OWN_EVERY_US
        most = ANSWERS_AT_ONCE // 2 if is_deaf else ANSWERS_AT_ONCE
        if known in self._answered or until_us - ticks_us >= most * every_us:
            return False
        if is_fresh:
            self._own_until_us.pop(asker, None)
        elif not is_deaf:
            self._own_until_us[asker] = ticks_us + own_us + OWN_EVERY_US
            if len(self._own_until_us) > MOST_ASKERS:
                del self._own_until_us[min(self._own_until_us, key=lambda each: self._own_until_us[each])]
        self._answered.append(known)
        self._spent_until_us[is_fresh] = max(until_us, ticks_us) + every_us
        return True
