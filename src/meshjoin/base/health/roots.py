"""Keeps the roots of the mesh to the gateways that work.

Any change is cause for a roll call. Its flood starts from the new roots, so it turns the gradient round. It
has the children of a dead gateway send their rounds another way, and shows one whose wire is cut that it must
relay.
"""

from typing import Literal, NamedTuple

from meshjoin.base.health.detector import ALIVE
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.health.roll_call import RollCall
from meshjoin.deployment import BASE, Deployment
from meshjoin.gateway.several import Condition, Gateways


class GatewayState(NamedTuple):
    node: int
    state: Condition | Literal["relaying"]


def follow_gateways(
    now_ms: int, deployment: Deployment, gateways: Gateways, monitor: Monitor, roll_call: RollCall
) -> None:
    """If none works, no other roots would be better, so they stay."""
    gateways.review(now_ms)
    topology = monitor.topology
    working = [deployment.index_of[node] for node, each in gateways.conditions.items() if each == "working"]
    if working and sorted(working) != topology.roots:
        monitor.set_roots(now_ms, sorted(working))
        roll_call.note_new_roots()
    for root in () if gateways.is_soliciting else working:
        if root != BASE and not (root in topology.hellos and topology.hellos[root].heard):
            topology.add_hello(root, gateways.members[deployment.stations[root].node].hello())


def gateway_states(deployment: Deployment, gateways: Gateways, monitor: Monitor) -> tuple[GatewayState, ...]:
    detector, states = monitor.detector, []
    is_relay = (detector.state == ALIVE) & ~detector.is_root
    for node, condition in gateways.conditions.items():
        is_relaying = condition == "disconnected" and is_relay[deployment.index_of[node]]
        states.append(GatewayState(node, "relaying" if is_relaying else condition))
    return tuple(states)
