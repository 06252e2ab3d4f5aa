"""When to lay afresh the paths of a gateway's district: the nodes to which it is the nearest.

When it fails, the forest is first only repaired, which takes a few orders but puts the district's load on a
few paths. When it returns, no single move would bring the district back. New paths take an order for each
node, so they wait until the change has lasted. A lost district of a mesh with zones does not wait: its few
paths would be so long, and its batches so large, that no wave would come home within its round.
"""

from collections.abc import Collection

from meshjoin.planner.mesh import NO_PARENT
from meshjoin.planner.plan import Effort

LASTED_MS = 45_000


class Districts:
    def __init__(self, parent: list[int] | None, has_zones: bool = False) -> None:
        self._has_zones = has_zones
        self.laying = frozenset[int]()
        """The gateways whose districts the latest such plan was for."""
        above = set(parent or ()) - {NO_PARENT}
        self._roots = {index for index in above if parent and parent[index] == NO_PARENT}
        self._changed, self._changed_ms = set[int](), 0

    def is_pressing(self, roots: Collection[int]) -> bool:
        return self._has_zones and not self._roots.issubset(roots)

    def effort(self, now_ms: int, roots: Collection[int], effort: Effort) -> Effort:
        """For the plan that is about to be made, which would otherwise have this one."""
        lost = self._roots.difference(roots) if self.is_pressing(roots) else set()
        if changed := self._roots.symmetric_difference(roots):
            self._roots, self._changed, self._changed_ms = set(roots), self._changed | changed, now_ms
        if effort in (Effort.SKETCH, Effort.LAY):
            self._changed = set()
        elif lost:
            self.laying, self._changed = frozenset(lost), self._changed - lost
            return Effort.RESCUE
        elif effort == Effort.ADJUST and self._changed and now_ms - self._changed_ms >= LASTED_MS:
            self.laying, self._changed = frozenset(self._changed), set()
            return Effort.DISTRICTS
        return effort
