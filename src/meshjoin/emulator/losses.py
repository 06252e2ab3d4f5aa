"""What has become of the base's store: how far it had got, and what has taken it back.

A store only goes forward, unless a fault spoils it. So one that is found anywhere else has been put there by
hand, or else the base has lost commits. The two look alike, and each is called a *restore*.

Each resumption begins a *leg* of the run, under a random name that the base writes into its store. So two
copies of a run's folder can tell their stores apart from the moment at which they part.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

from meshjoin.scenario.model import Fault

UNWRITABLE_STEP_MS = 2_000  # longer than between the base's timers. Each step is an entry in the run's log

Progress = tuple[int, int]
"""Of a store: the latest time that it has seen, and the version of its catalog."""


class Leg(NamedTuple):
    name: int
    stopped_ms: int  # as the log of the leg before ends
    boot_ms: int  # no program of the leg before has seen this time


def ends_of(legs: Sequence[Sequence[int]]) -> dict[int, float]:
    """By name. The first leg of all, which no resumption began, is called 0."""
    later = [Leg._make(leg) for leg in legs]
    return dict(zip((0, *(leg.name for leg in later)), (*(leg.boot_ms for leg in later), inf), strict=True))


def key_of(fault: Fault) -> tuple[int, str, int]:
    return fault.start_ms, fault.kind, fault.back_ms


@dataclass
class Losses:
    """Made of plain values, so that it can be logged."""

    seen: Progress = (0, 0)  # the furthest since the last loss. It may lag, and is never ahead
    spoilt: list[tuple[int, str, int]] = field(
        default_factory=list
    )  # by the faults that have begun their harm
    restored_ms: list[int] = field(default_factory=list)
    shortened_ms: list[tuple[int, int]] = field(default_factory=list)
    """The start of each rollback that lacked the backups to go all the way, and how far back it went."""
    stuck_ms: int = 0  # when the base was last unable to commit, or fell silent
    reported_ms: int = 0  # the store's time when it was last seen to have a new report, in a live run
    is_restoring: bool = False  # from before a restore first changes anything, until it has been seen through
    legs: list[tuple[int, ...]] = field(default_factory=list)  # the fields of each `Leg`
    unwritable_ms: list[tuple[int, int]] = field(default_factory=list)
    """The spans in which the base could not commit, by its own word."""
    alone_ms: list[int] = field(default_factory=list)
    """The starts of the outages of node 0 that were only its process's, while its gateway went on."""

    def note_unwritable(self, now_ms: int) -> None:
        goes_on = self.unwritable_ms and now_ms - self.unwritable_ms[-1][1] <= 2 * UNWRITABLE_STEP_MS
        from_ms = self.unwritable_ms.pop()[0] if goes_on else now_ms
        self.unwritable_ms.append((from_ms, max(now_ms // UNWRITABLE_STEP_MS * UNWRITABLE_STEP_MS, from_ms)))

    def has_struck(self, fault: Fault) -> bool:
        return key_of(fault) in self.spoilt

    def note_struck(self, fault: Fault, left: Progress) -> None:
        self.spoilt.append(key_of(fault))
        self.seen = left

    def is_restore(self, found: Progress) -> bool:
        """It has gone back, or has regained what a loss had taken, or a kill has cut a restore short."""
        return self.is_restoring or found < self.seen or self.seen[0] < found[0] <= self.last_ms

    @property
    def last_ms(self) -> int:
        """When the latest loss struck, or 0."""
        return self.spoilt[-1][0] if self.spoilt else 0

    @property
    def is_restored_since_wipe(self) -> bool:
        wiped_ms = max((at_ms for at_ms, kind, _ in self.spoilt if kind == "wipe"), default=0)
        return max(self.restored_ms, default=0) > wiped_ms
