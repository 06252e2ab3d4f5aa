"""Fetches what *live* windows lack: those that have no report yet.

Nothing is asked for that is only slow. That would double the load, and make the next wave later still.
"""

from dataclasses import dataclass

import numpy as np

from meshjoin.base.control.controller import Controller
from meshjoin.base.health.detector import ALIVE
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.health.tree import as_array, is_behind
from meshjoin.base.repair.calls import Calls, State
from meshjoin.base.repair.downlink import Downlink
from meshjoin.base.repair.moment import Moment
from meshjoin.base.repair.needs import CROWD, FEW_SOURCES, MANY_SOURCES, Needs, Rechecks, orders_for
from meshjoin.base.repair.sender import Sender
from meshjoin.base.round import Round
from meshjoin.gateway.interface import Gateway
from meshjoin.net.timing import next_multiple
from meshjoin.planner.workload import Workload

HEDGE_TRIES = 30  # in the last chance, a few sources are asked again by another route this often
GATHERING_SHARE = 0.8  # of the longest round, for which a relay that answers polls is waited for


@dataclass
class LiveWindows:
    workload: Workload
    round: Round
    controller: Controller
    monitor: Monitor
    downlink: Downlink
    calls: Calls
    rechecks: Rechecks
    sender: Sender
    radio: Gateway

    def worth_asking(self, moment: Moment) -> Needs:
        """What the windows lack that is not merely on its way."""
        if self.downlink.is_draining(moment.now_ms, self.round.end_ms):
            self.round.note_held_up(moment.now_ms)
        return self._up_to_date(self._not_merely_slow(moment))

    def serve(self, moment: Moment, needs: Needs) -> None:
        """A call if there is cause, and requests for those whom that leaves."""
        now_ms, lacking, is_last_chance = moment.now_ms, moment.lacking, moment.is_last_chance
        states = self.calls.states(now_ms, needs, lacking, is_last_chance)
        may_call = is_last_chance or not moment.is_roll_call_fresh
        if may_call and (named := self.calls.step(now_ms, needs, states, lacking, is_last_chance)):
            self.rechecks.note_try(now_ms, named)
            states |= dict.fromkeys(named, State.CALLED)
        is_alive, live_from_ms = self.monitor.detector.state == ALIVE, self.radio.timing.live_from_ms(now_ms)
        last = {s for s, need in lacking.earliest.items() if is_alive[s] and need.end_ms > live_from_ms}
        last = last if is_last_chance and len(last) <= FEW_SOURCES else set()
        routed = {s: need for s, need in needs.items() if states[s].is_routed or s in last}
        self._request(moment, routed)

    def _request(self, moment: Moment, needs: Needs) -> None:
        """A window that has its last chance gets all the channel. While that is taken, others get a
        trickle."""
        now_ms, lacking, is_last_chance = moment.now_ms, moment.lacking, moment.is_last_chance
        is_air_taken = moment.is_wave_near or moment.is_roll_call_fresh
        reach, is_hedged = self.monitor.reach, is_last_chance and len(needs) <= FEW_SOURCES
        timing = self.radio.timing
        # A repeat cannot overtake a request that is sitting out a burst. It only stands in its answer's way.
        hedge_ms = max(HEDGE_TRIES * timing.crowded_ms, timing.give_up_ms(self.monitor.bursts.is_bursty))
        since_ms = now_ms - hedge_ms if is_hedged else 0
        asked = self.downlink.awaited(is_urgent=True, since_ms=since_ms)
        is_saving = is_last_chance and moment.within_reach(lacking.earliest) > 0
        newest_ms = max((need.end_ms for s, need in lacking.earliest.items() if s in needs), default=0)
        # One that lacks only an earlier part of its window was most likely away then, and may be named.
        first = {s: need for s, need in lacking.earliest.items() if need.end_ms >= newest_ms}
        awaited, turns = set(asked), [first, lacking.earliest, needs]
        if moment.within_reach(needs) <= 2 * MANY_SOURCES:  # then what has fallen due since need not wait
            rest = {s: need for s in awaited & needs.keys() if (need := needs[s].outside(*asked[s]))}
            awaited, turns = awaited - rest.keys(), [needs | rest]
        silent = self.calls.silent_crowd(now_ms, needs)
        for turn, each in enumerate(turns):
            is_narrow = (is_air_taken or is_saving) and not (is_last_chance and turn < 2)
            orders = orders_for({s: each[s] for s in each if s in needs}, reach, self.workload, CROWD)
            for is_silent in (False, True) if silent and not self.calls.census.is_open else (False,):
                self.downlink.is_narrow = is_narrow or is_silent
                lot = {s: o for s, o in orders.items() if s not in awaited and (s in silent) == is_silent}
                awaited |= self.sender.send(moment, lot)
            self.downlink.is_narrow = is_narrow
        sought = [s for s in needs if s in awaited or not (reach.reachable[s] or reach.border[s])]
        self.calls.note_routed(now_ms, sought)

    def _not_merely_slow(self, moment: Moment) -> Needs:
        """Without the many whose batches are probably still on their way."""
        now_ms, lacking = moment.now_ms, moment.lacking
        round_, needs, spoke_ms = self.round, lacking.urgent, self.controller.statistics.spoke_ms
        round_ms = round_.next_end_ms - round_.end_ms
        has_spoken = spoke_ms > max(round_.end_ms - 3 * round_ms, 0)
        detector, reachable, ends_ms = self.monitor.detector, self.monitor.reach.reachable, {}
        for s in (s for s, need in needs.items() if reachable[s] and spoke_ms[s] < need.end_ms):
            if round_.summaries_ms[s] == needs[s].end_ms and not has_spoken[s]:
                ends_ms[s] = needs[s].end_ms
            elif round_.due[s] or has_spoken[s]:
                ends_ms[s] = next_multiple(max(needs[s].start_ms, int(spoke_ms[s])), round_ms)
        if moment.is_jammed and len(ends_ms) > MANY_SOURCES:
            return {index: need for index, need in needs.items() if index not in ends_ms}
        is_undamaged, rounds_ms = not self.monitor.new_failures, set(ends_ms.values())
        failed_ms = detector.suspected_ms[(detector.state != ALIVE) & self.monitor.has].max(initial=0)
        flowing = {end_ms for end_ms in rounds_ms if round_.is_wave_flowing(now_ms, end_ms, failed_ms)}
        if sum(end_ms in flowing for end_ms in ends_ms.values()) <= MANY_SOURCES:  # then asking costs little
            flowing &= {round_.end_ms} if is_undamaged and round_.is_collecting else set()
        flowing |= {ms for ms in rounds_ms if failed_ms < ms and round_.is_wave_trickling(now_ms, ms)}
        slow = {index for index, end_ms in ends_ms.items() if end_ms in flowing}
        if ends_ms and self.radio.due_ms(round_.end_ms) is not None:
            is_gathered = self._in_late_branches(now_ms)
            slow |= {s for s, end_ms in ends_ms.items() if end_ms == round_.end_ms and is_gathered[s]}
        if moment.is_last_chance:
            slow -= lacking.earliest.keys()
        return {index: need for index, need in needs.items() if index not in slow}

    def _in_late_branches(self, now_ms: int) -> np.ndarray:
        """A mask of those below a gateway's child that is alive, and is still gathering this round."""
        round_, detector, parent = self.round, self.monitor.detector, self.controller.parent
        if not parent or now_ms - round_.end_ms > GATHERING_SHARE * self.radio.timing.longest_round_ms:
            return np.zeros_like(round_.due)
        ago_ms = round_.end_ms - round_.delivered_ms
        is_late = (ago_ms > 0) & (ago_ms < self.controller.round_ms) & (detector.state == ALIVE)
        is_gathered, own = np.zeros_like(is_late), self.monitor.own
        is_gathered[own] = is_behind(parent, is_late & detector.is_root[as_array(parent)], own)
        return is_gathered

    def _up_to_date(self, needs: Needs) -> Needs:
        """A source that sends no batches is asked for the latest round too, before its windows are opened.
        For a few that costs less than a second trip, unless they are in a burst.

        But an answer begins with the newest. One that is cut before what is lacking only repeats itself."""
        end_ms, spoke_ms = self.round.end_ms, self.controller.statistics.spoke_ms
        silent_ms = end_ms - 2 * (self.round.next_end_ms - end_ms)
        behind = (s for s, need in needs.items() if need.end_ms < end_ms and spoke_ms[s] < silent_ms)
        behind = (s for s in behind if not self.downlink.sizes.is_bursting(s))
        behind = (s for s in behind if self.downlink.repeated_until_ms.get(s) != end_ms)
        is_few = len(needs) <= MANY_SOURCES
        return needs | {s: needs[s]._replace(end_ms=end_ms) for s in behind} if is_few else needs
