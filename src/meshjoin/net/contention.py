"""What a sampled MAC remembers of its last few links, and how long it therefore waits and persists.

- A link is *warm* after a unicast either way. Its receiver is then knocked for in the next slots, and not
  only once in a period.
- It is *contested* after a knock with no invitation, or a missed acknowledgement. Knocks are then longer.
  They come in every slot or two, since a receiver that is busy will be warm as soon as it is free.
- It is *mute* after a whole series of knocks in vain. Its receiver is probably down, so a try is one knock.

Node 0 always listens, so it is knocked for only while the way to it is contested.
See journal/decisions/invitations.md.
"""

from random import Random

from meshjoin.deployment import BASE
from meshjoin.listening import CALM_STEPS, CONTESTED_STEPS, WARM_SLOTS, Listening

BACKOFF_PERIODS = 0.0, 0.0, 0.7, 1.4, 2.1, 3.5  # at most, after so many setbacks in a row on one link
BACKOFF_SLOTS = 0.35, 1.4, 2.8, 5.6, 11.2, 22.4  # the same, on the way to node 0
KNOCKS, BASE_KNOCKS = 12, 36  # in a series. They outlast the longest train, or several at node 0
SKIP_SHARE = 0.8  # of knocks, after which a slot is left out, so that the sender can be reached itself
CONTESTED_US = 3_000_000  # for which node 0 is knocked for
REMEMBERED_LINKS = 4  # whose state outlives their frames, as in TSCH: the link layer's retry is a new frame


class Contention:
    def __init__(self, times: Listening, random: Random) -> None:
        self._times, self._random = times, random
        self._knocks: dict[int, int] = {}  # in vain, for the first frame in each queue
        self._setbacks: dict[int, int] = {}
        self._warm_until_us: dict[int, int] = {}
        self._mute: dict[int, int] = {}
        self._base_contested_until_us = 0

    def needs_knock(self, dst: int, at_us: int) -> bool:
        return dst != BASE or at_us < self._base_contested_until_us

    def may_be_warm(self, dst: int, at_us: int) -> bool:
        is_busy = dst in self._knocks and dst not in self._mute
        return dst == BASE or is_busy or at_us <= self._warm_until_us.get(dst, 0)

    def is_waiting(self, dst: int) -> bool:
        return dst in self._knocks

    def knock_us(self, dst: int) -> int:
        """The longest wins, so a sender that has waited is the likelier to."""
        is_contested = (dst in self._knocks or dst in self._setbacks) and dst not in self._mute
        steps = CONTESTED_STEPS if is_contested else CALM_STEPS
        return self._times.tone_us + self._random.randrange(steps * self._times.step_us)

    def backoff_us(self, dst: int) -> int:
        times, setbacks = self._times, self._setbacks.get(dst, 0)
        if dst == BASE:
            return int(self._random.random() * BACKOFF_SLOTS[setbacks] * times.slot_us)
        return int(self._random.random() * BACKOFF_PERIODS[setbacks] * times.period_us)

    def pause_us(self, sample_in_us: int) -> int:
        """Between knocks. The sample that the receiver takes in any case is never left out."""
        slot_us = self._times.slot_us
        return slot_us if sample_in_us > slot_us and self._random.random() < SKIP_SHARE else 0

    def on_turned_away(self, now_us: int, dst: int) -> None:
        """There was no invitation, or the channel was busy."""
        self._knocks[dst] = self._knocks.get(dst, 0) + 1
        self._contest(now_us, dst)

    def gives_up(self, dst: int) -> bool:
        """On an invitation. The link is then mute."""
        if dst not in self._mute and self._knocks[dst] < (BASE_KNOCKS if dst == BASE else KNOCKS):
            return False
        _remember(self._mute, dst, 1)
        return True

    def on_tried(self, now_us: int, dst: int, wanted_ack: bool, is_acked: bool) -> None:
        self._knocks.pop(dst, 0)
        if wanted_ack and not is_acked:
            _remember(self._setbacks, dst, min(self._setbacks.get(dst, 0) + 1, len(BACKOFF_PERIODS) - 1))
            self._contest(now_us, dst)
        else:
            self._setbacks.pop(dst, 0)
        if is_acked:
            self.on_heard(dst)

    def on_heard(self, src: int) -> None:
        self._mute.pop(src, 0)

    def on_unicast(self, now_us: int, node: int) -> None:
        """To it or from it."""
        _remember(self._warm_until_us, node, now_us + WARM_SLOTS * self._times.slot_us)

    def _contest(self, now_us: int, dst: int) -> None:
        if dst == BASE:
            self._base_contested_until_us = now_us + CONTESTED_US


def _remember(by_link: dict[int, int], node: int, value: int) -> None:
    """In place of the oldest, if there is no room."""
    by_link.pop(node, 0)
    by_link[node] = value
    if len(by_link) > REMEMBERED_LINKS:
        del by_link[next(iter(by_link))]
