"""Which of the sources that a window lacks are only slow, and must not be asked.

Their answers would be three times the size of their wave, and would queue behind it. So many sources are
waited for as long as any of these holds:

    batches of their round are still coming in, or have lately taken longer than this
    the base still expects a child, and no relay on their paths has been reported to have failed
    a roll call has just told the children of failed relays to send their batches by detours
"""

from dataclasses import dataclass

from meshjoin.base.backfill.needs import MANY_SOURCES, Lacking, Needs, Urgency
from meshjoin.base.control.controller import Controller
from meshjoin.base.health.detector import ALIVE
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.health.roll_call import RollCall
from meshjoin.base.radio import Radio
from meshjoin.base.round import Round
from meshjoin.deployment import BASE
from meshjoin.net.timing import next_multiple
from meshjoin.planner.mesh import route

UNBROKEN_SHARE = 0.9  # of a round, for which a wave is waited for if its paths seem whole
ORPHANS_TRIES = 110  # after a roll call, for the orphans' batches to come
KEPT_SHARE = 0.8  # of a round, within which a roll call still finds the orphans holding those batches


@dataclass
class Patience:
    round: Round
    controller: Controller
    monitor: Monitor
    roll_call: RollCall
    radio: Radio

    def worth_asking(self, now_ms: int, lacking: Lacking, urgency: Urgency) -> Needs:
        round_, needs, spoke_ms = self.round, lacking.urgent, self.controller.statistics.spoke_ms
        has_spoken = spoke_ms > max(round_.end_ms - 3 * round_.length_ms, 0)
        speaks = (round_.due | has_spoken) & self.monitor.reach.reachable
        ends_ms = {  # of the first round that each owes
            station: next_multiple(max(need.start_ms, int(spoke_ms[station])), round_.length_ms)
            for station, need in needs.items()
            if speaks[station] and spoke_ms[station] < need.end_ms
        }
        coming = {end_ms for end_ms in set(ends_ms.values()) if self._is_coming(now_ms, end_ms)}
        slow = {station for station, end_ms in ends_ms.items() if end_ms in coming}
        slow |= self._with_unbroken_paths(now_ms, ends_ms)
        if len(slow) <= MANY_SOURCES:  # then asking costs little
            is_undamaged = round_.is_collecting and not self.monitor.new_failures
            slow = {station for station in slow if is_undamaged and ends_ms[station] == round_.end_ms}
        if urgency == Urgency.LAST_CHANCE:
            slow -= lacking.earliest.keys()
        return {station: need for station, need in needs.items() if station not in slow}

    def _is_coming(self, now_ms: int, end_ms: int) -> bool:
        called_ms, waiting_ms = self.roll_call.called_ms, ORPHANS_TRIES * self.radio.timing.crowded_ms
        last_call_ms = end_ms + KEPT_SHARE * self.round.length_ms
        has_orphans = called_ms is not None and now_ms - waiting_ms < called_ms < last_call_ms
        return has_orphans or self.round.is_wave_flowing(now_ms, end_ms)

    def _with_unbroken_paths(self, now_ms: int, ends_ms: dict[int, int]) -> set[int]:
        parent, is_alive = self.controller.parent, self.monitor.detector.state == ALIVE
        recent = [
            s for s, end_ms in ends_ms.items() if now_ms - end_ms < UNBROKEN_SHARE * self.round.length_ms
        ]
        if parent is None or len(recent) <= 2 * MANY_SOURCES or self.radio.due_ms(self.round.end_ms) is None:
            return set()
        paths = ((station, route(parent, station)) for station in recent)
        unbroken = {station for station, path in paths if path[-1] == BASE and is_alive[path].all()}
        return unbroken if len(unbroken) > 2 * MANY_SOURCES else set()
