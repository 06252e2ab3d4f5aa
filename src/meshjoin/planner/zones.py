"""The division of a large mesh into zones, each with a query plan, floods and repair of its own.

A zone is the district of one gateway by the map, or several small ones together. Zones are a pure function of
the fleet's history, so a base with an empty store, a standby and a worker all find the same ones. No answer
depends on them: a plan is right for any set of sources, as it says which of them have partners elsewhere.

A mesh that is small, or has one gateway, is a single zone with the number 0, and no frame mentions it.
"""

from dataclasses import dataclass

import numpy as np
from scipy.sparse import coo_matrix
from scipy.spatial import KDTree

from meshjoin.deployment import Deployment
from meshjoin.planner.mesh import Mesh, sums_to_root
from meshjoin.planner.stations import coordinates

HOP_RANGES = 0.3  # that a hop adds to its length. By hops alone, ties would make borders ragged


@dataclass(frozen=True, eq=False)
class Zone:
    number: int  # one more than the place of its first gateway among all that there have been
    has: np.ndarray  # a mask by index
    gateways: list[int]  # like `station_of`, by their indexes
    index_by_number: np.ndarray  # by a source's number in the zone's directory


class Zones:
    def __init__(self, deployment: Deployment, sources: np.ndarray) -> None:
        """`sources` are in the order in which directories list them."""
        self.of = numbers = divide(deployment)
        """By index: the number of its zone."""
        gateways = np.array(deployment.present_gateways)
        self.by_number = {
            number: Zone(number, has, gateways[has[gateways]].tolist(), sources[has[sources]])
            for number in np.unique(numbers).tolist()
            for has in [numbers == number]
        }
        self.all = list(self.by_number.values())

    @property
    def are_several(self) -> bool:
        return len(self.all) > 1


def divide(deployment: Deployment) -> np.ndarray:
    """By index: its zone. One that has been added since the borders were drawn joins the nearest."""
    drawn = deployment.as_of(_last_drawn(deployment))
    is_present = np.array([not each.is_absent for each in drawn.stations])
    most = deployment.settings.zone_nodes
    if len(drawn.present_gateways) == 1 or is_present.sum() - len(drawn.present_gateways) <= most:
        return np.zeros(len(is_present), int)
    mesh, points = Mesh.mapped(drawn), coordinates(drawn)
    numbers = _districts(mesh, points, is_present)
    if (is_astray := numbers == 0).any():
        numbers[is_astray] = numbers[~is_astray][KDTree(points[~is_astray]).query(points[is_astray])[1]]
    numbers = _grouped(mesh, numbers * is_present, most)[numbers]
    return numbers * (numbers.min() < numbers.max())


def _last_drawn(deployment: Deployment) -> int:
    """The version of the fleet that last changed a gateway, or took it past a multiple of a zone's size."""
    fleet, most, drawn = deployment.fleet, deployment.settings.zone_nodes, 0
    nodes = {each.node for each in fleet.first[1:] if not deployment.is_gateway(each)}
    for version, station in (change for change in fleet.changes if change[0] <= fleet.version):
        if deployment.is_gateway(station):
            drawn = version
        elif station.node not in nodes:
            drawn = drawn if len(nodes) % most else version
            nodes.add(station.node)
    return drawn


def _districts(mesh: Mesh, points: np.ndarray, is_present: np.ndarray) -> np.ndarray:
    """By index: the number of the gateway to which the map shows the shortest way, or 0 if to none."""
    deployment, own = mesh.deployment, np.zeros(mesh.size, int)
    own[deployment.gateways] = np.arange(len(deployment.gateways)) + 1
    way_m = (
        np.hypot(*(points[mesh.src] - points[mesh.dst]).T) + HOP_RANGES * deployment.settings.radio.range_m
    )
    parent = mesh.forest(np.where(is_present[mesh.dst], way_m, np.inf))[1]
    return sums_to_root(parent, own * mesh.is_root)


def _grouped(mesh: Mesh, districts: np.ndarray, most: int) -> np.ndarray:
    """By district: its zone. The smallest joins the one to which it has most links, while any two fit."""
    count, on_battery = len(mesh.deployment.gateways) + 1, mesh.deployment.on_battery
    ends = districts[mesh.src], districts[mesh.dst]
    links = coo_matrix((np.ones(len(mesh.src)), ends), shape=(count, count)).toarray()
    zone, sizes = np.arange(count), np.bincount(districts[on_battery], minlength=count)
    links[0] = links[:, 0] = 0
    while (fitting := links * (sizes[:, None] + sizes <= most) * (1 - np.eye(count))).any():
        smallest = int(np.where(fitting.any(axis=1), sizes, np.inf).argmin())
        kept, gone = sorted((smallest, int(fitting[smallest].argmax())))
        zone[zone == gone], sizes[kept] = kept, sizes[kept] + sizes[gone]
        links[kept] += links[gone]
        links[:, kept] += links[:, gone]
        links[gone] = links[:, gone] = 0
    return zone
