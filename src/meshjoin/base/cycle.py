"""One step of the base: what happens in which order in a round.

`Round` has the phases. A round begins, its wave is collected, its windows are opened and settled, and what
they lack goes to `Repair`.
"""

from dataclasses import dataclass, field
from functools import partial

from meshjoin.base.alarms.keeper import Alarms
from meshjoin.base.catalog_api import CatalogApi
from meshjoin.base.checkpoint import Checkpoint
from meshjoin.base.control.controller import Controller
from meshjoin.base.evidence.intake import Intake
from meshjoin.base.health.batteries import Batteries
from meshjoin.base.health.detector import ALIVE
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.past.questions import Questions
from meshjoin.base.repair.needs import NOTHING_LACKING, Lacking, Needs
from meshjoin.base.repair.repair import Repair
from meshjoin.base.repair.zones import ZoneRepair
from meshjoin.base.replanning import Replanning
from meshjoin.base.results.windows import Windows
from meshjoin.base.round import Event, Phase, Round
from meshjoin.deployment import Settings
from meshjoin.gateway.interface import Gateway
from meshjoin.net.ports import NEVER
from meshjoin.planner.plan import TRIES_PER_LEVEL

BUSY_STEP_MS = 200
QUIET_TRIES = 12
ORPHAN_TRIES = 16  # for the children of a failed relay to hear of it, make sure, and come by a detour
PAST_HUSH_MS = 12_000  # before a round ends, in which questions about the past rest: their replies are long
ALARMS_PATIENCE_MS = 60_000


class _Turn:
    """Alarms rest then too. But where waves are slow, the backlog's every turn can fall in that time."""

    def __init__(self) -> None:
        self._passed_ms = NEVER  # since when they have been passed over

    def is_taken(self, now_ms: int, has_time: bool) -> bool:
        is_taken = has_time or now_ms - self._passed_ms >= ALARMS_PATIENCE_MS
        self._passed_ms = NEVER if has_time else min(self._passed_ms, now_ms)
        return is_taken


