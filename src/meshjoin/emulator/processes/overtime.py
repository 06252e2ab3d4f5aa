"""A run does not end while the base is making good a loss of its store, or a stretch without commits.

A loss that the scenario itself has planned is left out: the contract says when such a run ends.

Damage may show only as the run's folder is written. What the backup lacks is then still in `resume.log` and
the nodes' logs, and the base needs time to fetch it. So the drain is made longer. No more windows are owed.
Time counts only while the base runs and its store takes commits.
"""

import logging
from collections.abc import Iterator

from meshjoin.deployment import BASE, Deployment
from meshjoin.emulator.world import World

CATCH_UP_MS = 600_000  # on end, as is promised after any outage
QUIET_MS = 120_000  # a long backlog takes longer, and has been made good once no report comes for this long

log = logging.getLogger(__name__)


def finish_ms(world: World) -> int:
    """When the run will finish as things stand: later than planned, if the base has to catch up."""
    planned_ms = world.settings.finish_ms
    if (caught_up_ms := _caught_up_ms(world)) <= planned_ms:
        return planned_ms
    return max(caught_up_ms, world.base.losses.reported_ms + QUIET_MS)


def note_stuck(world: World, trouble: str = "store cannot be written") -> None:
    """The base cannot commit, so its time to catch up begins anew. After the run it has nothing to commit."""
    if world.has_ended:
        return
    now_ms, losses = world.agenda.now_ms, world.base.losses
    if not losses.stuck_ms or now_ms > losses.stuck_ms + QUIET_MS:
        log.warning(
            "At %.0f s, the base's %s. The run does not end until it has caught up.", now_ms / 1000, trouble
        )
    losses.stuck_ms = now_ms


def with_overtime(world: World) -> Deployment:
    return world.scenario.deployment.lasting_until(finish_ms(world))


def _caught_up_ms(world: World) -> int:
    losses = world.base.losses
    planned = world.base.planned_losses
    lost_ms = (loss[0] for loss in losses.spoilt if loss not in planned)
    if not (back_ms := max((losses.stuck_ms, *lost_ms))):
        return 0
    for start_ms, end_ms in sorted(_absences(world)):
        if start_ms < back_ms + CATCH_UP_MS:
            back_ms = max(back_ms, end_ms)
    return back_ms + CATCH_UP_MS


def _absences(world: World) -> Iterator[tuple[int, int]]:
    """Of the base. One that is meant to last for good is not waited for, but a silent process is."""
    for number, fault in enumerate((*world.scenario.faults, *world.outages)):
        is_meant = number < len(world.scenario.faults) or number in world.until_healed
        if BASE in fault.nodes and (fault.end_ms or (fault.kind == "pause" and not is_meant)):
            yield fault.start_ms, fault.end_ms or world.agenda.now_ms
