"""When the planner runs, and when its plan goes to the mesh. `Controller` knows how."""

from dataclasses import dataclass

from meshjoin.base.control.controller import Controller
from meshjoin.base.inbox import Inbox
from meshjoin.base.knowledge import MeshKnowledge
from meshjoin.base.repair.repair import Repair
from meshjoin.base.round import Phase, Round
from meshjoin.gateway.interface import FETCHING_MS
from meshjoin.gateway.several import Gateways
from meshjoin.planner.plan import Effort

REPLAN_AHEAD_SHARE = 0.5  # of a round, that must be left for a change of the queries to be planned at once


@dataclass
class Replanning:
    round: Round
    controller: Controller
    knowledge: MeshKnowledge
    repair: Repair
    inbox: Inbox
    radio: Gateways
    is_commissioning: bool
    """The base started before the survey's end, so the mesh has no plan from an earlier life."""
    _effort: Effort | None = None
    _alone_ms: int | None = None  # when it last had yet to hear any node

    def note_wave(self) -> None:
        self._effort = Effort.ADJUST

    def note_roll_call(self) -> None:
        self._effort = self._effort or Effort.KEEP

    def step(self, now_ms: int) -> None:
        """Takes up the plan that is ready, and begins the next if there is cause."""
        controller, round_, radio, repair = self.controller, self.round, self.radio, self.repair
        if controller.plan is None:
            is_surveying = self.is_commissioning and not repair.roll_call.has_ended_once
            if radio.is_catching_up(now_ms) or is_surveying or self._may_learn_the_plan(now_ms):
                return
            if not controller.is_planning:
                controller.editions.note_held(member.log for member in radio.members.values())
            controller.replan(now_ms, round_.end_ms, self.knowledge.mesh_state(), Effort.KEEP)
        if renewed := controller.take_up_plan(now_ms, round_.end_ms, round_.is_collecting):
            for node, member in radio.members.items():
                if (zone := controller.zone_at(node)) in renewed:
                    member.publish(now_ms, controller.editions.latest[zone].plan, controller.log_at(node))
            self.inbox.open_early(now_ms)
        is_urgent = controller.has_lost_a_district(self.knowledge.topology.roots)
        if is_guessing := self.knowledge.is_guessing:  # without parents, no wave may ever be in
            is_urgent |= controller.reconciler.parent is None or repair.needs_a_new_tree
        if not (round_.phase == Phase.REPAIRING or is_urgent) or controller.is_planning:
            return
        has_time = round_.next_end_ms - now_ms > REPLAN_AHEAD_SHARE * controller.round_ms
        if repair.is_calling_roll and not is_guessing:
            # Hellos take minutes. A tree must wait for them, but a query would be fetched source by source.
            is_recovering = not self.is_commissioning and repair.roll_call.are_hellos_late(now_ms)
            if is_recovering and controller.is_out_of_date:
                controller.replan(now_ms, round_.end_ms, self.knowledge.mesh_state(), Effort.KEEP)
            return
        is_pressing = controller.reconciler.parent is None or (controller.is_out_of_date and has_time)
        has_cause = self._effort or is_pressing or is_urgent
        if self.knowledge.topology.knows_a_node and (has_cause or repair.needs_a_new_tree):
            controller.replan(now_ms, round_.end_ms, self.knowledge.mesh_state(), self._effort or Effort.KEEP)
            self._effort = None

    def _may_learn_the_plan(self, now_ms: int) -> bool:
        """An empty base that is cut off writes none, as it could not read the batches of the mesh's own."""
        if self.is_commissioning or any(member.log for member in self.radio.members.values()):
            return False
        detector = self.knowledge.monitor.detector
        if (detector.heard_ms[~detector.is_root] < 0).all():
            self._alone_ms = now_ms
        return self._alone_ms is not None and now_ms - self._alone_ms < FETCHING_MS
