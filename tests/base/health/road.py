"""A road of two lanes, surveyed on a clear channel."""

from meshjoin.base.health.monitor import Monitor
from meshjoin.base.health.topology import Topology
from meshjoin.wire.messages import QUALITY_STEPS, Hello
from tests.support.mesh import deployment_of

DEPLOYMENT = deployment_of("base", "relay relay", "relay relay", "rain soil")
SIZE = len(DEPLOYMENT.stations)
GAUGE, PROBE = 5, 6


def hello_of(station, deaf_to=()):
    others = (s for s in DEPLOYMENT.stations if s.node not in (station.node, *deaf_to))
    return Hello(
        station.node, True, tuple((s.node, QUALITY_STEPS) for s in others if abs(s.x - station.x) < 200)
    )


def topology() -> Topology:
    known = Topology(DEPLOYMENT)
    for station in DEPLOYMENT.stations:
        known.add_hello(station.node, hello_of(station))
    return known


def monitor(suspect=(), down=()) -> Monitor:
    """Each was given up by a neighbour nearer the base. Each that is `down` also failed a ping."""
    watching = Monitor(topology(), SIZE)
    watching.heard(1_000, list(range(SIZE)))
    for node in (*suspect, *down):
        watching.broken(61_000, max((node - 1) // 2 * 2 - 1, 0), node, pinged=False)
    for node in down:
        watching.broken(65_000, (node - 1) // 2 * 2, node, pinged=True)
    return watching


def members(mask) -> list[int]:
    return mask.nonzero()[0].tolist()
