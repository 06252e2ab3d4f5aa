"""What has become of the base's store: how far it had got, and what has taken it back.

A store only goes forward, unless a fault spoils it. So one that is found anywhere else has been put there by
hand, or else the base has lost commits. The two look alike, and each is called a *restore*.
"""

from dataclasses import dataclass, field

from meshjoin.scenario.model import Fault

Progress = tuple[int, int]
"""Of a store: the latest time that it has seen, and the version of its catalog."""


@dataclass
class Losses:
    """Made of plain values, so that it can be logged."""

    seen: Progress = (0, 0)  # the furthest since the last loss. It may lag, and is never ahead
    spoilt: list[tuple[int, str, int]] = field(
        default_factory=list
    )  # by the faults that have begun their harm
    restored_ms: list[int] = field(default_factory=list)

    def has_struck(self, fault: Fault) -> bool:
        return (fault.start_ms, fault.kind, fault.back_ms) in self.spoilt

    def note_struck(self, fault: Fault, left: Progress) -> None:
        self.spoilt.append((fault.start_ms, fault.kind, fault.back_ms))
        self.seen = left

    def is_restore(self, found: Progress) -> bool:
        """It has gone back, or has regained what a loss had taken."""
        last_loss_ms = self.spoilt[-1][0] if self.spoilt else 0
        return found < self.seen or self.seen[0] < found[0] <= last_loss_ms

    @property
    def is_restored_since_wipe(self) -> bool:
        wiped_ms = max((at_ms for at_ms, kind, _ in self.spoilt if kind == "wipe"), default=0)
        return max(self.restored_ms, default=0) > wiped_ms
