"""A run does not end while the base is making good a restore of its store.

Damage may show only as the run's folder is written. What the backup lacks is then still in `resume.log` and
the nodes' logs, and the base needs time to fetch it. So the drain is made longer. No more windows are owed.
"""

from dataclasses import replace

from meshjoin.deployment import BASE, Deployment
from meshjoin.emulator.world import World

CATCH_UP_MS = 600_000  # on end, as is promised after any outage
QUIET_MS = 120_000  # a long backlog takes longer, and has been made good once no report comes for this long


def finish_ms(world: World) -> int:
    """As things stand."""
    planned_ms, losses = world.settings.finish_ms, world.base.losses
    if not losses.restored_ms:
        return planned_ms
    back_ms = losses.restored_ms[-1]
    for fault in sorted((*world.scenario.faults, *world.outages), key=lambda fault: fault.start_ms):
        if BASE in fault.nodes and fault.end_ms is not None and fault.start_ms < back_ms + CATCH_UP_MS:
            back_ms = max(back_ms, fault.end_ms)
    if back_ms + CATCH_UP_MS <= planned_ms:
        return planned_ms
    return max(back_ms + CATCH_UP_MS, losses.seen[0] + QUIET_MS)


def with_overtime(world: World) -> Deployment:
    settings = replace(world.settings, drain_ms=finish_ms(world) - world.settings.duration_ms)
    return replace(world.scenario.deployment, settings=settings)
