"""What the API does about stolen nodes, and says about the mesh's key."""

import time
from collections.abc import Sequence

from fastapi import HTTPException

from meshjoin.base.program import Base
from meshjoin.deployment import BASE
from meshjoin.serve import fleet_schemas as f
from meshjoin.serve.host import Host
from meshjoin.wire.bulletin import MOST_STOLEN

GATEWAY_AWAITED_S, LOOK_EVERY_S = 2.0, 0.05


def reported_stolen(steps: Sequence[f.Step]) -> set[int]:
    return {step.node for step in steps if isinstance(step, f.Retire) and step.stolen}


def shut_out(steps: Sequence[f.Step], base: Base, now_ms: int) -> list[int]:
    """Revokes the keys of the stations that those steps report as stolen, whatever else they ask for."""
    _require_room(base, steps)
    stolen = reported_stolen(steps) & base.deployment.index_of.keys() - {BASE}
    base.keys.revoke(now_ms, stolen)
    return sorted(stolen)


def _require_room(base: Base, steps: Sequence[f.Step]) -> None:
    known = set(base.keys.change.stolen)
    if len(known | reported_stolen(steps)) > MOST_STOLEN:
        raise HTTPException(409, f"at most {MOST_STOLEN} nodes can be shut out, and {len(known)} have been")


def newly_stolen(base: Base, steps: Sequence[f.Step]) -> set[int]:
    """Refuses steps that the keys do not allow."""
    _require_room(base, steps)
    known = set(base.keys.change.stolen)
    added = {s.node if isinstance(s, f.Add) else s.by for s in steps if isinstance(s, f.Add | f.Replace)}
    if unusable := added & known - base.deployment.index_of.keys():
        raise HTTPException(409, f"node {min(unusable)} was stolen, and no id is used twice")
    return reported_stolen(steps) - known


def key_state(base: Base, _: int) -> f.KeyState:
    change = base.keys.change
    return f.KeyState(
        serial=change.serial,
        stolen=list(change.stolen),
        useless_from_ms=base.keys.over_ms,
        lacking=base.keys.lacking,
        heard_from_ms=base.keys.shown_ms,
    )


def once_a_gateway_has_it(host: Host) -> f.KeyState:
    """Or has had the time to."""
    until_s = time.monotonic() + GATEWAY_AWAITED_S
    while (state := host.call(key_state)).useless_from_ms is None and time.monotonic() < until_s:
        time.sleep(LOOK_EVERY_S)
    return state
