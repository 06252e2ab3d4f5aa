"""The base's end of the tree: how long a round is worth waiting for.

Asking for a claim that is only slow wastes air, and waiting for one that is lost wastes the time for repair.
So the base waits longer the more sources are silent, and not at all for those behind a known failure.
"""

from collections import deque

from meshjoin.base.muster import Muster
from meshjoin.base.steering import Steering
from meshjoin.node.roll import Roll
from meshjoin.node.trust import Trust
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.messages import Bundle, Lane

QUIET_MS = 700  # with no frame for this long, the air has emptied
MANY_SILENT = 24  # to ask so many for claims that are only slow would choke the air...
LONG_QUIET_MS = 2_500  # ...so it has to be empty for longer
TRAIN_MS = 1_000  # for a long packet to arrive
SLOW_ROUND = 1.4  # times what was expected
FEW_HOPS = 2  # more, for a detour
LAST_HOP_MS = 1_500  # for what the relays send when they give up waiting
SLOWEST_SHARE = 0.65  # of the time to the deadline, for a round that is known to be slow
LONGEST_SHARE = 0.45  # of that time, for any other. The rest is for repair
CHEAP_TO_ASK = 64  # so few silent sources are waited for...
SHORTEST_SHARE = 0.22  # ...for only this much of it, or until the slowest of the last rounds had come
TIMED_ROUNDS = 8


class Collection:
    def __init__(self, steering: Steering, trust: Trust, cadence: Cadence, children: int) -> None:
        self.last_frame_ms = 0
        self._steering = steering
        self._trust = trust
        self._cadence = cadence
        self._roll = Roll(children, cadence)
        self._unasked_ms = 0  # of the last bundle that was no reply
        self._expected_ms = self._time_left_ms = 0
        self._has_insisted = False
        self._took_ms: deque[int] = deque([0], maxlen=TIMED_ROUNDS)

    def begin(self, end_ms: int, time_left_ms: int, before: Muster) -> None:
        """`time_left_ms` is from the round's end to the earliest deadline of its windows."""
        self._took_ms.append(before.took_ms)
        self._roll.begin(end_ms)
        self._expected_ms = int(SLOW_ROUND * self._steering.collect_ms) + self._cadence.patience_ms(FEW_HOPS)
        self._time_left_ms, self._has_insisted = time_left_ms, False

    def enrol(self, now_ms: int, child: int, height: int | None) -> None:
        self._roll.enrol(child, height)
        if height is None:
            self._trust.release(now_ms, child, for_good=True)

    def on_bundle(self, now_ms: int, src: int, bundle: Bundle) -> None:
        if bundle.lane == Lane.ROUND and bundle.topic and bundle.topic.end_ms == self._roll.end_ms:
            self._trust.heard(now_ms, src, bundle)
            self._roll.heard(src, bundle.height, bundle.last, now_ms - bundle.topic.end_ms)
        if bundle.lane != Lane.REPLY:
            self._unasked_ms = now_ms

    def is_over(self, now_ms: int, muster: Muster, is_asking: bool, has_failures: bool) -> bool:
        """Once the base's own children have spoken, what is missing after a failure is lost, not slow."""
        reach, siting, waited_ms = self._steering.reach, self._steering.siting, now_ms - muster.end_ms
        roll_ms, sites_ms = self._wait_for_children(now_ms), siting.awaited_ms(muster.end_ms, reach.doubted)
        silent = muster.due & ~muster.spoke & ~reach.away
        count = int(silent.sum())
        longest_ms = max(self._longest_ms(muster, count, has_sites=sites_ms > 0), sites_ms + 3 * QUIET_MS)
        if waited_ms >= longest_ms or not (count or sites_ms):
            return True
        wait_ms = max(
            min(sites_ms + self._expected_ms, max(siting.overdue_ms(muster.end_ms), self._expected_ms)),
            roll_ms and min(roll_ms, self._expected_ms + LONG_QUIET_MS) + LAST_HOP_MS,
        )
        quiet_ms = LONG_QUIET_MS if count >= MANY_SILENT else QUIET_MS * (2 if roll_ms else 1)
        are_lost = has_failures and not (roll_ms and (silent & ~self._steering.behind_failures).any())
        if are_lost and not sites_ms:
            wait_ms, quiet_ms = 0, QUIET_MS if count <= CHEAP_TO_ASK else quiet_ms
        # Answers to asks keep the air busy too, but are no sign that the round is still coming in.
        heard_ms = min(self.last_frame_ms, self._unasked_ms + TRAIN_MS) if is_asking else self.last_frame_ms
        return waited_ms >= wait_ms and now_ms >= heard_ms + quiet_ms

    def _wait_for_children(self, now_ms: int) -> int:
        """How long after the round's end they are waited for, or 0 if they have all spoken."""
        roll = self._roll
        patience_ms = roll.patience_ms(self._trust.is_in_use(now_ms))
        if now_ms >= roll.end_ms + patience_ms and not self._has_insisted:
            self._trust.insist(now_ms, roll.awaited)
            self._has_insisted = True
        return (patience_ms + roll.grace_ms) * bool(roll.awaited)

    def _longest_ms(self, muster: Muster, silent: int, has_sites: bool) -> float:
        left_ms = self._time_left_ms
        wait_ms = LONGEST_SHARE * left_ms
        if silent <= CHEAP_TO_ASK and not has_sites:
            if self._cadence.is_bursty and silent <= muster.due.sum() / 4:
                return SHORTEST_SHARE * left_ms  # the last few may take as long again as all the rest
            wait_ms = min(wait_ms, max(SHORTEST_SHARE * left_ms, max(self._took_ms) + LAST_HOP_MS))
        return max(wait_ms, min(self._expected_ms, SLOWEST_SHARE * min(left_ms, muster.round_ms)))
