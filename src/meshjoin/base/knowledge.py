"""What the base knows of the mesh, as values for the planner, for admission and for the operator."""

from dataclasses import dataclass

from meshjoin.base.control.controller import Controller, MeshState
from meshjoin.base.health.batteries import Batteries
from meshjoin.base.health.bursts import Burstiness
from meshjoin.base.health.detector import ALIVE
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.health.roots import Roots
from meshjoin.base.health.topology import MOSTLY, Topology
from meshjoin.base.overview import Overview
from meshjoin.base.repair.repair import Repair
from meshjoin.base.round import Round
from meshjoin.planner.admission import Wear
from meshjoin.planner.mesh import Mesh
from meshjoin.planner.plan import Effort, Snapshot


@dataclass(frozen=True)
class MeshKnowledge:
    round: Round
    controller: Controller
    monitor: Monitor
    batteries: Batteries
    repair: Repair
    roots: Roots

    @property
    def topology(self) -> Topology:
        return self.monitor.topology

    @property
    def is_guessing(self) -> bool:
        """The survey and the tree are lost, and it has yet to lay another tree."""
        return self.topology.guesses and self.controller.parent is None

    @property
    def _knows_most_of_the_living(self) -> bool:
        is_heard = (self.monitor.detector.heard_ms >= 0) & ~self.monitor.detector.is_root
        return bool(self.topology.is_known[is_heard].sum() > MOSTLY * is_heard.sum())

    def surveyed_mesh(self) -> Mesh | None:
        return self.topology.mesh if self.controller.parent and self.topology.hellos else None

    def wear(self, burstiness: Burstiness | None = None) -> Wear:
        end_ms = max(self.round.end_ms, 0)
        burstiness = self.burstiness() if burstiness is None else burstiness
        return Wear(end_ms, self.batteries.used_j(end_ms), burstiness == Burstiness.WEARING, bool(burstiness))

    def burstiness(self) -> Burstiness:
        end_ms, controller = self.round.end_ms, self.controller
        if controller.parent and (surveyed := self.topology.take_news_of_bursts()):
            self.monitor.bursts.note_surveyed_burstiness(max(end_ms, 0), surveyed)
        speakers = int((controller.statistics.spoke_ms >= max(end_ms - controller.round_ms, 0)).sum())
        return self.monitor.bursts.burstiness(end_ms, speakers, controller.round_ms)

    def snapshot(self, now_ms: int) -> Snapshot:
        mesh = self.mesh_state() if self.surveyed_mesh() else self.mesh_state()._replace(quality=None)
        return self.controller.snapshot(now_ms, self.round.end_ms, mesh, Effort.KEEP)

    def overview(self, now_ms: int) -> Overview:
        controller = self.controller
        gauges = self.batteries.gauges(now_ms - now_ms % controller.round_ms)  # they are charged by rounds
        known = self.monitor.presence(), controller.statistics.activity(), gauges
        return Overview(
            now_ms,
            controller.strategy.value,
            controller.round_ms,
            controller.parent,
            *known,
            self.roots.states(),
            tuple((node, self._is_gateway_well(node)) for node in self.roots.gateways.members),
        )

    def _is_gateway_well(self, node: int) -> bool | None:
        gateways = self.roots.gateways
        if gateways.conditions[node] != "working":
            return False
        return (gateways.members[node].is_connected and not gateways.members[node].is_soliciting) or None

    def mesh_state(self) -> MeshState:
        is_guessed = self.is_guessing and (self.repair.is_calling_roll or not self._knows_most_of_the_living)
        is_surveyed = self.topology.knows_a_node and (is_guessed or not self.repair.is_calling_roll)
        return MeshState(
            self.topology.mesh.quality if is_surveyed else None,
            self.monitor.detector.state == ALIVE,
            self.batteries.spent_mj,
            self.monitor.bursts.is_bursty,
            tuple(self.topology.roots),
            is_guessed,
        )
