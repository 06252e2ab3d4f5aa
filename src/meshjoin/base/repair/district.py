"""The part of a large mesh in which one zone's source routes are sought.

That is the zone, the zones that border on it, and any others through which its targets come home. So a
search costs the same however many zones there are. Stations keep their indexes: only the links are fewer.
"""

from typing import Any

import numpy as np

from meshjoin.base.health.forest import links_out_of
from meshjoin.base.health.monitor import Monitor, Reach
from meshjoin.base.health.sides import UNKNOWN
from meshjoin.base.health.ways import Ways
from meshjoin.planner.mesh import Mesh


class District:
    def __init__(self, monitor: Monitor, ways: Ways, zone_of: np.ndarray) -> None:
        self._monitor, self._ways, self._zone_of = monitor, ways, zone_of
        self._whole: Mesh | None = None
        self._near: set[int] = set()  # the zone and those that border on it, in that mesh
        self._part: tuple[set[int], np.ndarray, Mesh] | None = None  # the latest: its zones, and its links

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_whole": None, "_part": None}

    def around(self, targets: list[int]) -> Reach:
        """The mesh's reach, with only the district's links."""
        monitor, zone_of, reach = self._monitor, self._zone_of, self._monitor.reach
        if not self._whole or (
            self._whole.src is not reach.mesh.src or self._whole.roots != reach.mesh.roots
        ):
            self._whole, self._part, neighbours = (
                reach.mesh,
                None,
                reach.mesh.dst[links_out_of(reach.mesh, monitor.own)],
            )
            self._near = {monitor.zone, *np.unique(zone_of[neighbours]).tolist()}
        whole = reach.mesh
        roots = {
            *monitor.sides.heard_by[targets].tolist(),
            *(r for s in targets for r in reach.untried.get(s, ())),
        }
        zones = self._near | self._ways.zones_toward(targets) | set(zone_of[list(roots - {UNKNOWN})].tolist())
        if not (self._part and self._part[0] == zones):
            is_in = np.isin(zone_of, list(zones))
            links = links_out_of(whole, np.flatnonzero(is_in))
            links = links[is_in[whole.dst[links]]]
            self._part = zones, links, Mesh(whole.deployment, whole.quality.where(links), whole.roots)
        elif whole is not self._whole:
            _, links, part = self._part
            changed = np.flatnonzero((shares := whole.quality.shares[links]) != part.quality.shares)
            self._part = zones, links, part.with_shares(changed, shares[changed]) if len(changed) else part
        self._whole = whole
        return reach._replace(mesh=self._part[2], link_etx=reach.link_etx[self._part[1]])
