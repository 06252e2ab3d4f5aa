"""The gateways as one zone's repair sees them: its own, and those by which its stranded nodes come home."""

from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np

from meshjoin.base.health.ways import Ways
from meshjoin.deployment import BASE
from meshjoin.gateway.interface import Gateway
from meshjoin.gateway.several import Gateways
from meshjoin.planner.workload import Workload
from meshjoin.wire import messages as m
from meshjoin.wire.sets import members


class ZoneRadio(Gateways):
    def __init__(self, whole: Gateways, workload: Workload, ways: Ways, zone: int) -> None:
        self._whole, self._workload, self._ways, self._number = whole, workload, ways, zone
        self._flood_s, self._own = 0, np.flatnonzero(workload.zones.by_number[zone].has)
        self._served_by: tuple[np.ndarray | None, list[int]] = None, []

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "_whole"), name)

    @property
    def serving(self) -> Iterable[Gateway]:
        if self._served_by[0] is not (root_of := self._ways.root_of):
            zone = self._workload.zones.by_number[self._number]
            roots = {*zone.gateways, *np.flatnonzero(np.bincount(root_of[self._own] + 1)[1:]).tolist()}
            self._served_by = root_of, self._workload.deployment.registry.nodes_at(roots)
        return [self.members[node] for node in self._served_by[1]]

    def next_flood(self, now_ms: int, is_bursty: bool, is_thorough: bool = True) -> m.Flood:
        """With all the hosts that it could need, so that segments which fit with it fit with any."""
        zone, registry = self._workload.zones.by_number[self._number], self._workload.deployment.registry
        own = (self.members[node] for node in registry.nodes_at(zone.gateways))
        flood = max(member.next_flood(now_ms, is_bursty, is_thorough) for member in own)
        stamp_s = max(flood.stamp_s, self._flood_s + 1)
        return flood._replace(stamp_s=stamp_s, zone=self._number, hosts=self._hosts(now_ms, self._own))

    def flood(self, now_ms: int, flood: m.Flood, segments: Sequence[m.FloodedRequest] = ()) -> None:
        zones, index_of = self._workload.zones, self._workload.deployment.index_of
        if segments and not flood.is_replay:
            zone = zones.by_number[self._number]
            named = np.concatenate([zone.index_by_number[members(segment.sources)] for segment in segments])
            self._ways.note_call(now_ms, named)
            stranded = np.flatnonzero(zone.has & self._ways.is_stranded)
            flood = flood._replace(hosts=self._hosts(now_ms, np.concatenate([stranded, named])))
        self._flood_s = flood.stamp_s
        for node, member in self.members.items():
            if (own := int(zones.of[index_of[node]])) == self._number or flood.is_hosted_by(own):
                member.flood(now_ms, flood, [segment._replace(flood=flood) for segment in segments])

    def send(self, now_ms: int, node: int, dispatch: m.Dispatch, gateway: int = BASE) -> None:
        branch = self._with_zones(gateway, node, dispatch.branch)
        self._whole.send(now_ms, node, dispatch._replace(branch=branch, zone=self._number), gateway)

    def _hosts(self, now_ms: int, targets: np.ndarray) -> bytes:
        toward = self._ways.zones_toward(self._ways.worth_approaching(now_ms, targets))
        hosts = sorted((toward | self._ways.zones_around(now_ms, targets)) - {self._number})
        is_few = len(hosts) <= self._workload.deployment.settings.radio.frame_bytes // 5
        return bytes(hosts) if is_few else m.ALL_HOSTS

    def _with_zones(self, before: int, node: int, branch: m.Branch) -> m.Branch:
        zone_of, index_of = self._workload.zones.of, self._workload.deployment.index_of
        onward = {after: self._with_zones(node, after, each) for after, each in branch.onward.items()}
        zone = int(zone_of[index_of[node]])
        return m.Branch(branch.order, onward, zone, zone != int(zone_of[index_of[before]]))
