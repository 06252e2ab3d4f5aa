"""How long the next round is: as long as the deadline allows, once collecting and repair have had their time.

A change of length costs an order to every source. So rounds are shortened only when the air has been
too full more than once, and lengthened only when there is room to spare.
"""

import numpy as np

from meshjoin.base.muster import Muster
from meshjoin.base.rollout import Rollout
from meshjoin.deployment import BASE
from meshjoin.planner.energy import carried_by
from meshjoin.planner.mesh import Mesh
from meshjoin.planner.rounds import WITH_SPARE, longest_round_ms, time_left_ms
from meshjoin.query.model import Query
from meshjoin.wire.cadence import Cadence

CROWDED_ROUNDS = 2  # so long must the air be too full before rounds are shortened
ROOM_TO_LENGTHEN = 1.5
REPAIR_FRAMES_PER_HOP = 5  # to ask, find a relay dead, and ask again
SITE_TO_BASE_MS = 3_000


class Pacing:
    def __init__(self) -> None:
        self.collect_ms = 0  # that the next round is expected to take
        self._modelled_ms = 0
        self._crowded_rounds = 0
        self._recent: list[Muster] = []

    def expect(self, modelled_ms: int, muster: Muster) -> None:
        """The model knows nothing of roads that share their air. One slow round, though, may be a fault."""
        self._recent, self._modelled_ms = [*self._recent[-2:], muster], modelled_ms
        self.collect_ms = max(modelled_ms, min(earlier.took_ms for earlier in self._recent[:2]))

    def next_round_ms(self, mesh: Mesh, queries: list[Query], rollout: Rollout, bits: np.ndarray) -> int:
        """`bits` is what each station adds to a round."""
        settings, present_ms, repair_ms = mesh.deployment.settings, rollout.round_ms, _repair_ms(mesh)
        # Waiting to prod for a lost frame takes time once, whatever the load.
        cadence = Cadence.of(settings)
        waits_ms = min(
            self.collect_ms - self._modelled_ms,
            cadence.due_ms(mesh.deepest) - mesh.deepest * cadence.frame_ms,
        )
        repair_ms += waits_ms
        # A relay that dies holding a round loses its branch, which then has to cross the mesh again.
        carried = carried_by(np.array(rollout.parent), bits)
        share = (1 + carried[1:].max() / max(carried[BASE], 1)) * (self.collect_ms - waits_ms) / present_ms
        fitting_ms = longest_round_ms(settings, queries, share, repair_ms)
        self._crowded_rounds = self._crowded_rounds + 1 if fitting_ms < present_ms else 0
        if self._crowded_rounds < CROWDED_ROUNDS and present_ms <= round_with_sites(mesh, queries, 0):
            return max(present_ms, longest_round_ms(settings, queries, ROOM_TO_LENGTHEN * share, repair_ms))
        return fitting_ms


def round_with_sites(mesh: Mesh, queries: list[Query], close_ms: int) -> int:
    """The longest round, if sites close this long after its end. They work while it is collected."""
    busy_ms = _repair_ms(mesh) + (close_ms and close_ms + SITE_TO_BASE_MS)
    return longest_round_ms(mesh.deployment.settings, queries, 0, busy_ms)


def time_for_sites_ms(mesh: Mesh, queries: list[Query], round_ms: int, fetch_ms: float) -> float:
    """How long after a round's end sites may close. Repair waits for them, whichever query it is for.
    If they have failed, it must also ask all their sources, whose answers take `fetch_ms`."""
    left_ms, repair_ms = time_left_ms(mesh.deployment.settings, queries, round_ms), _repair_ms(mesh)
    return min(int(left_ms / WITH_SPARE) - repair_ms, left_ms - repair_ms / 2 - fetch_ms) - SITE_TO_BASE_MS


def _repair_ms(mesh: Mesh) -> int:
    return REPAIR_FRAMES_PER_HOP * mesh.hop_ms * mesh.deepest
