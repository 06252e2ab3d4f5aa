"""A mesh with more gauges than can be asked at once, as the base knows it after a survey on a clear
channel."""

from meshjoin.base.health.monitor import Monitor
from meshjoin.base.health.topology import Topology
from meshjoin.base.repair.needs import Need
from meshjoin.wire.messages import QUALITY_STEPS, Hello
from tests.support.offline import workload_of

COLUMNS = "relay relay relay", *["rain " * 8] * 14, "soil"
WORKLOAD = workload_of(*COLUMNS)
DEPLOYMENT = WORKLOAD.deployment
SIZE = len(DEPLOYMENT.stations)
EVERYONE, RELAYS, GAUGES = [*range(1, SIZE)], [1, 2, 3], [*range(4, SIZE - 1)]


def monitor() -> Monitor:
    topology = Topology(DEPLOYMENT)
    for station in DEPLOYMENT.stations:
        near = (s for s in DEPLOYMENT.stations if s is not station and abs(s.x - station.x) < 200)
        topology.add_hello(
            station.node, Hello(station.node, True, tuple((s.node, QUALITY_STEPS) for s in near))
        )
    watching = Monitor(topology, SIZE)
    watching.heard(1_000, EVERYONE)
    return watching


def needs(indexes, start_ms, end_ms) -> dict[int, Need]:
    return dict.fromkeys(indexes, Need(start_ms, end_ms, frozenset()))