@dataclass(frozen=True)
class Cycle:
    settings: Settings
    round: Round
    radio: Gateway
    controller: Controller
    replanning: Replanning
    monitor: Monitor
    batteries: Batteries
    repair: Repair
    intake: Intake
    windows: Windows
    past: Questions
    catalog_api: CatalogApi
    checkpoint: Checkpoint
    alarms: Alarms
    _alarms_turn: _Turn = field(default_factory=_Turn, init=False)

    def step(self, now_ms: int) -> bool:
        """Returns whether there is more to do soon."""
        controller, round_, windows, repair = self.controller, self.round, self.windows, self.repair
        if repair.call_roll(now_ms, windows.urgent_deadline_ms):
            self.replanning.note_roll_call()
        self.replanning.step(now_ms)
        windows.completeness.running = controller.editions.running
        windows.completeness.names_for = controller.editions.names_for
        self.catalog_api.confirm_on_real_links(now_ms)
        self._follow_round(now_ms)
        repair.expire(now_ms)
        if windows.is_answering:
            windows.wait_for_due_answers(now_ms, BUSY_STEP_MS)
            windows.publish_answered(now_ms, repair.standing(now_ms))
        is_waiting, is_roll_call = windows.next_deadline_ms is not None, repair.is_calling_roll
        lacking = windows.settle(now_ms, repair.standing(now_ms)) if is_waiting else NOTHING_LACKING
        if is_waiting and windows.has_the_loop:
            return True
        if windows.is_in_reserve:
            windows.use_reserve(now_ms, repair.standing(now_ms))
        if not self.monitor.topology.knows_a_node:  # nobody can be asked, but a question must still end
            if repair.roll_call.is_isolated or self.past.is_starved(now_ms):
                self.past.step(now_ms, repair.standing(now_ms))
            return True
        repair.step(now_ms, lacking, partial(self._backlog, now_ms, lacking))
        is_busy = round_.is_collecting or is_roll_call or is_waiting or controller.is_planning
        if not is_busy and round_.phase == Phase.REPAIRING and windows.is_worth_revising:
            windows.revise(now_ms, repair.standing(now_ms))
        return is_busy or windows.is_in_reserve or windows.is_worth_revising or not repair.is_idle

    def _follow_round(self, now_ms: int) -> None:
        controller, round_ = self.controller, self.round
        if now_ms // controller.round_ms * controller.round_ms > round_.end_ms:
            self._begin_round(now_ms)
        time_left_ms = controller.time_left_ms
        was_collecting = round_.is_collecting
        for zone in self.repair.zones:
            zone.round.note_part_of_batch(zone.radio.batch_frame_ms)
            if zone.round.is_collecting and self._has_collected(now_ms, zone, time_left_ms):
                zone.round.apply(Event.WAVE_IS_IN)
        if was_collecting and not any(zone.round.is_collecting for zone in self.repair.zones):
            round_.apply(Event.WAVE_IS_IN)
            controller.end_round(round_.end_ms, self.monitor.detector.state == ALIVE)
            self.replanning.note_wave()
            self.replanning.step(now_ms)
        if round_.is_time_to_open(now_ms, time_left_ms):
            self.windows.open_ended(now_ms, round_.end_ms, self.repair.standing(now_ms))
        if round_.is_end_near(now_ms):
            round_.apply(Event.END_IS_NEAR)

    def _begin_round(self, now_ms: int) -> None:
        controller, round_, round_ms = self.controller, self.round, self.controller.round_ms
        if round_.is_time_to_open(now_ms, 0):
            self.windows.open_ended(now_ms, round_.end_ms, self.repair.standing(now_ms))
        spoke = controller.statistics.spoke_ms >= max(round_.end_ms, 0)
        if controller.plan is None and not self.replanning.is_commissioning:  # the mesh runs an earlier one
            spoke = ~self.monitor.detector.is_root
        round_.begin(now_ms // round_ms * round_ms, round_ms, spoke | controller.leads)
        round_.note_summaries(controller.summarising(round_.end_ms), controller.time_left_ms)
        speaks = controller.speaks_unasked(self.monitor.detector.suspected_ms)
        self.monitor.begin_round(now_ms, speaks | (controller.leads & ~self.monitor.topology.is_known))
        self.repair.begin_round()
        if controller.plan and not controller.is_silent(round_.end_ms):
            self.batteries.charge(now_ms, controller.plan.energy_mj)
        self.checkpoint.save(now_ms)

    def _has_collected(self, now_ms: int, zone: ZoneRepair, time_left_ms: int) -> bool:
        """The children have delivered, and whoever else should have spoken has had time for a detour."""
        round_, monitor, timing = zone.round, zone.monitor, self.radio.timing
        if round_.has_waited_enough(now_ms, time_left_ms):
            return True
        if self.repair.roll_call_ms(zone) is not None or zone.radio.due_ms(round_.end_ms) is not None:
            return False
        spoke = (self.controller.statistics.spoke_ms >= round_.end_ms) & monitor.has
        if not (round_.due & ~spoke & monitor.reach.reachable).any():
            return True
        level_ms = TRIES_PER_LEVEL * timing.try_ms
        has_begun = spoke.any() or now_ms - round_.end_ms > level_ms * monitor.topology.mesh.deepest
        orphans_ms = ORPHAN_TRIES * timing.try_ms + timing.give_up_ms(monitor.bursts.is_bursty)
        has_settled = now_ms - monitor.detector.suspected_ms[monitor.has].max() > orphans_ms
        is_quiet = now_ms - zone.radio.last_frame_ms > QUIET_TRIES * timing.crowded_ms
        return has_begun and has_settled and is_quiet

    def _backlog(self, now_ms: int, lacking: Lacking) -> Needs:
        """What incomplete windows, open alarms and questions about the past lack."""
        windows, round_ = self.windows, self.round
        backlog = {}
        if windows.has_backlog:  # a verdict that came at the very end of a round has lapsed unseen
            standing, since_ms = self.repair.standing(now_ms), now_ms - 2 * self.controller.round_ms
            cut_off = standing.cut_off | self.monitor.detector.found_down_since(since_ms)
            backlog = windows.catch_up(now_ms, standing._replace(cut_off=cut_off))
        has_time = round_.next_end_ms - now_ms > min(PAST_HUSH_MS, self.controller.round_ms // 3)
        is_fetching = self.monitor.reach.reachable[list(lacking.urgent | lacking.excused)].any()
        is_free = has_time and (not is_fetching or self.past.is_starved(now_ms))
        past = self.past.step(now_ms, self.repair.standing(now_ms)) if is_free else {}
        if self.past.is_overdue:
            backlog |= {index: need for index, need in past.items() if self.monitor.reach.reachable[index]}
        return past | (self.alarms.needs if self._alarms_turn.is_taken(now_ms, has_time) else {}) | backlog
