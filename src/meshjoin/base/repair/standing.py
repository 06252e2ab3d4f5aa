"""How each station stands: whether it is waited for, and by what cause a report may name it.

These are beliefs. They decide when a window goes out, and never what is in it.
"""

from collections.abc import Callable

import numpy as np

from meshjoin.base.control.controller import Controller
from meshjoin.base.health.detector import GONE
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.health.roll_call import RollCall
from meshjoin.base.results.completeness import Standing
from meshjoin.base.round import Round
from meshjoin.deployment import Deployment
from meshjoin.net.timing import LONGEST_BURST_MS, Timing

AWAY_MS = 8_000  # that it may take the base to notice that a node is back
RETURN_MS = 10_000  # from the end of a round, for a district that was cut off to find its way out


class Standings:
    def __init__(
        self,
        deployment: Deployment,
        round_: Round,
        controller: Controller,
        monitor: Monitor,
        roll_call: RollCall,
        confirmed_cut_off: Callable[[int], np.ndarray],
        untested: Callable[[], np.ndarray],
    ) -> None:
        self._deadline_ms, self._timing = deployment.settings.deadline_ms, Timing.of(deployment.settings)
        self._round, self._controller, self._monitor = round_, controller, monitor
        self._roll_call, self._confirmed_cut_off, self._untested = roll_call, confirmed_cut_off, untested
        times_ms = np.full((4, len(deployment.stations)), -1)
        self._failed_ms, self._given_up_ms, self._away_ms, self._reached_ms = times_ms

    def note_reach(self, now_ms: int) -> None:
        self._reached_ms[self._monitor.reach.reachable] = now_ms

    def note_isolation(self, called_ms: int) -> None:
        """Nobody answered the roll call that began then."""
        self._away_ms[:] = called_ms
        self._given_up_ms[:] = called_ms // self._controller.round_ms * self._controller.round_ms

    def judge(self, now_ms: int) -> Standing:
        """Also records what it finds, since a later standing rests on how long each state has lasted."""
        due, known = self._round.due, (self._given_up_ms, self._away_ms, self._failed_ms)
        topology = self._monitor.topology
        if not topology.knows_a_node:
            severed = np.full_like(due, self._roll_call.is_isolated)
            return Standing(~np.zeros_like(due), np.zeros_like(due), *known, severed, due)
        reach = self._monitor.reach
        self._failed_ms[~reach.reachable] = self._reached_ms[reach.reachable] = now_ms
        if not self._monitor.is_returning(now_ms):
            silent_ms = now_ms - np.maximum(self._reached_ms, self._monitor.detector.heard_ms)
            self._away_ms[(silent_ms > 2 * AWAY_MS) & ~self._untested()] = now_ms - AWAY_MS
        # A node whose links are unknown is given a round, in which it would have made itself known.
        until_ms = self._round.end_ms - self._controller.round_ms * ~topology.is_known
        is_confirmed = self._confirmed_cut_off(now_ms)
        self._given_up_ms[is_confirmed] = np.maximum(self._given_up_ms, until_ms)[is_confirmed]
        may_return = self._may_return(now_ms)
        # Links fail by chance too. A node that is heard again at once was never out of reach.
        has_lasted = now_ms - self._reached_ms > self._timing.give_up_ms(is_bursty=False)
        return Standing(reach.reachable, reach.cut_off, *known, reach.severed & has_lasted, due, may_return)

    def _may_return(self, now_ms: int) -> np.ndarray:
        """A burst could explain its silence, even if it is the first. Or it has yet to speak for itself in
        this round, or a node has come back that may lead to it."""
        monitor, detector, end_ms = self._monitor, self._monitor.detector, self._round.end_ms
        burst_ms = LONGEST_BURST_MS if monitor.bursts.has_bursts(now_ms) else self._deadline_ms // 2
        is_recent = now_ms - np.maximum(self._reached_ms, detector.heard_ms) < burst_ms
        is_early = now_ms - end_ms < min(
            RETURN_MS * (1 + monitor.bursts.is_bursty), self._controller.round_ms // 2
        )
        is_early &= bool((detector.state == GONE).any())
        return is_recent | is_early | (~monitor.reach.cut_off & (detector.returned_ms.max() > end_ms))
